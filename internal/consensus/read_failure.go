package consensus

import "time"

// readFailureHandoverInterval limits the elections of a group whose disks all fail reads, and repeats a failed handover.
const readFailureHandoverInterval = 10 * time.Second

// handOverAfterReadFailure replaces a leader whose View has failed with EIO. Its handlers fail before they propose, so no
// command would make it stuck.
func (g *Group) handOverAfterReadFailure() {
	if !g.hasReadFailed.Swap(false) || time.Since(g.readFailureHandoverAt) < readFailureHandoverInterval || !g.core.transferLeadership() {
		return
	}
	g.readFailureHandoverAt = time.Now()
	g.logger.Error("handing over the leadership, because reads of this member's database fail; repair the disk of data_dir")
}
