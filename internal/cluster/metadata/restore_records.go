package metadata

import (
	"fmt"

	"github.com/mipic/haystore/internal/cluster"
)

// Cluster version 3 has no record type for the gateways of a restore. They are SkippedStore records whose names start
// with RestoreRecordPrefix, which follows every node's name in the key order.
const (
	RestoreRecordPrefix = "~"
	// SkippedGatewayPrefix precedes the name of a skipped gateway. Its record is settled once it has replayed its logs, or is gone.
	SkippedGatewayPrefix = RestoreRecordPrefix + "gateway/"
	// ReadGatewayPrefix precedes the name of a gateway that need not replay its logs.
	ReadGatewayPrefix = RestoreRecordPrefix + "read/"
	// ReplayIntervalPrefix precedes a ReplayInterval.
	ReplayIntervalPrefix = RestoreRecordPrefix + "interval/"

	replayIntervalFormat = ReplayIntervalPrefix + "%d/%d"
)

// ReplayInterval bounds the times of the log entries that the backup of a restore may lack.
type ReplayInterval struct {
	StartUnix, EndUnix int64
}

// EncodeRecord returns the record that ParseReplayInterval takes.
func (i ReplayInterval) EncodeRecord() SkippedStore {
	return SkippedStore{Site: cluster.SiteA, Name: fmt.Sprintf(replayIntervalFormat, i.StartUnix, i.EndUnix), IsSettled: true}
}

// ParseReplayInterval returns false for any other kind of record.
func ParseReplayInterval(record SkippedStore) (interval ReplayInterval, isInterval bool) {
	_, err := fmt.Sscanf(record.Name, replayIntervalFormat, &interval.StartUnix, &interval.EndUnix)
	return interval, err == nil
}
