package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// fakeDirectory is a directory of one member that grants leases and records reports.
type fakeDirectory struct {
	mutex       sync.Mutex
	isDown      bool
	incarnation cluster.Incarnation
	version     uint64
	log         map[cluster.VolumeID][]versionedSet
	// sessions has the version that each subscribed volume has reached.
	sessions map[uint64]map[cluster.VolumeID]uint64
	// sentCount counts the tombstones in all responses.
	sentCount      int
	reports        []protocol.ReportShardsRequest
	rejectReports  int
	attemptOutcome protocol.AttemptOutcome
	isTailUnneeded bool
}

type versionedSet struct {
	version    uint64
	tombstones *roaring.Bitmap
}

func newFakeDirectory() *fakeDirectory {
	return &fakeDirectory{incarnation: 1, version: 1, log: map[cluster.VolumeID][]versionedSet{}, sessions: map[uint64]map[cluster.VolumeID]uint64{}}
}

func (f *fakeDirectory) registerHandlers(server *rpc.Server) {
	rpc.Handle(server, protocol.RenewLease, f.renewLease)
	rpc.Handle(server, protocol.AwaitTombstones, f.awaitTombstones)
	rpc.Handle(server, protocol.DiscardAttempts, f.discardAttempts)
	rpc.Handle(server, protocol.CheckTornTail, f.checkTornTail)
	rpc.Handle(server, protocol.ReportShards, f.reportShards)
	rpc.Handle(server, protocol.DeleteNeedles, func(_ context.Context, request protocol.DeleteNeedlesRequest) (protocol.DeleteNeedlesResponse, error) {
		for _, key := range request.Needles {
			f.deleteNeedles(key.Volume, uint32(key.Sequence))
		}
		return protocol.DeleteNeedlesResponse{}, nil
	})
}

func (f *fakeDirectory) runLocked(access func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	access()
}

func (f *fakeDirectory) setDown(isDown bool) { f.runLocked(func() { f.isDown = isDown }) }

func (f *fakeDirectory) deleteNeedles(id cluster.VolumeID, sequences ...uint32) {
	f.runLocked(func() {
		f.version++
		f.log[id] = append(f.log[id], versionedSet{f.version, roaring.BitmapOf(sequences...)})
	})
}

// getTombstones expects the mutex to be held.
func (f *fakeDirectory) getTombstones(id cluster.VolumeID, afterVersion uint64) *roaring.Bitmap {
	union := roaring.New()
	for _, set := range f.log[id] {
		if set.version > afterVersion {
			union.Or(set.tombstones)
		}
	}
	return union
}

func (f *fakeDirectory) listChangedLocked(session uint64) (changed []cluster.VolumeID) {
	for id, version := range f.sessions[session] {
		if sets := f.log[id]; len(sets) > 0 && sets[len(sets)-1].version > version {
			changed = append(changed, id)
		}
	}
	return changed
}

func (f *fakeDirectory) renewLease(_ context.Context, request protocol.RenewLeaseRequest) (protocol.RenewLeaseResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isDown {
		return protocol.RenewLeaseResponse{}, errcode.Errorf(errcode.Unavailable, "no quorum")
	}
	if request.Step == 0 {
		f.sessions[request.Session] = map[cluster.VolumeID]uint64{}
	}
	session := f.sessions[request.Session]
	for _, id := range request.Unsubscribe {
		delete(session, id)
	}
	for _, subscription := range request.Subscribe {
		session[subscription.Volume] = 0
		if subscription.Cursor.Incarnation == f.incarnation {
			session[subscription.Volume] = subscription.Cursor.Version
		}
	}
	response := protocol.RenewLeaseResponse{Granted: true, Cursor: metadata.Cursor{Incarnation: f.incarnation, Version: f.version}}
	for _, id := range f.listChangedLocked(request.Session) {
		tombstones := f.getTombstones(id, session[id])
		session[id], f.sentCount = f.version, f.sentCount+int(tombstones.GetCardinality())
		response.Updates = append(response.Updates, protocol.TombstoneUpdate{Volume: id, Cursor: response.Cursor, Bitmap: metadata.EncodeBitmap(tombstones)})
	}
	return response, nil
}

func (f *fakeDirectory) awaitTombstones(ctx context.Context, request protocol.AwaitTombstonesRequest) (response protocol.AwaitTombstonesResponse, _ error) {
	for ctx.Err() == nil && !response.Changed {
		wakeup.Sleep(ctx, 20*time.Millisecond)
		f.runLocked(func() { response.Changed = f.isDown || len(f.listChangedLocked(request.Session)) > 0 })
	}
	return response, nil
}

func (f *fakeDirectory) reportShards(_ context.Context, request protocol.ReportShardsRequest) (protocol.Empty, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.rejectReports > 0 {
		f.rejectReports--
		return protocol.Empty{}, errcode.Errorf(errcode.Overloaded, "report rejected")
	}
	f.reports = append(f.reports, request)
	return protocol.Empty{}, nil
}

func (f *fakeDirectory) listReports() (reports []protocol.ReportShardsRequest) {
	f.runLocked(func() { reports = slices.Clone(f.reports) })
	return reports
}

// findLastReport returns nil if the shard was never reported.
func (f *fakeDirectory) findLastReport(id cluster.ShardID) (last *metadata.ShardReport) {
	for _, request := range f.listReports() {
		for _, report := range request.Shards {
			if report.Info.Shard == id {
				last = &report
			}
		}
	}
	return last
}
