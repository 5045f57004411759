package store

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/wakeup"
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
	sentCount     int
	reports       []rpc.ReportCopiesRequest
	rejectReports int
}

type versionedSet struct {
	version    uint64
	tombstones *roaring.Bitmap
}

func newFakeDirectory() *fakeDirectory {
	return &fakeDirectory{incarnation: 1, version: 1, log: map[cluster.VolumeID][]versionedSet{}, sessions: map[uint64]map[cluster.VolumeID]uint64{}}
}

func (f *fakeDirectory) registerHandlers(server *rpc.Server) {
	rpc.Handle(server, rpc.RenewLease, f.renewLease)
	rpc.Handle(server, rpc.AwaitTombstones, f.awaitTombstones)
	rpc.Handle(server, rpc.ReportCopies, f.reportCopies)
	rpc.Handle(server, rpc.DeleteNeedles, func(_ context.Context, request rpc.DeleteNeedlesRequest) (rpc.DeleteNeedlesResponse, error) {
		for _, key := range request.Needles {
			f.deleteNeedles(key.Volume, uint32(key.Sequence))
		}
		return rpc.DeleteNeedlesResponse{}, nil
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

func (f *fakeDirectory) renewLease(_ context.Context, request rpc.RenewLeaseRequest) (rpc.RenewLeaseResponse, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.isDown {
		return rpc.RenewLeaseResponse{}, rpc.Errorf(rpc.CodeUnavailable, "no quorum")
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
	response := rpc.RenewLeaseResponse{Granted: true, Cursor: rpc.Cursor{Incarnation: f.incarnation, Version: f.version}}
	for _, id := range f.listChangedLocked(request.Session) {
		tombstones := f.getTombstones(id, session[id])
		session[id], f.sentCount = f.version, f.sentCount+int(tombstones.GetCardinality())
		response.Updates = append(response.Updates, rpc.TombstoneUpdate{Volume: id, Cursor: response.Cursor, Bitmap: rpc.EncodeBitmap(tombstones)})
	}
	return response, nil
}

func (f *fakeDirectory) awaitTombstones(ctx context.Context, request rpc.AwaitTombstonesRequest) (response rpc.AwaitTombstonesResponse, _ error) {
	for ctx.Err() == nil && !response.Changed {
		wakeup.Sleep(ctx, 20*time.Millisecond)
		f.runLocked(func() { response.Changed = f.isDown || len(f.listChangedLocked(request.Session)) > 0 })
	}
	return response, nil
}

func (f *fakeDirectory) reportCopies(_ context.Context, request rpc.ReportCopiesRequest) (rpc.Empty, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.rejectReports > 0 {
		f.rejectReports--
		return rpc.Empty{}, rpc.Errorf(rpc.CodeOverloaded, "report rejected")
	}
	f.reports = append(f.reports, request)
	return rpc.Empty{}, nil
}

func (f *fakeDirectory) listReports() (reports []rpc.ReportCopiesRequest) {
	f.runLocked(func() { reports = slices.Clone(f.reports) })
	return reports
}

// findLastReport returns nil if the copy was never reported.
func (f *fakeDirectory) findLastReport(id cluster.CopyID) (last *rpc.CopyReport) {
	for _, request := range f.listReports() {
		for _, report := range request.Copies {
			if report.Info.Copy == id {
				last = &report
			}
		}
	}
	return last
}
