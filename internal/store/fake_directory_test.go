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
	mutex      sync.Mutex
	isDown     bool
	tombstones map[cluster.VolumeID]*roaring.Bitmap
	// sessions has, for each subscribed volume, the number of tombstones sent.
	sessions      map[uint64]map[cluster.VolumeID]uint64
	reports       []rpc.ReportCopiesRequest
	rejectReports int
}

func newFakeDirectory() *fakeDirectory {
	return &fakeDirectory{tombstones: map[cluster.VolumeID]*roaring.Bitmap{}, sessions: map[uint64]map[cluster.VolumeID]uint64{}}
}

func (f *fakeDirectory) registerHandlers(server *rpc.Server) {
	rpc.Handle(server, rpc.RenewLease, f.renewLease)
	rpc.Handle(server, rpc.AwaitTombstones, f.awaitTombstones)
	rpc.Handle(server, rpc.ReportCopies, f.reportCopies)
}

func (f *fakeDirectory) runLocked(access func()) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	access()
}

func (f *fakeDirectory) setDown(isDown bool) { f.runLocked(func() { f.isDown = isDown }) }

func (f *fakeDirectory) deleteNeedles(id cluster.VolumeID, sequences ...uint32) {
	f.runLocked(func() {
		if f.tombstones[id] == nil {
			f.tombstones[id] = roaring.New()
		}
		f.tombstones[id].AddMany(sequences)
	})
}

func (f *fakeDirectory) listChangedLocked(session uint64) (changed []cluster.VolumeID) {
	for id, sentCount := range f.sessions[session] {
		if bitmap := f.tombstones[id]; bitmap != nil && bitmap.GetCardinality() > sentCount {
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
		session[subscription.Volume] = subscription.Cursor.Version
	}
	response := rpc.RenewLeaseResponse{Granted: true}
	for _, id := range f.listChangedLocked(request.Session) {
		session[id] = f.tombstones[id].GetCardinality()
		encoded, _ := f.tombstones[id].ToBytes()
		response.Updates = append(response.Updates, rpc.TombstoneUpdate{Volume: id, Cursor: rpc.Cursor{Version: session[id]}, Bitmap: encoded})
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
