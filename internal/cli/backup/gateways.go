package backup

import (
	"context"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// maxClockSkew is how far a gateway's clock may be behind those of the backup's machine and of the directory.
const maxClockSkew = time.Hour

// newLogRequest selects the entries that the backup may lack. StartedAt alone would not do: it comes from a single
// clock, or from the time of a file, which a copy of data_dir changes.
func (r *restore) newLogRequest() (request protocol.ListGatewayRecordsRequest) {
	request.SinceUnixMilli = time.Unix(min(r.header.StartedAt.Unix(), r.latestRecordUnix), 0).Add(-maxClockSkew).UnixMilli()
	request.BeforeUnixMilli, request.BackupCursors = math.MaxInt64, r.backupCursors
	return request
}

// readGateway adds the keys and tenants that the gateway knows, and the deletes and takedowns that it has acknowledged since the backup.
// It appends gateway to answered once its delete log is read.
func (r *restore) readGateway(ctx context.Context, gateway Store, answered *[]Store) error {
	request := r.newLogRequest()
	r.mutex.Lock()
	request.TenancyDigests = &r.getTenancy().Digests
	r.mutex.Unlock()
	if err := r.readGatewayLog(ctx, gateway, request); err != nil {
		return err
	}
	r.mutex.Lock()
	*answered, r.nameReplay.gateways = append(*answered, gateway), append(r.nameReplay.gateways, gateway)
	r.mutex.Unlock()
	request.IsTakedownLog, request.TenancyDigests = true, nil
	if err := r.readGatewayLog(ctx, gateway, request); err != nil {
		return err
	}
	request.IsTakedownLog, request.IsRemovalLog = false, true // an older build repeats its delete log instead
	request.BackupCursors = r.header.limitCursorsToListedGateways(request.BackupCursors)
	return r.readGatewayLog(ctx, gateway, request)
}

// importCopyLinks imports those that the gateway has logged since the backup. An older build repeats its delete log instead.
func (r *restore) importCopyLinks(ctx context.Context, gateway Store) error {
	request := r.newLogRequest()
	for _, request.CopyLinkLogName = range protocol.CopyLinkLogNames {
		if err := r.readGatewayLog(ctx, gateway, request); err != nil {
			return err
		}
	}
	return nil
}

func (r *restore) fetchGatewayRecords(ctx context.Context, gateway Store, request protocol.ListGatewayRecordsRequest) (protocol.GatewayRecords, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return rpc.Call(ctx, r.Lost.Client, gateway.Endpoint, protocol.ListGatewayRecords, request)
}

func (r *restore) readGatewayLog(ctx context.Context, gateway Store, request protocol.ListGatewayRecordsRequest) error {
	for {
		page, err := r.fetchGatewayRecords(ctx, gateway, request)
		if err != nil {
			return err
		}
		r.addGatewayRecords(gateway, page)
		for links := range slices.Chunk(page.CopyLinks, recordsPerPush) {
			if err := r.importer.pushSyncRecords(ctx, metadata.SyncRecords{CopyLinks: links}); err != nil {
				return err
			}
		}
		if request.Cursor, request.TenancyDigests = page.Next, nil; page.Next == "" {
			return nil
		}
	}
}

func (r *restore) addGatewayRecords(gateway Store, page protocol.GatewayRecords) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.header.ClusterVersion = max(r.header.ClusterVersion, page.ClusterVersion) // the backup may predate an upgrade
	if !page.Tenancy.IsEmpty() {                                                // an import at an earlier version drops them, and a restarted gateway knows no version
		r.header.ClusterVersion = max(r.header.ClusterVersion, cluster.Version4)
	}
	r.tenancy = r.getTenancy().MergeRecords(page.Tenancy)
	if start := time.Unix(page.NameLogStartUnix, 0); start.After(r.nameReplay.logStart) {
		r.nameReplay.logStart = start
	}
	if page.LogProblem != "" {
		r.logProblems[gateway.getID().String()] = page.LogProblem
	}
	r.nameReplay.queuedDiscards = append(r.nameReplay.queuedDiscards, page.QueuedDiscards...)
	r.removals, r.registrations = append(r.removals, page.Removals...), append(r.registrations, page.Registrations...)
	for _, key := range page.Keys {
		if !slices.Contains(r.header.Keys, key) {
			r.header.Keys = append(r.header.Keys, key)
		}
	}
	for _, needle := range page.Deleted {
		if r.loggedDeletes[needle.Volume] == nil {
			r.loggedDeletes[needle.Volume] = roaring.New()
		}
		r.loggedDeletes[needle.Volume].Add(uint32(needle.Sequence))
	}
}

// importDisklessGateways adds the records that a backup lacks for its own site, because only the other site keeps them.
func (r *restore) importDisklessGateways(ctx context.Context) error {
	var syncRecords metadata.SyncRecords
	for _, gateway := range r.header.Gateways {
		if r.header.ClusterVersion >= cluster.Version3 && !containsNode(r.header.Stores, gateway.getID()) {
			syncRecords.KnownDisks = append(syncRecords.KnownDisks, r.newGatewayDisk(gateway.getID()))
		}
	}
	return r.importer.pushSyncRecords(ctx, syncRecords)
}

func (r *restore) newGatewayDisk(gateway metadata.SkippedStore) metadata.KnownDisk {
	generation := uint32(r.header.StartedAt.Unix()) // differs from that of each destroyed record in the backup
	return metadata.NewGatewayDisk(gateway.Site, gateway.Name, generation)
}

// getTenancy needs mutex while gateways are being read.
func (r *restore) getTenancy() *metadata.TenancySet {
	if r.tenancy == nil {
		r.tenancy = metadata.NewTenancySet()
	}
	return r.tenancy
}

// importTenancy precedes the first lease, so that no gateway accepts a key that another knows to be revoked.
func (r *restore) importTenancy(ctx context.Context) error {
	records := metadata.NewTenancySet().SelectNewRecords(r.getTenancy().ListRecords())
	for batch := range slices.Chunk(records.Credentials, recordsPerPush) {
		if err := r.importer.pushSyncRecords(ctx, metadata.SyncRecords{Tenancy: metadata.TenancyRecords{Credentials: batch}}); err != nil {
			return err
		}
	}
	return r.importer.pushSyncRecords(ctx, metadata.SyncRecords{Tenancy: metadata.TenancyRecords{Tenants: records.Tenants}})
}

func (r *restore) importLoggedDeletes(ctx context.Context) error {
	for ids := range slices.Chunk(slices.Sorted(maps.Keys(r.loggedDeletes)), recordsPerPush) {
		var syncRecords metadata.SyncRecords
		for _, id := range ids {
			syncRecords.Tombstones = append(syncRecords.Tombstones, metadata.TombstoneSet{Volume: id, Bitmap: metadata.EncodeBitmap(r.loggedDeletes[id])})
		}
		if err := r.importer.pushSyncRecords(ctx, syncRecords); err != nil {
			return err
		}
	}
	return nil
}
