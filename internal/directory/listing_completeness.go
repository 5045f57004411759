package directory

import (
	"context"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/state"
)

// checkVolumesListable fails while a store may hold objects of a volume without a record.
func (l *leader) checkVolumesListable(ctx context.Context) error {
	if err := l.checkNoSkippedStore(); err != nil || l.state.GetMeta().ClusterVersion < cluster.OldestWritableVersion {
		return err
	}
	if _, err := l.auditor.ContinueAudit(ctx); err != nil { // finds the shards that were reported to an earlier leader
		return err
	}
	if err := l.CheckNoUnadoptableShard(); err != nil {
		return errcode.Errorf(errcode.Conflict, "%v", err)
	}
	return nil
}

// checkNoSkippedStore fails while a store that a restore skipped may hold a volume without a record. Those of a dark site
// do not count, because nobody can remove them and every volume was also written to this site.
func (l *leader) checkNoSkippedStore() error {
	isLinkUp := l.sender.CheckLink() == nil
	return l.state.View(func(view state.View) error {
		stores, err := view.ListSkippedStores()
		for _, store := range stores {
			if !store.IsSettled && (isLinkUp || store.Site == l.options.Endpoint.Site) {
				return errcode.Errorf(errcode.Conflict, "the restore skipped node %s, which may hold further objects: start it with all its disks, or run \"admin remove-node %[1]s --only-site %s\"", store.Name, store.Site)
			}
		}
		return err
	})
}
