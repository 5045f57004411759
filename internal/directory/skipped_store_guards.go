package directory

import (
	"context"
	"fmt"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/protocol"
)

// listUnsettledStores returns this site's skipped stores that have neither reported nor been removed. A restore that skips
// only one store reads another replica of each volume. Settled stores count, since their disks may have been lost.
func (l *leader) listUnsettledStores() (names []string, mayHoldUnknownVolume bool, err error) {
	err = l.state.View(func(view state.View) error {
		stores, err := view.ListSkippedStores()
		for _, store := range stores {
			if !store.IsSettled && store.Site == l.options.Endpoint.Site {
				names = append(names, store.Name)
			}
		}
		mayHoldUnknownVolume = len(names) > 0 && len(stores) >= cluster.ReplicasPerSite
		return err
	})
	return names, mayHoldUnknownVolume, err
}

// checkNoUnknownVolumeHolder fails while a skipped store of this site may hold a volume that no audit covers.
func (l *leader) checkNoUnknownVolumeHolder() error {
	names, mayHoldUnknownVolume, err := l.listUnsettledStores()
	if err != nil || !mayHoldUnknownVolume {
		return err
	}
	return errcode.Errorf(errcode.Conflict, "the restore skipped node %s, which may hold unknown volumes: start it with all its disks, "+
		"or give them up with \"admin remove-node %[1]s --only-site %s --force\"", names[0], l.options.Endpoint.Site)
}

// checkRedundancyWithoutSkippedStore is checkRedundancyWithout for a skipped store, which may hold a shard of any volume. It returns nil
// for any other node.
func (l *leader) checkRedundancyWithoutSkippedStore(ctx context.Context, name string) error {
	names, mayHoldUnknownVolume, err := l.listUnsettledStores()
	if err != nil || !slices.Contains(names, name) {
		return err
	}
	subject := fmt.Sprintf("node %q, which the restore skipped,", name)
	if mayHoldUnknownVolume {
		return errcode.Errorf(errcode.Conflict, "%s may hold the last copy of a volume that is newer than the backup; bring it back, or give that data up with --force", subject)
	}
	audit, err := l.auditor.RunAudit(ctx)
	if err != nil {
		return err
	}
	var dependent []cluster.VolumeID
	err = audit.VisitUnderReplicated(ctx, 0, func(volume protocol.UnderReplicatedVolume) bool {
		if volume.LacksNeedles() {
			dependent = append(dependent, volume.Volume)
		}
		return true
	})
	if err != nil {
		return err
	}
	return l.checkWholeInPeer(ctx, subject, dependent)
}
