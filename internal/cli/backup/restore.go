package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"io"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	maxConcurrentListings = 32
	recordsPerPush        = 1000
	bucketsPerPush        = 32
	memberTimeout         = 2 * time.Second
)

// RestoreOptions describe a restore.
type RestoreOptions struct {
	// Lost is a directory that is not running, and whose credentials the restore uses. Target is the other site's,
	// newly bootstrapped.
	Lost, Target *rpc.DirectoryClient
	// File is verified before it is used, so it is read several times.
	File io.ReadSeeker
	// Deleted lists the objects whose tombstones may have reached no store.
	Deleted []objectid.ID
	// AddedStores have joined since the backup; those that have registered with Target are found without it.
	// SkippedStores names the nodes that are down, as NAME or SITE=NAME.
	AddedStores   []Store
	SkippedStores []string
	// OmitsKeylessVolumes permits volumes whose key neither the backup nor a gateway has.
	OmitsKeylessVolumes bool
	// AcceptsIncomplete permits a backup that has Header.Omissions, and Totals.NameLogProblems.
	AcceptsIncomplete bool
	// KeepsPublicBuckets restores the buckets' public ACLs and policies, which may have been removed since the backup.
	KeepsPublicBuckets bool
}

// restore is one run of Restore.
type restore struct {
	RestoreOptions
	header   Header
	importer *importer
	// latestRecordUnix is that of Totals.
	latestRecordUnix int64
	// backupCursors is the result of listIncludedCursors for the backup's own header.
	backupCursors metadata.Cursors

	mutex sync.Mutex
	// listed has each volume that a store holds, without its tombstones.
	listed map[cluster.VolumeID]protocol.ListedVolume
	// loggedDeletes has the needles of the gateways' delete logs.
	loggedDeletes map[cluster.VolumeID]*roaring.Bitmap
	// tenancy is the union of the gateways' tenants and keys. See getTenancy.
	tenancy *metadata.TenancySet
	// skipped has the nodes that this restore does not read, and then those that an earlier one has left unsettled.
	skipped      []metadata.SkippedStore
	keylessCount int
	logProblems  map[string]string
	// removals and registrations have the entries of the gateways' removal logs.
	removals      []protocol.GatewayRemoval
	registrations []protocol.GatewayRegistration
	// answeredGateways has those whose delete logs were read.
	answeredGateways []Store
	// earlierRecords has those of the backup that start with metadata.RestoreRecordPrefix.
	earlierRecords []metadata.SkippedStore
	nameReplay     nameReplay
}

// Restore imports the union of the backup, the volumes and tombstones that the stores hold, and options.Deleted.
func Restore(ctx context.Context, options RestoreOptions) (totals Totals, err error) {
	r := &restore{RestoreOptions: options, listed: map[cluster.VolumeID]protocol.ListedVolume{}, loggedDeletes: map[cluster.VolumeID]*roaring.Bitmap{}, logProblems: map[string]string{}}
	fileHash := fnv.New64a()
	if r.header, totals, err = Describe(io.TeeReader(r.File, fileHash)); err != nil {
		return totals, err
	}
	if err := CheckComplete(r.header.Omissions); err != nil && !r.AcceptsIncomplete {
		return totals, fmt.Errorf("%w\nrestore another backup, or pass --accept-incomplete", err)
	}
	r.latestRecordUnix, r.backupCursors = totals.latestRecordUnix, r.header.listIncludedCursors()
	backupHeader := r.header // the gateways may raise the version of r.header, and add keys
	if own := r.Lost.Client.GetIdentity().Cluster; r.header.Cluster != own {
		return totals, fmt.Errorf("backup is of cluster %s, expected %s", r.header.Cluster, own)
	}
	if err := r.checkDirectoryLost(ctx); err != nil {
		return totals, err
	}
	// This check precedes the listing of the stores, which seals every open volume.
	target, err := callDirectory(ctx, protocol.GetSiteStatus, r.Target, protocol.SiteStatusRequest{OmitHealthyDisks: true})
	if err != nil {
		return totals, err
	}
	if status := target.Directory; status.Imported {
		return totals, fmt.Errorf("the directory of site %s is in service, and a restore needs a new one that has not met the other site", status.Site)
	}
	if r.KeepsPublicBuckets { // the rows of an interrupted restore keep their settings, because the versions are equal
		_, _ = io.WriteString(fileHash, "public") // never fails
	}
	tableMark := protocol.TableMark{Epoch: fileHash.Sum64() | 1, Index: 1}
	if err := checkTableUnused(ctx, r.Target, tableMark); err != nil {
		return totals, err
	}
	var registered Header
	registered.addNodes(target.Nodes...)
	stores, gateways := slices.Concat(registered.Stores, r.AddedStores, r.header.Stores), slices.Concat(registered.Gateways, r.header.Gateways)
	for _, text := range r.SkippedStores {
		id, err := resolveSkippedNode(text, slices.Concat(stores, gateways), r.header.UnlistedSite)
		if err != nil {
			return totals, err
		}
		r.skipped = append(r.skipped, id)
	}
	gatewayErr := r.readGateways(ctx, selectStores(gateways, r.skipped), selectStores(slices.Concat(stores, gateways), nil))
	r.readUnlistedGateways(ctx, slices.Concat(stores, gateways))
	maps.Copy(r.logProblems, listRemovalProblems(backupHeader, r.removals))
	if err := r.checkDeletedIDs(); err != nil {
		return totals, errors.Join(gatewayErr, err)
	}
	r.importer = newImporter(r.Target, target.Directory, r.header)
	r.importer.tableMark = tableMark
	readStores := selectStores(stores, r.skipped)
	storeErr := readNodes("store", readStores, func(store Store) error { return r.listStoreVolumes(ctx, store) })
	if err := errors.Join(storeErr, gatewayErr); err != nil {
		return totals, err
	}
	if totals.VolumeCount, err = r.importVolumes(ctx); err != nil {
		return totals, err
	}
	for batch := range slices.Chunk(r.Deleted, recordsPerPush) {
		var needles []cluster.NeedleKey
		for _, id := range batch {
			needles = append(needles, id.Needle)
		}
		if err := r.importer.pushSyncRecords(ctx, metadata.SyncRecords{Tombstones: state.NewDeleteNeedles(needles).Tombstones}); err != nil {
			return totals, err
		}
	}
	if err := r.importLoggedDeletes(ctx); err != nil {
		return totals, err
	}
	if err := r.importTenancy(ctx); err != nil {
		return totals, err
	}
	var unreadGateways []metadata.SkippedStore
	if r.header.ClusterVersion >= cluster.Version3 {
		if unreadGateways, err = r.importKnownNodes(ctx); err != nil {
			return totals, err
		}
		if err := readNodes("gateway", r.answeredGateways, func(gateway Store) error { return r.importCopyLinks(ctx, gateway) }); err != nil {
			return totals, err
		}
	}
	if err := r.importDisklessGateways(ctx); err != nil {
		return totals, err
	}
	if err := r.importNames(ctx, backupHeader, readStores, slices.Concat(r.listSkippedGateways(gateways), unreadGateways), &totals); err != nil {
		return totals, fmt.Errorf("restore the names: %w", err)
	}
	gatewayRecords := r.listGatewayRecords(gateways, unreadGateways)
	skippedStores := slices.DeleteFunc(r.skipped, func(id metadata.SkippedStore) bool {
		return containsNode(readStores, id) || containsNode(gateways, id) && !containsNode(stores, id)
	})
	totals.KeyCount, totals.KeylessCount, totals.LogProblems = len(r.header.Keys), r.keylessCount, r.logProblems
	totals.ReadStoreCount, totals.SkippedStoreCount = len(readStores), len(skippedStores)
	return totals, r.importer.finishImport(ctx, append(skippedStores, gatewayRecords...))
}

// readGateways also tries the other nodes: a skipped one may run, and a backup of cluster version 2 lists no gateways.
func (r *restore) readGateways(ctx context.Context, gateways, nodes []Store) error {
	read := func(gateway Store) error { return r.readGateway(ctx, gateway, &r.answeredGateways) }
	_ = readNodes("gateway", slices.DeleteFunc(nodes, func(node Store) bool { return containsNode(gateways, node.getID()) }), read)
	if err := readNodes("gateway", gateways, read); err != nil && r.header.ClusterVersion >= cluster.Version3 {
		return fmt.Errorf("%w\nrun each of these gateways with enable_gateway = true, or pass --skip-store SITE=NAME", err)
	}
	return nil // older builds lack the method
}

// checkDeletedIDs keeps a mistyped ID from deleting another object.
func (r *restore) checkDeletedIDs() error {
	signers := map[cluster.Incarnation]*objectid.Signer{}
	for _, key := range r.header.Keys {
		signers[key.GetIncarnation()] = objectid.NewSigner(key)
	}
	for _, id := range r.Deleted {
		if signer := signers[id.Needle.Volume.GetIncarnation()]; signer == nil || !signer.Verify(id) {
			return fmt.Errorf("deleted ID %s was not issued under any key in the backup", id)
		}
	}
	return nil
}

// checkDirectoryLost refuses to replace a directory that has newer sync records than any backup, and to race with a new
// one, whose empty state the target would import.
func (r *restore) checkDirectoryLost(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, memberTimeout)
	defer cancel()
	if member, err := rpc.CallDirectory(ctx, r.Lost, protocol.GetMemberStatus, protocol.Empty{}); err == nil {
		return fmt.Errorf("directory member %s of site %s is running, and a restore needs all of that site's stopped", member.Name, member.Site)
	}
	return nil
}

// visitStoreVolumes calls visit for each page of the store's volumes.
func (r *restore) visitStoreVolumes(ctx context.Context, store Store, visit func([]protocol.ListedVolume) error) error {
	for end := (protocol.PageEnd{More: true}); end.More; {
		callCtx, cancel := context.WithTimeout(ctx, callTimeout)
		page, err := rpc.Call(callCtx, r.Lost.Client, store.Endpoint, protocol.ListStoreVolumes, protocol.PageRequest{Start: end.Next})
		cancel()
		if err := errors.Join(err, checkListing(store, page)); err != nil {
			return err
		}
		if err := visit(page.Volumes); err != nil {
			return err
		}
		end = page.PageEnd
	}
	return nil
}

func (r *restore) listStoreVolumes(ctx context.Context, store Store) error {
	return r.visitStoreVolumes(ctx, store, func(volumes []protocol.ListedVolume) error {
		var syncRecords metadata.SyncRecords
		r.mutex.Lock()
		for _, volume := range volumes {
			if volume.Tombstones != nil {
				syncRecords.Tombstones = append(syncRecords.Tombstones, metadata.TombstoneSet{Volume: volume.ID, Bitmap: volume.Tombstones})
			}
			if !volume.IsRemoved {
				r.listed[volume.ID] = mergeListedVolumes(r.listed[volume.ID], volume)
			}
		}
		r.mutex.Unlock()
		return r.importer.pushSyncRecords(ctx, syncRecords)
	})
}

// checkListing refuses an answer that does not cover the store's disks. An added store's name is its address.
func checkListing(store Store, page protocol.ListStoreVolumesResponse) error {
	name := strings.TrimSuffix(store.Name, "@"+store.Endpoint.Address)
	if page.Node != "" && page.Node != name && name != store.Endpoint.Address {
		return fmt.Errorf("node %q answers at its address %s", page.Node, store.Endpoint.Address)
	}
	if len(page.RefusedDisks) > 0 {
		return fmt.Errorf("it runs without its disk %s (%s): mount that, or pass --skip-store %s", page.RefusedDisks[0].Path, page.RefusedDisks[0].Reason, store.getID())
	}
	return nil
}

// mergeListedVolumes prefers the longest intact shard, and drops the tombstones.
func mergeListedVolumes(known, found protocol.ListedVolume) protocol.ListedVolume {
	merged := known
	if !known.IsIntact || found.NeedleCount > known.NeedleCount {
		merged = found
		merged.Tombstones, merged.Salt = nil, cmp.Or(found.Salt, known.Salt)
	}
	merged.ExpiresUnix = max(known.ExpiresUnix, found.ExpiresUnix)
	merged.StoredWriter = max(known.StoredWriter, found.StoredWriter)
	return merged
}

// importVolumes imports the backup, and then the volumes that were created after it.
func (r *restore) importVolumes(ctx context.Context) (volumeCount int, err error) {
	if _, err := r.File.Seek(0, io.SeekStart); err != nil {
		return 0, err
	}
	restoreUnix := r.getRestoreUnix(ctx)
	_, err = readFile(r.File, func(syncRecords metadata.SyncRecords) error {
		shiftDeleteTimes(syncRecords.DeleteTimes, r.header.StartedAt.Unix(), restoreUnix)
		for index, syncRecord := range syncRecords.Volumes {
			syncRecords.Volumes[index] = r.sealVolume(syncRecord)
			delete(r.listed, syncRecord.Volume.ID)
		}
		for _, store := range syncRecords.SkippedStores {
			if strings.HasPrefix(store.Name, metadata.RestoreRecordPrefix) {
				r.earlierRecords = append(r.earlierRecords, store)
			} else if !store.IsSettled && !slices.Contains(r.skipped, store) {
				r.skipped = append(r.skipped, store)
			}
		}
		volumeCount += len(syncRecords.Volumes)
		return r.importer.pushSyncRecords(ctx, syncRecords)
	})
	if err != nil {
		return 0, err
	}
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(r.listed)), recordsPerPush) {
		var syncRecords metadata.SyncRecords
		for _, id := range ids {
			if _, hasKey := (state.Meta{Keys: r.header.Keys}).FindKey(id.GetIncarnation()); !hasKey {
				if r.keylessCount++; r.OmitsKeylessVolumes {
					continue
				}
				return 0, fmt.Errorf("neither the backup nor a gateway has the key of volume %s: use a newer backup, or give up such volumes with --skip-keyless-volumes", id)
			}
			// A damaged shard is still a source, and its report raises the length.
			if found := r.listed[id]; found.IsIntact || found.Salt != 0 {
				adopted := metadata.NewAdoptedVolume(id, found.Salt, found.ExpiresUnix, found.NeedleCount)
				adopted.Volume.StoredWriter = found.StoredWriter
				syncRecords.Volumes = append(syncRecords.Volumes, adopted)
			}
		}
		if err := r.importer.pushSyncRecords(ctx, syncRecords); err != nil {
			return 0, err
		}
		volumeCount += len(syncRecords.Volumes)
	}
	return volumeCount, nil
}

func (r *restore) visitBackupRows(visit func(tablePage, []protocol.TableRow) error) error {
	if _, err := r.File.Seek(0, io.SeekStart); err != nil {
		return err
	}
	_, err := readAllPages(r.File, func(metadata.SyncRecords) error { return nil }, visit)
	return err
}

// sealVolume gives a volume without a final length that of its longest shard, because its write replicas, which seal
// recovery would ask, may have been replaced since the backup. All shards are fenced, so none grows any more.
func (r *restore) sealVolume(syncRecord metadata.VolumeSyncRecord) metadata.VolumeSyncRecord {
	found, hasShard := r.listed[syncRecord.Volume.ID]
	isEmpty := !hasShard && len(r.SkippedStores) == 0 && r.header.UnlistedSite == nil
	if !syncRecord.Sealed && (found.IsIntact || isEmpty) {
		syncRecord.Sealed, syncRecord.FinalLength = true, found.NeedleCount
	}
	return syncRecord
}
