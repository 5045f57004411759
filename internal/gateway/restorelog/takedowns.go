package restorelog

import (
	"net/http"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// RecordTakedowns logs ids as deleted and marked, and copies as only marked. A copy may be live, so its entry has
// status 0, which no build reads as a delete.
func (l *Log) RecordTakedowns(ids, copies []objectid.ID) {
	now := l.GetTime()
	// A takedown must succeed in a failing site. The runbook of a restore repeats it.
	_ = l.writeReplicatedLines(now, append(encodeEntries(Entry{Time: now, Status: http.StatusNoContent}, ids), encodeEntries(Entry{Time: now}, copies)...))
}

// ListTakedowns is ListDeletes for the tombstones and marks of RecordTakedowns.
func (l *Log) ListTakedowns(request protocol.ListDeletesRequest) (tombstones []cluster.NeedleKey, next string, err error) {
	request.OmitsFailed = false
	next, err = l.visitEntries(request, func(entry Entry, id objectid.ID) {
		if entry.Status == http.StatusNoContent {
			tombstones = append(tombstones, id.Needle)
		}
		tombstones = append(tombstones, id.Needle.WithFlag(cluster.TakedownMark))
	})
	return tombstones, next, err
}
