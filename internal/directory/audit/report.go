package audit

import (
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
)

// CompareReport returns the Evidence.Problem of a recorded shard, given what its store reports now. report is nil if the
// store does not have the shard. isInventoried means that the running process has reported the disk since its start.
func CompareReport(volume *state.Volume, stored state.Shard, report *metadata.ShardReport, isInventoried bool) string {
	if report == nil {
		if !stored.Open || !isInventoried {
			return "is not on its disk"
		}
		// The store has run since the allocation, so the writer has not created this write replica yet.
		report = &metadata.ShardReport{}
	}
	isTruncatedFragment := stored.Stripe != nil && report.End < stored.End
	stored.Open, stored.End, stored.Damaged = false, report.End, report.Damaged || isTruncatedFragment
	if report.Purged.Lacks(stored.Purged) && !isInventoried { // otherwise a purge may have followed the report
		stored.Purged = report.Purged
	}
	return describeShardProblem(volume, stored, Evidence{})
}
