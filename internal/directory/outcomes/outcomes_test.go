package outcomes

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/directory/state/statetest"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

const writerProcess, checksum = 7, 42

var keyedOrigin = metadata.UploadOrigin{Key: [16]byte{1}, LifetimeSeconds: 60, StoredUnix: 1}

// fixture is site A's leader with one volume, which only a store of site B holds. All needles have one checksum.
type fixture struct {
	t           *testing.T
	recorder    *Recorder
	local, peer *statetest.Machine
	gateway     cluster.Node
	// volumeMutex guards volume against the servers' reads.
	volumeMutex sync.Mutex
	volume      cluster.VolumeID
	// isErased makes the store omit every header.
	isErased atomic.Bool
	// isRegisterLost makes the gateway find no winner.
	isRegisterLost atomic.Bool
	kind           atomic.Uint32
	readHeaders    atomic.Pointer[func(context.Context, protocol.ReadHeadersRequest) (protocol.ReadHeadersResponse, error)]
}

func (f *fixture) GetMeta() state.Meta { return f.local.MustGetMeta() }

func (f *fixture) AwaitImportedBarrier(context.Context) (state.Meta, error) { return f.GetMeta(), nil }

func (f *fixture) View(read func(state.View) error) error { return read(f.local.View) }

func (f *fixture) ReadTopology(read func(*replicated.Topology)) {
	read(&replicated.Topology{Nodes: map[string]state.Node{f.gateway.Name: {NodeRecord: metadata.NodeRecord{Node: f.gateway}}}})
}

func (f *fixture) Propose(_ context.Context, command state.Command) (state.Result, error) {
	return f.local.MustApply(command), nil
}

func newFixture(t *testing.T) *fixture {
	f, network := &fixture{t: t}, rpctest.NewMemoryCluster(t)
	f.local, f.peer = statetest.NewPair(t)
	f.readHeaders.Store(new(f.readOneHeader))
	f.volume = f.local.MustApply(state.CreateVolume{Volume: cluster.Volume{WriterNode: "a-1", WriterProcess: writerProcess}}).Volume
	store, _ := network.StartServer(cluster.SiteB, cluster.NodeRole, func(*rpc.Server) {})
	member, _ := network.StartServer(cluster.SiteB, cluster.DirectoryRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.DescribeVolume, func(context.Context, protocol.DescribeVolumeRequest) (protocol.DescribeVolumeResponse, error) {
			return protocol.DescribeVolumeResponse{Sources: []protocol.JobSource{{Endpoint: store}}}, nil
		})
	})
	gateway, _ := network.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.Handle(server, protocol.ReadHeaders, func(ctx context.Context, request protocol.ReadHeadersRequest) (protocol.ReadHeadersResponse, error) {
			return (*f.readHeaders.Load())(ctx, request)
		})
		rpc.Handle(server, protocol.FindWinners, func(context.Context, []metadata.UnacknowledgedNeedle) ([]metadata.Duplicate, error) {
			if f.isRegisterLost.Load() {
				return []metadata.Duplicate{{Needle: f.getKey(0)}}, nil
			}
			return []metadata.Duplicate{{Needle: f.getKey(0), Winner: f.getKey(1)}}, nil
		})
	})
	f.gateway = cluster.Node{Name: "a-1", Process: writerProcess, URL: "http://a-1", Endpoint: gateway, Disks: []cluster.DiskID{1}}
	client := network.NewClient(cluster.SiteA, cluster.DirectoryRole)
	f.recorder = NewRecorder(Options{
		State: f, Client: client, Peer: rpc.NewDirectoryClient(client, cluster.SiteB, []string{member.Address}),
		HasWriterExited: func(cluster.Volume) bool { return false },
		DiscardNeedles: func(_ context.Context, needles []cluster.NeedleKey) error {
			return f.local.Apply(state.NewDeleteNeedles(needles)).Rejection
		},
	})
	return f
}

func (f *fixture) setVolume(id cluster.VolumeID) {
	f.volumeMutex.Lock()
	defer f.volumeMutex.Unlock()
	f.volume = id
}

func (f *fixture) getKey(sequence cluster.Sequence) cluster.NeedleKey {
	f.volumeMutex.Lock()
	defer f.volumeMutex.Unlock()
	return cluster.NeedleKey{Volume: f.volume, Sequence: sequence}
}

func (f *fixture) getHeader(sequence cluster.Sequence) needle.Header {
	return needle.Header{Key: f.getKey(sequence), Kind: needle.Kind(f.kind.Load()), MediaCode: 1, ObjectChecksum: checksum}
}

func (f *fixture) readOneHeader(_ context.Context, request protocol.ReadHeadersRequest) (protocol.ReadHeadersResponse, error) {
	next := request.Start + 1
	if f.isErased.Load() {
		return protocol.ReadHeadersResponse{Next: next, More: next < request.Volume.FinalLength}, nil
	}
	return protocol.ReadHeadersResponse{
		Headers: []needle.Header{f.getHeader(request.Start)}, Attributes: []needle.Attributes{nil}, Next: next, More: next < request.Volume.FinalLength,
	}, nil
}

func (f *fixture) sendReport(count cluster.Sequence, origin metadata.UploadOrigin, failed ...cluster.Sequence) {
	report := protocol.OutcomeReport{Writer: writerProcess, Counts: []metadata.SettledCount{{Volume: f.volume, NeedleCount: count}}}
	for _, sequence := range failed {
		report.Needles = append(report.Needles, metadata.UnacknowledgedNeedle{ID: objectid.FromHeader(f.getHeader(sequence)).FormatUnsigned(), Origin: origin})
	}
	_, err := f.recorder.CommitReport(f.t.Context(), report)
	require.NoError(f.t, err)
}

func (f *fixture) listRecordedSequences() (sequences []cluster.Sequence) {
	links, err := f.recorder.ListGroupLinks(f.t.Context(), []cluster.NeedleKey{metadata.NewGroupKey(metadata.ContentGroupVolume, checksum)})
	require.NoError(f.t, err)
	for _, link := range links {
		id, err := objectid.Parse(link.CopyID)
		require.NoError(f.t, err)
		sequences = append(sequences, id.Needle.Sequence)
	}
	return sequences
}

func (f *fixture) listUnsettled() protocol.UnsettledWriters {
	unsettled, err := f.recorder.ListUnsettledWriters(f.t.Context(), protocol.VolumeIDList{Volumes: []cluster.VolumeID{f.volume}})
	require.NoError(f.t, err)
	return unsettled
}

func (f *fixture) sealVolume(length cluster.Sequence, unanswered metadata.WriteReplicaSet) {
	f.local.MustApply(state.SealVolume{Volume: f.volume, FinalLength: &length, Unanswered: unanswered})
}

func TestReportRecordsFailedNeedlesAndSettlesASealedVolume(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.local.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{f.getKey(1)}))
		f.sendReport(3, keyedOrigin, 1, 2)
		require.Equal(t, []cluster.Sequence{1, 2}, f.listRecordedSequences())
		undecided, _, err := f.local.ListUndecidedNeedles(cluster.NeedleKey{}, pageSize)
		require.NoError(t, err)
		require.Len(t, undecided, 1, "a discarded needle needs no winner")
		require.Equal(t, protocol.UnsettledWriters{Writers: []cluster.Node{f.gateway}}, f.listUnsettled())
		f.sealVolume(3, 0)
		require.Zero(t, f.listUnsettled())
	})
}

func TestNeedlesBeyondTheLastReportOfADeadWriterAreRecorded(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.sendReport(3, metadata.UploadOrigin{})
		f.gateway.Process++
		require.NotEmpty(t, f.listUnsettled().Blocker)

		f.sealVolume(5, metadata.NewWriteReplicaSet(cluster.SiteA, 0))
		require.NoError(t, f.recorder.settleAbandonedVolumes(t.Context()))
		require.Equal(t, []cluster.Sequence{3, 4}, f.listRecordedSequences())
		require.NotEmpty(t, f.listUnsettled().Blocker, "the silent write replica may be longer")

		f.sealVolume(6, 0)
		require.NoError(t, f.recorder.settleAbandonedVolumes(t.Context()))
		require.Equal(t, []cluster.Sequence{3, 4, 5}, f.listRecordedSequences())
		require.Zero(t, f.listUnsettled())
	})
}

func TestRebuiltDirectoryRecordsTheLastNeedlesOfItsLostGateways(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.sendReport(3, metadata.UploadOrigin{}, 1)
		f.local.SendOutbox(f.peer)
		f.local = statetest.NewMachine(t, cluster.SiteA, 3)
		f.peer.SendScan(f.local, 1<<20)
		f.gateway.Process++
		f.sealVolume(4, 0)
		require.NoError(t, f.recorder.settleAbandonedVolumes(t.Context()))
		require.Equal(t, []cluster.Sequence{1, 3}, f.listRecordedSequences())
	})
}

func TestDuplicateIsDiscardedOnlyOnceItsWinnerIsDeleted(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.sendReport(1, keyedOrigin, 0)
		f.sendReport(3, metadata.UploadOrigin{}, 2) // has the same content, but no key
		listTombstones := func() []uint32 {
			require.NoError(t, f.recorder.findWinners(t.Context()))
			require.NoError(t, f.recorder.discardDuplicates(t.Context()))
			tombstones, err := f.local.GetTombstones(f.volume, 0)
			require.NoError(t, err)
			return tombstones.ToArray()
		}
		require.Empty(t, listTombstones())
		f.local.MustApply(state.NewDeleteNeedles([]cluster.NeedleKey{f.getKey(1)}))
		require.Equal(t, []uint32{0, 1}, listTombstones())
		remaining, _, err := f.local.ListDuplicates(cluster.NeedleKey{}, 1)
		require.NoError(t, err)
		require.Empty(t, remaining)
	})
}

func TestRecordIsForgottenOnceTheSiteHasErasedItsNeedle(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		const live, stored, onAbsentDisk, unconfirmed, recordCount = 0, 1, 2, 3, 2 * sweepPageSize
		f, network := newFixture(t), rpctest.NewMemoryCluster(t)
		store, _ := network.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
			rpc.Handle(server, protocol.FindStoredNeedles, func(_ context.Context, request protocol.FindStoredNeedlesRequest) (response protocol.StoredNeedles, _ error) {
				if !request.Needles.ToBitmap().Contains(unconfirmed) {
					response.Shards, response.Needles = []cluster.ShardID{0}, metadata.NewNeedleSet(roaring.And(request.Needles.ToBitmap(), roaring.BitmapOf(stored)))
				}
				return response, nil
			})
		})
		f.recorder.Client = network.NewClient(cluster.SiteA, cluster.DirectoryRole)
		f.recorder.LocateDeleted = func(_ context.Context, request protocol.VolumeNeedles) (protocol.LocateDeletedResponse, error) {
			return protocol.LocateDeletedResponse{
				Shards: []protocol.JobSource{{Endpoint: store}}, HasOtherFiles: request.Needles.ToBitmap().Contains(onAbsentDisk),
				Garbage: metadata.NewNeedleSet(roaring.AndNot(request.Needles.ToBitmap(), roaring.BitmapOf(live))),
			}, nil
		}
		for sequence := range cluster.Sequence(recordCount) {
			f.sendReport(sequence+1, metadata.UploadOrigin{}, sequence)
		}
		sweepRecords := func() {
			f.recorder.sweptAt = time.Time{}
			for range recordCount / sweepPageSize {
				require.NoError(t, f.recorder.forgetErasedObjects(t.Context()))
			}
		}
		sweepRecords()
		require.Len(t, f.listRecordedSequences(), recordCount, "a register may still name them")
		f.local.Now = time.Now().Add(-recordRetention - time.Minute)
		f.sealVolume(recordCount, 0)
		sweepRecords()
		require.Equal(t, []cluster.Sequence{live, stored, onAbsentDisk, unconfirmed}, f.listRecordedSequences())
	})
}

func TestUnexaminedVolumeBlocksOnlyLaterUploads(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newFixture(t)
		f.local.Now = time.Now()
		f.sealVolume(3, 0)
		for delay, expectedCount := range map[time.Duration]int{-time.Hour: 1, time.Minute: 1, time.Hour: 0} {
			blocked := blockedVolume{state.UnexaminedVolume{CreatedUnix: f.local.Now.Add(delay).Unix()}, errors.New("disk is absent")}
			repeats, err := f.recorder.listPossibleRepeats([]cluster.VolumeID{f.volume}, []blockedVolume{blocked})
			require.NoError(t, err)
			require.Len(t, repeats.Volumes, expectedCount, "volume created %s after the seal", delay)
		}
	})
}
