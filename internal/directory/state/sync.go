package state

import (
	"cmp"
	"encoding/hex"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
)

// Initialize sets the directory's key, and with it the incarnation. Only the first one has an effect.
type Initialize struct {
	Key cluster.Key `cbor:"Key"`
}

func (c Initialize) applyTo(t *transaction) error {
	if t.meta.Incarnation == 0 {
		t.meta.Incarnation = c.Key.GetIncarnation()
		t.addKeys([]cluster.Key{c.Key})
	}
	return nil
}

func (t *transaction) addKeys(keys []cluster.Key) {
	for _, key := range keys {
		if !slices.Contains(t.meta.Keys, key) {
			t.meta.Keys = append(t.meta.Keys, key)
			t.meta.KeysVersion = t.advanceVersion()
			t.meta.FeedVersion = t.meta.KeysVersion
		}
	}
}

// CheckPeer refuses a directory that has been replaced, or whose keys collide with the known ones. It reports
// whether importing the identity would change the state.
func (m Meta) CheckPeer(peer metadata.PeerIdentity) (isChanged bool, err error) {
	if m.Incarnation == 0 {
		return false, errcode.Errorf(errcode.Unavailable, "directory has not generated its key yet")
	}
	if !(Meta{Keys: peer.Keys}).HasKey(peer.Incarnation) || peer.Incarnation.GetSite() == m.Incarnation.GetSite() {
		return false, errcode.Errorf(errcode.Invalid, "incarnation %#x has no key or is not of the other site", peer.Incarnation)
	}
	for _, key := range peer.Keys {
		known, exists := m.FindKey(key.GetIncarnation())
		if exists && known != key {
			return false, newConflict("two keys have the fingerprint %#x: bootstrap the newer directory again", key.GetIncarnation())
		}
		isChanged = isChanged || !exists
	}
	// A replaced directory is still refused after it takes a new incarnation.
	hasSuccessor := m.HasKey(peer.Origin) && peer.Origin != m.GetIdentity().PeerOrigin
	if (m.HasKey(peer.Incarnation) || hasSuccessor) && peer.Incarnation != m.Peer {
		return false, newConflict("directory %#x has been replaced by %#x", peer.Incarnation, m.Peer)
	}
	return isChanged, nil
}

// ImportSyncRecords merges sync records from the other site. They never enter the outbox, so nothing is echoed.
type ImportSyncRecords metadata.SyncBatch

func (c ImportSyncRecords) applyTo(t *transaction) error {
	if _, err := t.meta.CheckPeer(c.Sender); err != nil {
		return err
	}
	if err := t.checkVolumeIDs(c.SyncRecords.Volumes, c.Sender.Incarnation); err != nil {
		return err
	}
	t.addKeys(c.Sender.Keys)
	t.setPeer(c.Sender.Incarnation, c.Sender.Origin)
	// A sender checks the marks before it sends sync records. An earlier request would overwrite the evidence against it.
	if !c.SyncRecords.IsEmpty() {
		t.meta.PeerMarks.Imported = max(t.meta.PeerMarks.Imported, c.Sender.Version)
	}
	if c.Page != nil && (c.Page.Receiver != t.meta.Incarnation || c.Page.Start != t.meta.Imported || t.meta.IsImported()) {
		return nil // a repeat, or a page for a predecessor; the response tells the sender where to continue
	}
	wallUnix := cmp.Or(c.WallUnix, t.nowUnix)
	t.importVolumes(c.SyncRecords.Volumes, wallUnix)
	t.markPurgedVolumes(c.SyncRecords)
	if c.Page == nil { // a recount follows a scan
		t.countDeletes(c.SyncRecords.DeleteRecords)
	}
	t.mergeTombstones(c.SyncRecords)
	t.mergeSkippedStores(c.SyncRecords.SkippedStores)
	t.mergeKnownDisks(c.SyncRecords.KnownDisks)
	t.mergeCopyLinks(c.SyncRecords.CopyLinks)
	t.mergeHistoryAndLoss(c.SyncRecords, (*metadata.SyncBatch)(&c).GetFeedLossUnixMilli())
	t.mergeTenancy(c.SyncRecords.Tenancy)
	t.importUsage(c.SyncRecords.Usage)
	if c.Page != nil {
		t.meta.Imported = c.Page.End
		if t.meta.IsImported() && t.hasVolumes() {
			t.meta.RebuiltUnix = wallUnix
		}
	}
	return nil
}

// importVolumes dates the seals and creations by wallUnix instead of the command's time.
func (t *transaction) importVolumes(syncRecords []metadata.VolumeSyncRecord, wallUnix int64) {
	defer func(commandUnix int64) { t.nowUnix = commandUnix }(t.nowUnix)
	t.nowUnix = wallUnix
	for _, syncRecord := range syncRecords {
		if known := t.findReissuedVolume(syncRecord); known == nil {
			t.mergeVolumeSyncRecord(syncRecord)
		} else if syncRecord.Volume.ID.GetIncarnation().GetSite() == t.meta.Incarnation.GetSite() {
			// Only the record that the other site holds can have been confirmed.
			t.putVolume(known, &Volume{VolumeSyncRecord: syncRecord, Revision: known.Revision, SealedUnix: t.nowUnix, FeedVersion: known.FeedVersion})
		}
	}
}

// markPurgedVolumes keeps a site from looking for trash that it has no shard of, and that the sender has erased.
func (t *transaction) markPurgedVolumes(syncRecords metadata.SyncRecords) {
	for _, syncRecord := range syncRecords.Volumes {
		if !slices.Contains(syncRecords.ErasedVolumes, syncRecord.Volume.ID) {
			continue
		}
		if volume := t.getVolume(syncRecord.Volume.ID); volume != nil && len(volume.Shards) == 0 && volume.VolumeSyncRecord == syncRecord {
			t.updateVolume(volume, func(volume *Volume) { volume.Empty = true })
		}
	}
}

func (t *transaction) hasVolumes() bool {
	ids, err := t.view.ListKnownVolumeIDs(0, 1)
	t.recordError(err)
	return len(ids) > 0
}

func (t *transaction) setPeer(incarnation, origin cluster.Incarnation) {
	if origin == incarnation {
		origin = 0
	}
	if t.meta.PeerOrigin = origin; t.meta.Peer == incarnation {
		return
	}
	t.meta.Peer, t.meta.PeerMarks = incarnation, metadata.PeerMarks{}
	if !t.meta.IsImported() {
		t.meta.Imported = metadata.ScanPosition{}
	}
}

// checkVolumeIDs refuses an ID that a rolled-back directory has issued again, until that one has a new incarnation.
// Unconfirmed, the new volume gets no needles, and its final length cannot cut the earlier one short.
func (t *transaction) checkVolumeIDs(syncRecords []metadata.VolumeSyncRecord, sender cluster.Incarnation) error {
	for _, syncRecord := range syncRecords {
		issuer := syncRecord.Volume.ID.GetIncarnation()
		if (t.meta.EpochStart == 0 || issuer == sender || issuer == t.meta.Incarnation) && t.findReissuedVolume(syncRecord) != nil {
			return newConflict("volume %s was issued twice: the directory of site %s was rolled back", syncRecord.Volume.ID, issuer.GetSite())
		}
	}
	return nil
}

// findReissuedVolume returns the record of another volume that has the ID in fact, or nil.
func (t *transaction) findReissuedVolume(syncRecord metadata.VolumeSyncRecord) *Volume {
	if known := t.getVolume(syncRecord.Volume.ID); known != nil && !t.isSameVolume(known.VolumeSyncRecord, syncRecord) {
		return known
	}
	return nil
}

func (t *transaction) appendOutbox(syncRecords metadata.SyncRecords) {
	t.setRecord(makeKey(prefixOutbox, t.meta.OutboxEnd), syncRecords)
	t.meta.OutboxEnd++
}

// TrimOutbox drops the entries below End, which Peer has confirmed.
type TrimOutbox struct {
	Peer cluster.Incarnation `cbor:"Peer"`
	End  uint64              `cbor:"End"`
	// PeerVersion is a version of Peer that includes the entries.
	PeerVersion uint64 `cbor:"PeerVersion,omitempty" since:"2"`
}

func (c TrimOutbox) applyTo(t *transaction) error {
	if c.Peer != t.meta.Peer {
		return newConflict("directory %#x has been replaced by %#x", c.Peer, t.meta.Peer)
	}
	t.meta.PeerMarks.Confirmed = max(t.meta.PeerMarks.Confirmed, c.PeerVersion)
	for ; t.meta.OutboxStart < min(c.End, t.meta.OutboxEnd); t.meta.OutboxStart++ {
		t.deleteKey(makeKey(prefixOutbox, t.meta.OutboxStart))
	}
	return nil
}

// ReadOutbox merges whole entries from start on until they reach maxBytes, and returns the next sequence number.
func (v View) ReadOutbox(start uint64, maxBytes int) (merged metadata.SyncRecords, end uint64, err error) {
	end = start
	err = v.scanKeys(makeKey(prefixOutbox), makeKey(prefixOutbox, start), func(key, value []byte) (bool, error) {
		syncRecords, err := decodeValue[metadata.SyncRecords](value)
		merged.Volumes = append(merged.Volumes, syncRecords.Volumes...)
		for index, set := range syncRecords.Tombstones {
			merged.AddTombstones(set, syncRecords.GetDeleteUnix(index))
		}
		merged.SkippedStores = append(merged.SkippedStores, syncRecords.SkippedStores...)
		merged.KnownDisks, merged.CopyLinks = append(merged.KnownDisks, syncRecords.KnownDisks...), append(merged.CopyLinks, syncRecords.CopyLinks...)
		merged.Tenancy.AppendRecords(syncRecords.Tenancy)
		merged.DeleteRecords = append(merged.DeleteRecords, syncRecords.DeleteRecords...)
		merged.HistoryArchives = append(merged.HistoryArchives, syncRecords.HistoryArchives...)
		merged.HistoryStartUnixMilli = max(merged.HistoryStartUnixMilli, syncRecords.HistoryStartUnixMilli)
		end = getKeyPart(key, 0) + 1
		maxBytes -= len(value)
		return maxBytes > 0, err
	})
	return merged, end, err
}

// volumeSyncRecordBytes is about the encoded size of a metadata.VolumeSyncRecord without its sets of needles.
const volumeSyncRecordBytes = 1000

// ReadScanPage returns about maxBytes of all sync records from start on, and the position after them.
func (v View) ReadScanPage(start metadata.ScanPosition, maxBytes int) (syncRecords metadata.SyncRecords, end metadata.ScanPosition, err error) {
	if start.InTombstones {
		return v.readTombstonePage(start.NextVolume, maxBytes)
	}
	if start.NextVolume == 0 {
		if syncRecords, end.NextKey, err = v.readKeyedRecords(start.NextKey, maxBytes); err != nil || end.NextKey != "" {
			return syncRecords, end, err
		}
		if syncRecords.SkippedStores, err = v.listRestoreRecords(makeKey(prefixSkippedStore)); err != nil {
			return syncRecords, end, err
		}
		if syncRecords.Usage, err = v.exportUsage(); err != nil {
			return syncRecords, end, err
		}
	}
	volumeCount := max(maxBytes/volumeSyncRecordBytes, 1)
	ids, err := v.ListKnownVolumeIDs(start.NextVolume, volumeCount+1)
	for index, id := range ids {
		if index == volumeCount || maxBytes <= 0 {
			return syncRecords, metadata.ScanPosition{NextVolume: id}, err
		}
		volume, err := v.GetVolume(id)
		if err != nil {
			return syncRecords, end, err
		}
		syncRecords.Volumes = append(syncRecords.Volumes, volume.VolumeSyncRecord)
		if volume.Empty && !volume.IsSummary {
			syncRecords.ErasedVolumes = append(syncRecords.ErasedVolumes, id)
		}
		maxBytes -= volume.Unacknowledged.GetEncodedLength() + volume.AcceptedLoss.GetEncodedLength()
	}
	return syncRecords, metadata.ScanPosition{InTombstones: true}, err
}

// readKeyedRecords returns about maxBytes of the credentials, tenants, delete records, known disks, copy links and
// archives, and metadata.ScanPosition.NextKey. The archives follow the records, because records become archives during a scan.
func (v View) readKeyedRecords(startKey string, maxBytes int) (syncRecords metadata.SyncRecords, nextKey string, _ error) {
	summary, err := v.GetHistorySummary()
	if err != nil {
		return syncRecords, "", err
	}
	syncRecords.HistoryStartUnixMilli = summary.StartUnixMilli // each page has it, because a trim may overtake the scan
	start, err := hex.DecodeString(startKey)
	if len(start) == 0 || start[0] <= prefixHistory { // a later head would follow records that the scan has missed
		syncRecords.FeedHeads = summary.FeedHeads
	}
	for _, prefix := range [][]byte{{prefixCredential}, {prefixTenant}, {prefixHistory}, {prefixKnownDisk}, {prefixCopyLink}, {prefixArchive}} {
		if err != nil || nextKey != "" || len(start) > 0 && start[0] > prefix[0] {
			continue
		}
		err = v.scanKeys(prefix, []byte(max(string(start), string(prefix))), func(key, value []byte) (bool, error) {
			if maxBytes <= 0 {
				nextKey = hex.EncodeToString(key)
				return false, nil
			}
			switch maxBytes -= len(value); key[0] {
			case prefixCredential:
				return true, appendDecoded(&syncRecords.Tenancy.Credentials, value)
			case prefixTenant:
				return true, appendDecoded(&syncRecords.Tenancy.Tenants, value)
			case prefixHistory:
				return true, appendDecoded(&syncRecords.DeleteRecords, value)
			case prefixArchive:
				return true, appendDecoded(&syncRecords.HistoryArchives, value)
			case prefixKnownDisk:
				return true, appendDecoded(&syncRecords.KnownDisks, value)
			}
			return true, appendDecoded(&syncRecords.CopyLinks, value)
		})
	}
	return syncRecords, nextKey, err
}

func (v View) readTombstonePage(start cluster.VolumeID, maxBytes int) (syncRecords metadata.SyncRecords, end metadata.ScanPosition, err error) {
	meta, err := v.GetMeta()
	if err != nil {
		return syncRecords, end, err
	}
	end = metadata.ScanPosition{Complete: true}
	err = v.scanKeys(makeKey(prefixTombstone), makeKey(prefixTombstone, uint64(start)), func(key, value []byte) (bool, error) {
		volume := cluster.VolumeID(getKeyPart(key, 0))
		// A page ends between volumes, because a fold may move tombstones among the entries of one.
		if maxBytes <= 0 && volume != syncRecords.Tombstones[len(syncRecords.Tombstones)-1].Volume {
			end = metadata.ScanPosition{InTombstones: true, NextVolume: volume}
			return false, nil
		}
		syncRecords.AddTombstones(metadata.TombstoneSet{Volume: volume, Bitmap: slices.Clone(value)}, max(meta.Time.ExportDeleteUnix(getDeleteUnix(key)), 1))
		maxBytes -= len(key) + len(value)
		return true, nil
	})
	return syncRecords, end, err
}
