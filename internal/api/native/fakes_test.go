package native

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/gateway/writer"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// gate blocks its callers while it is closed, like a paused process. The zero value is open.
type gate struct {
	mutex  sync.Mutex
	opened chan struct{}
}

func (g *gate) setClosed(isClosed bool) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if isClosed && g.opened == nil {
		g.opened = make(chan struct{})
	} else if !isClosed && g.opened != nil {
		close(g.opened)
		g.opened = nil
	}
}

func (g *gate) waitUntilOpen(ctx context.Context) error {
	g.mutex.Lock()
	opened := g.opened
	g.mutex.Unlock()
	if opened == nil {
		return nil
	}
	select {
	case <-opened:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// needleSet is a set that is safe for concurrent use.
type needleSet struct{ sync.Map }

func (s *needleSet) addNeedle(key cluster.NeedleKey) { s.Store(key, true) }

func (s *needleSet) hasNeedle(key cluster.NeedleKey) bool {
	_, isPresent := s.Load(key)
	return isPresent
}

// countedOwner counts the references that a fake store has lent.
type countedOwner struct{ atomic.Int64 }

func (o *countedOwner) Retain()  { o.Add(1) }
func (o *countedOwner) Release() { o.Add(-1) }

// fakeStore holds records in memory, and serves them as a holder, a decoder and a local store.
type fakeStore struct {
	protocol.LocalStore // OpenAppend is never called
	node                cluster.Node
	stop                func()
	pause               gate
	pingCount           atomic.Int64

	records            sync.Map // of cluster.NeedleKey to []byte
	tombstones, badSet needleSet
	// ConfirmParts answers with shardID for every part outside unconfirmed.
	shardID       atomic.Uint64
	unconfirmed   needleSet
	registerFault atomic.Pointer[registerFault]
	registers     atomic.Pointer[register.Table]
	// isCold makes TryReadNeedle miss. failure, if set, is the answer to every read.
	isCold, isHot atomic.Bool
	failure       atomic.Pointer[errcode.Error]
	// delay is the time.Duration that ReadNeedle takes.
	delay atomic.Int64
	// queueDelay is the time.Duration that ReadNeedle compares with MaxWait.
	queueDelay atomic.Int64

	callCount, diskReadCount, decodeCount atomic.Int64
	lentReferences                        countedOwner
}

func (s *fakeStore) ReadNeedle(ctx context.Context, request protocol.ReadRequest) (buffer.Ref, error) {
	s.callCount.Add(1)
	if request.MaxWait > 0 && time.Duration(s.queueDelay.Load()) > request.MaxWait {
		return buffer.Ref{}, errcode.BusyError(s.queueDelay.Load())
	}
	time.Sleep(time.Duration(s.delay.Load()))
	if err := s.pause.waitUntilOpen(ctx); err != nil {
		return buffer.Ref{}, err
	}
	return s.readRecord(request, false)
}

func (s *fakeStore) TryReadNeedle(request protocol.ReadRequest) (buffer.Ref, error) {
	return s.readRecord(request, s.isCold.Load())
}

func (s *fakeStore) readRecord(request protocol.ReadRequest, wouldBlock bool) (buffer.Ref, error) {
	record, isHeld := s.records.Load(request.Needle)
	switch failure := s.failure.Load(); {
	case failure != nil:
		return buffer.Ref{}, failure
	case !isHeld:
		return buffer.Ref{}, errcode.ErrNotHeld
	case s.tombstones.hasNeedle(request.Needle):
		return buffer.Ref{}, errcode.ErrDeleted
	case request.Length == 0:
		return buffer.Ref{}, nil
	case wouldBlock:
		return buffer.Ref{}, errcode.ErrWouldBlock
	}
	s.diskReadCount.Add(1)
	return buffer.Ref{Bytes: record.([]byte)[request.Offset:][:request.Length], Owner: &s.lentReferences}.Retain(), nil
}

func (s *fakeStore) ReportBadNeedle(key cluster.NeedleKey) { s.badSet.addNeedle(key) }

// flipByte damages the store's copy at an offset in the record.
func (s *fakeStore) flipByte(key cluster.NeedleKey, offset int) {
	record, _ := s.records.Load(key)
	damaged := bytes.Clone(record.([]byte))
	damaged[offset] ^= 1
	s.records.Store(key, damaged)
}

// registerHandlers serves DecodeNeedle from decodable, which stands for the other fragments.
func (s *fakeStore) registerHandlers(server *rpc.Server, decodable *fakeStore) {
	rpc.Handle(server, protocol.CheckLease, func(context.Context, cluster.NeedleKey) (protocol.Empty, error) { return protocol.Empty{}, nil })
	rpc.Handle(server, protocol.Ping, func(ctx context.Context, _ protocol.Empty) (protocol.Empty, error) {
		s.pingCount.Add(1)
		return protocol.Empty{}, s.pause.waitUntilOpen(ctx)
	})
	rpc.HandleRead(server, protocol.ReadNeedle, func(ctx context.Context, request protocol.ReadRequest) (buffer.Ref, bool, error) {
		record, err := s.ReadNeedle(ctx, request)
		return record, s.isHot.Load(), err
	})
	rpc.HandleRead(server, protocol.DecodeNeedle, func(ctx context.Context, request protocol.DecodeRequest) (buffer.Ref, bool, error) {
		s.decodeCount.Add(1)
		record, err := decodable.ReadNeedle(ctx, request.Read)
		return record, s.isHot.Load(), err
	})
	rpc.Handle(server, protocol.AccessRegister, s.serveRegister)
	rpc.Handle(server, protocol.AccessRegisters, func(ctx context.Context, requests []protocol.RegisterRequest) (replies []protocol.RegisterReply[protocol.RegisterState], _ error) {
		for _, request := range requests {
			replies = append(replies, protocol.NewRegisterReply(s.serveRegister(ctx, request)))
		}
		return replies, nil
	})
	rpc.Handle(server, protocol.LocateRegister, func(ctx context.Context, key protocol.RegisterKey) (protocol.RegisterHolders, error) {
		return s.registers.Load().LocateHolders(ctx, key)
	})
	rpc.Handle(server, protocol.ConfirmParts, func(_ context.Context, request protocol.PartList) (protocol.ConfirmPartsResponse, error) {
		response := protocol.ConfirmPartsResponse{Shards: make([]cluster.ShardID, len(request.Parts))}
		for index, part := range request.Parts {
			if !s.unconfirmed.hasNeedle(part) {
				response.Shards[index] = cluster.ShardID(s.shardID.Load())
			}
		}
		return response, nil
	})
	rpc.Handle(server, protocol.ReportBadNeedle, func(_ context.Context, key cluster.NeedleKey) (protocol.Empty, error) {
		s.ReportBadNeedle(key)
		return protocol.Empty{}, nil
	})
}

// fakeDirectory is one site's directory, with one volume.
type fakeDirectory struct {
	// freeBytes, unless nil, is what is left of the default tenant's quota.
	freeBytes atomic.Pointer[int64]
	// tenancy, unless nil, is served under cluster version 5.
	tenancy atomic.Pointer[metadata.TenancySet]

	// unacknowledged is guarded by mutex.
	unacknowledged []metadata.UnacknowledgedNeedle

	stop  func()
	nodes []metadata.NodeRecord
	// gateway is what the other site samples. A sample waits for link, which that gateway shares.
	gateway    cluster.Node
	link       *gate
	tombstones needleSet

	mutex sync.Mutex
	keys  []cluster.Key
	// followed is what FollowRoutes sends, once. current is what LookupNeedle answers.
	followed, current cluster.Route
	deleteBatches     [][]cluster.NeedleKey
	deleteRequests    []metadata.DeleteRequest
	deleteFailure     error
	copyLinks         []metadata.CopyLink
	hasMorePages      bool
	lookupCount       int
}

func (d *fakeDirectory) withLock(run func()) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	run()
}

func (d *fakeDirectory) listCopyLinks(object cluster.NeedleKey) (links []metadata.CopyLink) {
	d.withLock(func() { links = slices.Clone(d.copyLinks) })
	return slices.DeleteFunc(links, func(link metadata.CopyLink) bool { return link.Object != object })
}

func (d *fakeDirectory) registerHandlers(server *rpc.Server, deleteEverywhere func(cluster.NeedleKey)) {
	rpc.Handle(server, protocol.FollowRoutes, func(ctx context.Context, request protocol.FollowRoutesRequest) (page protocol.FollowRoutesResponse, err error) {
		if request.Cursor.Version > 0 {
			<-ctx.Done()
			return page, ctx.Err()
		}
		d.withLock(func() {
			page = protocol.FollowRoutesResponse{Cursor: metadata.Cursor{Version: 1}, More: d.hasMorePages, Keys: d.keys, Nodes: d.nodes, Routes: []cluster.Route{d.followed}}
		})
		return page, nil
	})
	rpc.Handle(server, protocol.LookupNeedle, func(_ context.Context, key cluster.NeedleKey) (response protocol.LookupNeedleResponse, _ error) {
		d.withLock(func() {
			d.lookupCount++
			response = protocol.LookupNeedleResponse{Deleted: d.tombstones.hasNeedle(key), Route: d.current, Nodes: d.nodes}
		})
		return response, nil
	})
	rpc.Handle(server, protocol.LocateDeleted, func(_ context.Context, request protocol.VolumeNeedles) (response protocol.LocateDeletedResponse, _ error) {
		key := cluster.NeedleKey{Volume: request.Volume, Sequence: cluster.Sequence(request.Needles.ToBitmap().Minimum())}
		if response.CopyLinks = d.listCopyLinks(key); d.tombstones.hasNeedle(key) {
			response.Deleted = request.Needles
		}
		return response, nil
	})
	rpc.Handle(server, protocol.SyncTenancy, func(_ context.Context, digests metadata.TenancyDigests) (protocol.SyncTenancyResponse, error) {
		response := protocol.SyncTenancyResponse{Digests: digests}
		if set := d.tenancy.Load(); set != nil {
			response.Records, response.Digests, response.ClusterVersion = set.ListDifferingRecords(digests), set.Digests, cluster.Version5
		}
		if freeBytes := d.freeBytes.Load(); freeBytes != nil {
			response.FreeBytes = map[cluster.TenantID]int64{cluster.DefaultTenant: *freeBytes}
		}
		return response, nil
	})
	rpc.Handle(server, protocol.GetKeys, func(context.Context, protocol.Empty) (response protocol.GetKeysResponse, _ error) {
		d.withLock(func() { response.Keys = d.keys })
		return response, nil
	})
	rpc.Handle(server, protocol.SampleNodes, func(ctx context.Context, _ protocol.SampleNodesRequest) (protocol.SampleNodesResponse, error) {
		return protocol.SampleNodesResponse{Nodes: []cluster.Node{d.gateway}}, d.link.waitUntilOpen(ctx)
	})
	rpc.Handle(server, protocol.ReportOutcomes, func(_ context.Context, report protocol.OutcomeReport) (protocol.Empty, error) {
		d.withLock(func() { d.unacknowledged = append(d.unacknowledged, report.Needles...) })
		return protocol.Empty{}, nil
	})
	rpc.Handle(server, protocol.DeleteNeedles, func(_ context.Context, request protocol.DeleteNeedlesRequest) (_ protocol.DeleteNeedlesResponse, err error) {
		d.withLock(func() {
			if err = d.deleteFailure; err == nil {
				d.copyLinks = append(d.copyLinks, request.CopyLinks...)
				d.deleteRequests = append(d.deleteRequests, request.Requests...)
				d.deleteBatches = append(d.deleteBatches, request.Needles)
				for _, key := range request.Needles {
					deleteEverywhere(key)
				}
			}
		})
		return protocol.DeleteNeedlesResponse{}, err
	})
}

// fakeWriter appends to one volume whose replicas are stores.
type fakeWriter struct {
	key    cluster.Key
	volume cluster.VolumeID
	stores []*fakeStore
	// confirmers stand for the write replicas in receipts.
	confirmers [2][]cluster.Endpoint
	// beforeManifest, if set, runs before a manifest is stored.
	beforeManifest atomic.Pointer[func()]
	pause          gate
	// failingAppend is the number, from 1, of the append that fails.
	appendCount, failingAppend atomic.Int64
	// clipQueueDelay is a time.Duration.
	clipQueueDelay atomic.Int64
}

func (*fakeWriter) CountFailedVolumes() uint64 { return 0 }
func (*fakeWriter) UsesOwnStore() bool         { return true }

func (w *fakeWriter) GetQueueDelay(contentLength int) time.Duration {
	if contentLength > writer.MaxImageBytes {
		return time.Duration(w.clipQueueDelay.Load())
	}
	return 0
}

func (*fakeWriter) Run(context.Context) {}

func (w *fakeWriter) Append(ctx context.Context, builder *needle.RecordBuilder) (writer.Receipt, error) {
	count := w.appendCount.Add(1)
	key := cluster.NeedleKey{Volume: w.volume, Sequence: cluster.Sequence(count - 1)}
	writer.ReportAttempt(ctx, key)
	if err := w.pause.waitUntilOpen(ctx); err != nil {
		return writer.Receipt{}, err
	}
	if count == w.failingAppend.Load() {
		return writer.Receipt{}, errcode.Errorf(errcode.NoSpace, "injected failure")
	}
	if hook := w.beforeManifest.Load(); hook != nil && builder.Header.Kind == needle.KindManifest {
		(*hook)()
	}
	bound := builder.Bind(key, 0)
	defer bound.Release()
	if _, err := needle.VerifyRecord(bound.Bytes, key, 0); err != nil {
		return writer.Receipt{}, err
	}
	record := bytes.Clone(bound.Bytes)
	for _, store := range w.stores {
		store.records.Store(key, record)
	}
	return writer.Receipt{Needle: key, Signer: objectid.NewSigner(w.key), Stores: w.confirmers}, nil
}
