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

// maxClockSkew is how far a gateway's clock may be behind that of the backup's machine.
const maxClockSkew = time.Hour

// readGateway adds the keys that the gateway knows, and the deletes and takedowns that it has acknowledged since the backup.
func (r *restore) readGateway(ctx context.Context, gateway Store) error {
	since := protocol.ListDeletesRequest{SinceUnixMilli: r.header.StartedAt.Add(-maxClockSkew).UnixMilli(), BeforeUnixMilli: math.MaxInt64}
	if err := r.readGatewayLog(ctx, gateway, protocol.ListGatewayRecordsRequest{ListDeletesRequest: since}); err != nil {
		return err
	}
	return r.readGatewayLog(ctx, gateway, protocol.ListGatewayRecordsRequest{ListDeletesRequest: since, IsTakedownLog: true})
}

func (r *restore) readGatewayLog(ctx context.Context, gateway Store, request protocol.ListGatewayRecordsRequest) error {
	for {
		callCtx, cancel := context.WithTimeout(ctx, callTimeout)
		page, err := rpc.Call(callCtx, r.Lost.Client, gateway.Endpoint, protocol.ListGatewayRecords, request)
		if cancel(); err != nil {
			return err
		}
		r.addGatewayRecords(gateway, page)
		if request.Cursor = page.Next; page.Next == "" {
			return nil
		}
	}
}

func (r *restore) addGatewayRecords(gateway Store, page protocol.GatewayRecords) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if page.LogProblem != "" {
		r.logProblems[gateway.getID().String()] = page.LogProblem
	}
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
			syncRecords.KnownDisks = append(syncRecords.KnownDisks, metadata.NewGatewayDisk(gateway.Endpoint.Site, gateway.Name))
		}
	}
	return r.importer.pushSyncRecords(ctx, syncRecords)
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
