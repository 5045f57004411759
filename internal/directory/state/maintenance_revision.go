package state

import "github.com/mipic/haystore/internal/cluster"

// reviseSetting gives *revision, that of a drain or of the resync limits, the next Meta.MaintenanceRevision. It refuses a
// change whose sender has not seen *revision. An equal value is no conflict, since it may come from a repeat.
func (t *transaction) reviseSetting(revision, baseRevision *uint64, isEqual bool, subject string) error {
	switch {
	case t.meta.ClusterVersion < cluster.Version5:
	case baseRevision != nil && *revision > *baseRevision && !isEqual:
		return newConflict("another request has changed %s since revision %d", subject, *baseRevision)
	default:
		t.meta.MaintenanceRevision++
		*revision = t.meta.MaintenanceRevision
	}
	return nil
}
