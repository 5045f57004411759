package backup

import (
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/cluster/metadata"
)

// listGatewayRecords returns the records by which each gateway that was not read learns to replay its logs.
func (r *restore) listGatewayRecords(gateways []Store, unreadGateways []metadata.SkippedStore) (records []metadata.SkippedStore) {
	// An earlier restore's gateway stays skipped, because this one has read only the entries since its own backup.
	interval := metadata.ReplayInterval{StartUnix: max(r.newLogRequest().SinceUnixMilli/1000, 1), EndUnix: time.Now().Unix()}
	for _, record := range r.earlierRecords {
		if !record.IsSettled && strings.HasPrefix(record.Name, metadata.SkippedGatewayPrefix) {
			records = append(records, record)
		}
	}
	for _, record := range r.earlierRecords {
		if earlier, isInterval := metadata.ParseReplayInterval(record); isInterval && len(records) > 0 {
			interval.StartUnix = min(interval.StartUnix, earlier.StartUnix)
		}
	}
	newSkippedRecord := func(id metadata.SkippedStore) metadata.SkippedStore {
		return metadata.SkippedStore{Site: id.Site, Name: metadata.SkippedGatewayPrefix + id.Name}
	}
	for _, id := range slices.Concat(r.listSkippedGateways(gateways), unreadGateways) {
		records = append(records, newSkippedRecord(id))
	}
	skippedRecords := records
	for _, id := range skippedRecords {
		id.Name = strings.TrimPrefix(id.Name, metadata.SkippedGatewayPrefix)
		r.logProblems[id.String()] = "the delete log was not read"
	}
	for _, gateway := range r.answeredGateways {
		if !slices.Contains(skippedRecords, newSkippedRecord(gateway.getID())) {
			records = append(records, metadata.SkippedStore{Site: gateway.Endpoint.Site, Name: metadata.ReadGatewayPrefix + gateway.Name, IsSettled: true})
		}
	}
	return append(records, interval.EncodeRecord())
}

// listSkippedGateways returns those of SkippedStores that may be gateways, and have not answered.
func (r *restore) listSkippedGateways(gateways []Store) (skipped []metadata.SkippedStore) {
	for _, id := range r.skipped[:len(r.SkippedStores)] {
		isStoreOnly := len(r.header.Gateways) > 0 && containsNode(r.header.Stores, id) && !containsNode(gateways, id)
		if !isStoreOnly && !containsNode(r.answeredGateways, id) {
			skipped = append(skipped, id)
		}
	}
	return skipped
}
