package state

import (
	"cmp"

	"github.com/mipic/haystore/internal/protocol"
)

// RecordRegisterLog raises the time up to which a node's log of registers is known to be synced.
type RecordRegisterLog protocol.RegisterLogPosition

func (c RecordRegisterLog) applyTo(t *transaction) error {
	t.keepsVersion = true
	syncedUnix, err := t.view.GetRegisterLogSyncedUnix(c.LogID)
	if t.recordError(err); c.SyncedUnix > syncedUnix {
		t.setRecord(makeKey(prefixRegisterLog, c.LogID), c.SyncedUnix)
	}
	return nil
}

// GetRegisterLogSyncedUnix returns zero for an unknown log.
func (v View) GetRegisterLogSyncedUnix(logID uint64) (int64, error) {
	syncedUnix, err := getRecord[int64](v, makeKey(prefixRegisterLog, logID))
	return *cmp.Or(syncedUnix, new(int64)), err
}
