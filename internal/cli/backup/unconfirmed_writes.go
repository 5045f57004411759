package backup

import (
	"context"
	"maps"
	"slices"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/state"
)

// A backup has the writes that the other site had not confirmed. A rebuild or a rollback of its site drops them without
// an entry in the name logs. Their restore could bind deleted objects, and queue acknowledged ones as garbage.

const problemAbandonedWrites = "the backup may have unacknowledged writes that its site has lost since, whose keys would then lack their acknowledged objects"

// unconfirmedWrites compares one range's Header.unconfirmedRows with the name logs.
type unconfirmedWrites struct {
	// unloggedRowByDigest has the rows for whose key no log has that version or a later one.
	unloggedRowByDigest map[string]protocol.TableRow
	// lastVersion is the highest of Header.unconfirmedRows, and lastLoggedVersions that of the logs for each home site.
	lastVersion        uint64
	lastLoggedVersions [2]uint64
}

func newUnconfirmedWrites(rows []protocol.TableRow) unconfirmedWrites {
	writes := unconfirmedWrites{unloggedRowByDigest: map[string]protocol.TableRow{}}
	for _, row := range rows { // in the order of their versions
		writes.unloggedRowByDigest[string(row.KeyDigest)], writes.lastVersion = row, row.Version
	}
	return writes
}

func getHomeSite(row protocol.TableRow) cluster.Site {
	return protocol.TableHash(row.HashRange).GetHomeSite()
}

func (w *unconfirmedWrites) addLoggedRows(rows []protocol.TableRow) {
	if len(w.unloggedRowByDigest) == 0 {
		return
	}
	for _, row := range rows {
		w.lastLoggedVersions[getHomeSite(row)] = max(w.lastLoggedVersions[getHomeSite(row)], row.Version)
		if digest := string(state.GetKeyDigest(row)); w.unloggedRowByDigest[digest].Version <= row.Version {
			delete(w.unloggedRowByDigest, digest)
		}
	}
}

// mayBeAbandoned reports whether the backup's site has continued without a write of the backup. keys includes those of the gateways.
func (w *unconfirmedWrites) mayBeAbandoned(backup Header, keys []cluster.Key) bool {
	isRebuilt := func(site cluster.Site) bool {
		return slices.ContainsFunc(keys, func(key cluster.Key) bool { return key.Site == site && !slices.Contains(backup.Keys, key) })
	}
	if len(backup.unconfirmedRows) == 0 { // an earlier build's backup is likely to have some if it did not reach the other site
		return backup.UnlistedSite != nil && isRebuilt(backup.UnlistedSite.GetPeer())
	}
	for _, row := range w.unloggedRowByDigest {
		if site := getHomeSite(row); isRebuilt(site) || w.lastLoggedVersions[site] > w.lastVersion {
			return true
		}
	}
	return false
}

// detectDiscardedObjects records problemAbandonedWrites if an unlogged row binds a deleted object. A gateway discards the
// object of a write that a rollback has dropped, and logs no discard, so only its queue or the tombstones of stores reveal that.
func (r *restore) detectDiscardedObjects(ctx context.Context, stores []Store) error {
	sequencesByVolume, err := r.listUnloggedNeedles()
	if err != nil || len(sequencesByVolume) == 0 {
		return err
	}
	for _, needle := range r.nameReplay.queuedDiscards {
		if slices.Contains(sequencesByVolume[needle.Volume], uint32(needle.Sequence)) {
			r.nameReplay.problems[problemAbandonedWrites] = true
		}
	}
	checkVolumes := func(volumes []protocol.ListedVolume) error {
		for _, volume := range volumes {
			if sequences := sequencesByVolume[volume.ID]; len(sequences) > 0 {
				tombstones, err := metadata.DecodeBitmap(volume.Tombstones)
				if err != nil {
					return err
				}
				if slices.ContainsFunc(sequences, tombstones.Contains) {
					r.mutex.Lock()
					r.nameReplay.problems[problemAbandonedWrites] = true
					r.mutex.Unlock()
				}
			}
		}
		return nil
	}
	return readNodes("store", stores, func(store Store) error { return r.visitStoreVolumes(ctx, store, checkVolumes) })
}

// listUnloggedNeedles returns the needles that the backup binds to the keys of unloggedRowByDigest. It ignores the
// versions, because the backup's scan may have read an earlier unconfirmed write of a key.
func (r *restore) listUnloggedNeedles() (map[cluster.VolumeID][]uint32, error) {
	unlogged, sequencesByVolume := map[string]protocol.TableRow{}, map[cluster.VolumeID][]uint32{}
	for _, replayed := range r.nameReplay.ranges {
		maps.Copy(unlogged, replayed.unconfirmed.unloggedRowByDigest)
	}
	if len(unlogged) == 0 {
		return sequencesByVolume, nil
	}
	return sequencesByVolume, r.visitBackupRows(func(_ tablePage, rows []protocol.TableRow) error {
		for _, row := range rows {
			if _, isUnlogged := unlogged[string(state.GetKeyDigest(row))]; !isUnlogged || row.IsDeleted || row.Key[0] == protocol.GarbageKeyPrefix {
				continue
			}
			for _, text := range row.ObjectIDs {
				id, err := objectid.Parse(text)
				if err != nil {
					return err
				}
				sequencesByVolume[id.Needle.Volume] = append(sequencesByVolume[id.Needle.Volume], uint32(id.Needle.Sequence))
			}
		}
		return nil
	})
}
