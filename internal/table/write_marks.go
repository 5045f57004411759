package table

import (
	"maps"
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

// lossVersionMargin exceeds the versions that the peer issues until it learns of a loss: 2 s of the wall time.
const lossVersionMargin = 2_000_000

// writeMarks exchanges acknowledged writes with the nodes. One that the group does not cover was lost in both sites,
// however high the versions of later writes are.
type writeMarks struct {
	mutex  sync.Mutex
	latest protocol.TableWriteMark
	// uncheckedByEpoch and checkedByEpoch have the latest presented write of each epoch.
	uncheckedByEpoch, checkedByEpoch map[uint64]protocol.TableWriteMark
}

func newWriteMarks() *writeMarks {
	return &writeMarks{uncheckedByEpoch: map[uint64]protocol.TableWriteMark{}, checkedByEpoch: map[uint64]protocol.TableWriteMark{}}
}

func (w *writeMarks) recordAcknowledgement(write protocol.TableWriteMark) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if write.Version > w.latest.Version {
		w.latest = write
	}
}

// exchangeMark returns presented until that has been checked, so that its node keeps the evidence.
func (w *writeMarks) exchangeMark(presented protocol.TableWriteMark) protocol.TableWriteMark {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	epoch := presented.Mark.Epoch
	if presented.Version <= w.checkedByEpoch[epoch].Version {
		return w.latest
	}
	if presented.Version > w.uncheckedByEpoch[epoch].Version {
		w.uncheckedByEpoch[epoch] = presented
	}
	return presented
}

// listChecked also returns the latest acknowledged write.
func (w *writeMarks) listChecked() (checked []protocol.TableWriteMark, latest protocol.TableWriteMark) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Collect(maps.Values(w.checkedByEpoch)), w.latest
}

func (w *writeMarks) listUnchecked() []protocol.TableWriteMark {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return slices.Collect(maps.Values(w.uncheckedByEpoch))
}

func (w *writeMarks) recordCheck(write protocol.TableWriteMark) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.checkedByEpoch[write.Mark.Epoch] = write
	if w.uncheckedByEpoch[write.Mark.Epoch] == write {
		delete(w.uncheckedByEpoch, write.Mark.Epoch)
	}
}

// checkWriteMarks raises the required version above all rows if a presented write is lost. It waits while the peer's
// pushes may still bring the write, and while the required version is unreached anyway.
func (l *leader) checkWriteMarks() error {
	writes := l.writeMarks.listUnchecked()
	if len(writes) == 0 || !l.isCaughtUp.Load() {
		return nil
	}
	var lostWrite protocol.TableWriteMark
	err := l.viewState(func(view state.View) error {
		meta, err := view.GetMeta()
		if err != nil || l.checkHistory(meta) != nil || checkRowVersion(meta, l.requiredVersion.Load()) != nil {
			return err
		}
		acceptance, err := view.GetRowOrTombstone(acceptanceKey)
		if err != nil {
			return err
		}
		for _, write := range writes {
			if isCovered, err := view.CoversMark(write.Mark); err != nil {
				return err
			} else if isCovered || write.Version <= acceptance.Version {
				l.writeMarks.recordCheck(write)
			} else {
				lostWrite = write
			}
		}
		return nil
	})
	if err != nil || lostWrite.Version == 0 {
		return err
	}
	// Only a current leader commits, so a stale view has no effect.
	version := max(l.machine.GetMeta().Version, l.getWallVersion()) + lossVersionMargin
	if _, err = l.proposeCommand(l.lifetime, state.Command{Epoch: l.epoch, RequiredVersion: version}); err == nil {
		l.options.Logger.Error("both sites have lost a write of the name table that a node has seen", "epoch", lostWrite.Mark.Epoch, "index", lostWrite.Mark.Index)
	}
	return err
}
