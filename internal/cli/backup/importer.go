package backup

import (
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// maxPushTombstoneBytes keeps a push far below consensus.MaxCommandBytes, which a page of a backup or of a store may
// exceed. One volume's tombstones are never split.
const maxPushTombstoneBytes = 1 << 20

// importer plays the other site's directory, and sends a new directory the full scan without which that serves
// nothing. The next import after an interrupted one starts from the beginning.
type importer struct {
	target  *rpc.DirectoryClient
	sender  metadata.PeerIdentity
	version cluster.Version
	// tableMark identifies the backup to the name table.
	tableMark protocol.TableMark

	mutex sync.Mutex
	// page is the last one that was imported.
	page metadata.ScanPage
}

// newImporter takes an incarnation of its own, which makes every one in the header count as replaced.
func newImporter(target *rpc.DirectoryClient, status protocol.MemberStatus, header Header) *importer {
	key := cluster.GenerateKey(status.Site.GetPeer())
	return &importer{
		target: target, sender: metadata.PeerIdentity{Incarnation: key.GetIncarnation(), Keys: append(slices.Clone(header.Keys), key)},
		version: header.ClusterVersion, page: metadata.ScanPage{Receiver: status.Incarnation},
	}
}

// pushSyncRecords is safe for concurrent use.
func (i *importer) pushSyncRecords(ctx context.Context, syncRecords metadata.SyncRecords) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	syncRecords.SkippedStores = nil // finishImport sends those that still apply
	for !syncRecords.IsEmpty() {
		push, setCount := syncRecords, countSetsOfPush(syncRecords.Tombstones)
		push.Tombstones = syncRecords.Tombstones[:setCount]
		push.DeleteTimes = syncRecords.DeleteTimes[:min(setCount, len(syncRecords.DeleteTimes))]
		// The receiver only compares positions, so a page number serves as one.
		if err := i.pushPage(ctx, push, metadata.ScanPosition{NextVolume: i.page.End.NextVolume + 1}); err != nil {
			return err
		}
		syncRecords = metadata.SyncRecords{Tombstones: syncRecords.Tombstones[setCount:], DeleteTimes: syncRecords.DeleteTimes[len(push.DeleteTimes):]}
	}
	return nil
}

// countSetsOfPush returns the length of the longest prefix that has one set or at most maxPushTombstoneBytes.
func countSetsOfPush(sets []metadata.TombstoneSet) int {
	byteCount := 0
	for index, set := range sets {
		if byteCount += len(set.Bitmap); index > 0 && byteCount > maxPushTombstoneBytes {
			return index
		}
	}
	return len(sets)
}

// finishImport puts the directory into service.
func (i *importer) finishImport(ctx context.Context, skipped []metadata.SkippedStore) error {
	return i.pushPage(ctx, metadata.SyncRecords{SkippedStores: skipped}, metadata.ScanPosition{Complete: true})
}

func (i *importer) pushPage(ctx context.Context, syncRecords metadata.SyncRecords, end metadata.ScanPosition) error {
	page := metadata.ScanPage{Receiver: i.page.Receiver, Start: i.page.End, End: end}
	response, err := callDirectory(ctx, protocol.PushSyncRecords, i.target, metadata.SyncBatch{Sender: i.sender, SyncRecords: syncRecords, Page: &page, ClusterVersion: i.version})
	if err != nil {
		return err
	}
	if response.Imported != end || response.Receiver.Incarnation != page.Receiver {
		return errors.New("another directory or restore has interfered with the import")
	}
	i.page = page
	return nil
}
