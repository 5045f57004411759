package register

import "time"

// WasUpgradedWithin reports whether the node ran under cluster version 2, and learned of version 3 within the last
// period of its running time.
func (t *Table) WasUpgradedWithin(period time.Duration) bool {
	endUnix := t.version2EndUnix.Load()
	return endUnix != 0 && t.getUnixTime()-endUnix < int64(period/time.Second)
}

func (t *Table) recordVersion2End() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.recordVersion2EndLocked()
}

// recordVersion2EndLocked must precede the table's first layout.
func (t *Table) recordVersion2EndLocked() {
	hasUsedEpoch0 := t.isVersion2Confirmed.Load() || t.epoch == 0 && len(t.entries) > 0
	if hasUsedEpoch0 && t.GetLayout() == nil && t.version2EndUnix.CompareAndSwap(0, t.getUnixTime()) {
		t.log.addRecords(t.appendVersion2End(nil))
	}
}
