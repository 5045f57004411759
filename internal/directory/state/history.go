package state

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/rand/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
)

// Each leader begins an epoch, which skips a random number of versions. A directory that is rolled back gets a new
// leader, and so skips the versions that it has lost. A version therefore stands for a position and for the history
// that led to it, and whoever remembers one holds a mark against which the directory can be checked.

// minVersionGap exceeds a year of versions at the highest rate of deletes, and leaves room for 20 million elections.
const minVersionGap = 1 << 39

// BeginEpoch is a leader's first command.
type BeginEpoch struct {
	Gap uint64 `cbor:"Gap"`
}

// NewBeginEpoch draws the gap.
func NewBeginEpoch() BeginEpoch { return BeginEpoch{Gap: minVersionGap + rand.Uint64N(minVersionGap)} }

func (c BeginEpoch) applyTo(t *transaction) error {
	previous := t.meta.Version
	t.meta.Version += max(c.Gap, 1)
	t.meta.EpochStart = t.meta.Version
	t.setValue(makeKey(prefixEpoch, t.meta.EpochStart), binary.BigEndian.AppendUint64(nil, previous))
	return nil
}

// IsVersionSkipped reports whether a version lies in the gap before an epoch.
func (v View) IsVersionSkipped(version uint64) (isSkipped bool, err error) {
	err = v.scanKeys(makeKey(prefixEpoch), makeKey(prefixEpoch, version+1), func(_, previous []byte) (bool, error) {
		isSkipped = version > binary.BigEndian.Uint64(previous)
		return false, nil
	})
	return isSkipped, err
}

// CompareIncarnations returns what the incarnations in the other site's identity show about this directory, or nil.
// CheckPeer must have accepted peer. The result holds only if m was read after peer, and linearizably.
func (m Meta) CompareIncarnations(peer metadata.PeerIdentity) *protocol.Rollback {
	known, own := Meta{Keys: peer.Keys}, m.GetIdentity()
	found := &protocol.Rollback{Incarnation: m.Incarnation, Evidence: fmt.Sprintf("the other site knows the later incarnation %#x", peer.Peer)}
	switch {
	case known.HasKey(own.Origin) && peer.Peer != m.Incarnation && peer.PeerOrigin != own.Origin:
		found.IsReplaced = true
	case known.HasKey(m.Incarnation) && peer.Peer != m.Incarnation: // rolled back to before an earlier repair
	case peer.IsImported && m.IsImported() && !m.HasKey(peer.Incarnation):
		found.Evidence = fmt.Sprintf("the other site's directory %#x has completed an import that this one did not send", peer.Incarnation)
	default:
		return nil
	}
	return found
}

// RotateIncarnation gives a rolled-back directory a new key, which voids its cursors and volume counter. The directory keeps
// its state, and imports that of the other site and the inventories of the stores again.
type RotateIncarnation struct {
	Previous cluster.Incarnation `cbor:"Previous"`
	Key      cluster.Key         `cbor:"Key"`
}

func (c RotateIncarnation) applyTo(t *transaction) error {
	if c.Previous == 0 || c.Previous != t.meta.Incarnation {
		return nil
	}
	if t.meta.HasKey(c.Key.GetIncarnation()) {
		return newConflict("another key has the fingerprint %#x", c.Key.GetIncarnation())
	}
	t.meta.Origin, t.meta.Incarnation = cmp.Or(t.meta.Origin, c.Previous), c.Key.GetIncarnation()
	t.meta.VolumeCounter, t.meta.Imported = 0, metadata.ScanPosition{}
	t.addKeys([]cluster.Key{c.Key})
	disks, err := t.view.ListDisks()
	t.recordError(err)
	for _, disk := range disks {
		t.editDisk(disk.ID).InventoryProcess = 0
	}
	return nil
}

// MarkReplaced stops the directory permanently.
type MarkReplaced struct {
	Incarnation cluster.Incarnation `cbor:"Incarnation"`
}

func (c MarkReplaced) applyTo(t *transaction) error {
	t.meta.IsReplaced = t.meta.IsReplaced || c.Incarnation != 0 && c.Incarnation == t.meta.Incarnation
	return nil
}

// ErrReplaced ends a member of a replaced directory.
var ErrReplaced = errcode.Errorf(errcode.Unavailable, "this directory has been replaced by a newer one of its site, and never serves again; "+
	"move data_dir aside to join the newer one")

// MergeBranch adds the keys and sync records of a member whose history the group has abandoned, and sends them to the other
// site, which may have been rebuilt without them.
type MergeBranch struct {
	Branch      metadata.PeerIdentity `cbor:"Branch"`
	SyncRecords metadata.SyncRecords  `cbor:"Facts"`
}

func (c MergeBranch) applyTo(t *transaction) error {
	// A key whose incarnation is not the current peer's counts as replaced, so a newer peer is recorded together with its key.
	if !t.meta.HasKey(c.Branch.Peer) && (Meta{Keys: c.Branch.Keys}).HasKey(t.meta.Peer) {
		t.setPeer(c.Branch.Peer, c.Branch.PeerOrigin)
	}
	t.addKeys(c.Branch.Keys)
	merged := c.SyncRecords
	merged.Volumes, merged.ErasedVolumes = nil, nil
	t.mergeSkippedStores(merged.SkippedStores)
	merged.KnownDisks = t.mergeKnownDisks(merged.KnownDisks)
	t.mergeCopyLinks(merged.CopyLinks)
	t.mergeTenancy(merged.Tenancy)
	merged.DeleteRecords = t.mergeHistory(merged)
	for _, syncRecord := range c.SyncRecords.Volumes {
		if t.findReissuedVolume(syncRecord) == nil {
			t.mergeVolumeSyncRecord(syncRecord)
			merged.Volumes = append(merged.Volumes, syncRecord)
		}
	}
	t.mergeTombstones(merged)
	if !merged.IsEmpty() {
		t.appendOutbox(merged)
	}
	return nil
}
