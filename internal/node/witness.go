package node

import (
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/clock"
)

// historyWitness remembers the directory's latest version, so that a restarted directory can verify its history without
// the other site. Heartbeats must not overlap.
type historyWitness struct {
	pauses clock.PauseCounter
	mark   metadata.Cursor
	// sentPauseCount is the count of pauses before the latest heartbeat, and markPauseCount before the one that returned mark.
	sentPauseCount, markPauseCount uint64
	// table is the same for the name table, from the latest response, and tablePauseCount its markPauseCount.
	table           protocol.TableWitness
	tablePauseCount uint64
	// markedAt and answeredAt are the times of mark and of table.
	markedAt, answeredAt clock.Instant
}

// fillHeartbeat follows the store, and replaces its cursor by a later one.
func (w *historyWitness) fillHeartbeat(request *protocol.HeartbeatRequest) {
	if w.mark.Version > 0 && w.mark.Incarnation != request.Cursor.Incarnation || w.mark.Version > request.Cursor.Version {
		request.Cursor = w.mark
	}
	w.sentPauseCount = w.pauses.CountPauses()
	now := w.pauses.Clock.Now()
	request.IsWitness = w.mark.Version > 0 && w.sentPauseCount == w.markPauseCount && now.Sub(w.markedAt) < protocol.MaxWitnessAge
	request.Table.Mark, request.Table.StaleCount = w.table.Mark, w.table.StaleCount
	request.Table.IsWitness = w.table.IsWitness && w.sentPauseCount == w.tablePauseCount && now.Sub(w.answeredAt) < protocol.MaxWitnessAge
}

func (w *historyWitness) recordMark(response protocol.HeartbeatResponse) {
	w.table, w.tablePauseCount, w.answeredAt = response.Table, w.sentPauseCount, w.pauses.Clock.Now()
	if response.Mark.Version > 0 {
		w.mark, w.markPauseCount, w.markedAt = response.Mark, w.sentPauseCount, w.answeredAt
	}
}
