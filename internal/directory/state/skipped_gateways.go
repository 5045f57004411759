package state

import (
	"strings"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// ListUnreplayedGateways returns the names of site's gateways that a restore skipped, and that are not settled.
func (v View) ListUnreplayedGateways(site cluster.Site) (names []string, _ error) {
	records, err := v.listRestoreRecords(makeSkippedStoreKey(site, metadata.SkippedGatewayPrefix))
	for _, record := range records {
		if !record.IsSettled {
			names = append(names, strings.TrimPrefix(record.Name, metadata.SkippedGatewayPrefix))
		}
	}
	return names, err
}

// FindReplayInterval returns the zero interval unless a restore has recorded one, and has not read the gateway's logs.
func (v View) FindReplayInterval(site cluster.Site, gatewayName string) (latest metadata.ReplayInterval, _ error) {
	if read, err := getRecord[metadata.SkippedStore](v, makeSkippedStoreKey(site, metadata.ReadGatewayPrefix+gatewayName)); read != nil || err != nil {
		return latest, err
	}
	records, err := v.listRestoreRecords(makeSkippedStoreKey(cluster.SiteA, metadata.ReplayIntervalPrefix))
	for _, record := range records {
		if interval, isInterval := metadata.ParseReplayInterval(record); isInterval && interval.EndUnix > latest.EndUnix {
			latest = interval
		}
	}
	return latest, err
}

func (v View) listRestoreRecords(prefix []byte) (records []metadata.SkippedStore, err error) {
	err = v.scanKeys(prefix, prefix, func(_, value []byte) (bool, error) { return true, appendDecoded(&records, value) })
	return records, err
}
