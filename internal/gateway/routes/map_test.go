package routes

import (
	"context"
	"encoding/hex"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

const filePath = "/data/routes"

var testKey = cluster.Key{Secret: [32]byte{1}}

// newOptions returns options with an empty disk, and a directory whose handlers register adds.
func newOptions(t testing.TB, register func(*rpc.Server)) Options {
	network := rpctest.NewMemoryCluster(t)
	endpoint, _ := network.StartServer(cluster.SiteA, cluster.DirectoryRole, register)
	directory := rpc.NewDirectoryClient(network.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{endpoint.Address})
	return Options{FS: vfs.NewMemory(), DataDirectory: "/data", Directory: directory, PeerDirectory: directory, Logger: slog.New(slog.DiscardHandler)}
}

func registerNothing(*rpc.Server) {}

func (m *Map) receivePage(page protocol.FollowRoutesResponse) {
	m.applyPage(page)
	m.savePage(page)
}

func newRoutePage(version uint64, volume cluster.VolumeID, disks ...cluster.DiskID) protocol.FollowRoutesResponse {
	return protocol.FollowRoutesResponse{Cursor: metadata.Cursor{Version: version}, Keys: []cluster.Key{testKey}, Routes: []cluster.Route{{Volume: volume, Disks: disks}}}
}

func TestMapMatchesAModelAcrossRestarts(t *testing.T) {
	options := newOptions(t, registerNothing)
	rapid.Check(t, func(t *rapid.T) {
		options.FS = vfs.NewMemory()
		m, model := Open(options), map[cluster.VolumeID]cluster.Route{}
		for version := range rapid.Uint64Range(1, 40).Draw(t, "changes") {
			route := cluster.Route{Volume: rapid.SampledFrom([]cluster.VolumeID{0, 1, 1023, 1024, 1 << 60}).Draw(t, "volume")}
			if rapid.Bool().Draw(t, "isStriped") {
				route.Stripe = &cluster.Stripe{Bounds: cluster.StripeBounds{0, 1, 2, 3, cluster.Sequence(4 + version)}}
				if rapid.Bool().Draw(t, "isWide") {
					route.Stripe.Bounds = cluster.StripeBounds{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, cluster.Sequence(10 + version)}
				}
				route.Disks = rapid.SliceOfN(rapid.SampledFrom([]cluster.DiskID{0, 1, 2}), route.Stripe.CountFragments(), route.Stripe.CountFragments()).Draw(t, "fragments")
			} else {
				route.Disks = append(route.Disks, rapid.SliceOfN(rapid.SampledFrom([]cluster.DiskID{1, 2, 3}), 0, 4).Draw(t, "replicas")...)
			}
			if model[route.Volume] = route; len(route.Disks) == 0 {
				delete(model, route.Volume)
			}
			if rapid.Bool().Draw(t, "rewrite") {
				m.file.closeFile()
			}
			m.receivePage(protocol.FollowRoutesResponse{Cursor: metadata.Cursor{Version: version + 1}, Routes: []cluster.Route{route}})
			if rapid.Bool().Draw(t, "restart") {
				m = Open(options)
			}
			require.Equal(t, version+1, m.cursor.Version)
			require.Equal(t, len(model), m.CountRoutes())
			for volume, expected := range model {
				require.Equal(t, expected, m.table.getRoute(volume))
			}
		}
		for width, words := range m.table.words {
			diskCount, boundCount := countLongEntryWords(width)
			require.LessOrEqual(t, len(words), 5*(diskCount+boundCount), "long entries are reused")
		}
	})
}

func TestLocateNeedleFollowsDisks(t *testing.T) {
	m := Open(newOptions(t, registerNothing))
	setNode := func(name string, health cluster.Health, disks ...cluster.DiskID) {
		m.applyPage(protocol.FollowRoutesResponse{Nodes: []metadata.NodeRecord{{Node: cluster.Node{Name: name, Disks: disks}, Health: health}}})
	}
	listHolders := func(sequence cluster.Sequence) (names []string) {
		for _, holder := range m.LocateNeedle(cluster.NeedleKey{Volume: 1, Sequence: sequence}).Holders {
			names = append(names, holder.Node.Name)
		}
		return names
	}
	m.applyPage(protocol.FollowRoutesResponse{Routes: []cluster.Route{{
		Volume: 1, Disks: []cluster.DiskID{1, 0, 2, 0, 0, 0}, Stripe: &cluster.Stripe{Bounds: cluster.StripeBounds{0, 10, 20, 30, 40}},
	}}})
	setNode("old", cluster.Healthy, 1, 2)
	setNode("new", cluster.Healthy, 2)
	setNode("old", cluster.Down, 1, 2)
	require.Equal(t, []string{"old"}, listHolders(9))
	require.Empty(t, listHolders(10))
	require.Equal(t, []string{"new"}, listHolders(20))
	m.applyPage(protocol.FollowRoutesResponse{Nodes: []metadata.NodeRecord{{Node: cluster.Node{Name: "old"}, Removed: true}}})
	require.Empty(t, listHolders(9))
}

// Whichever byte is damaged, the cursor must not claim a change that was not loaded.
func TestDamagedFileIsFetchedAgain(t *testing.T) {
	options := newOptions(t, registerNothing)
	m := Open(options)
	const pageCount = 3
	for version := range uint64(pageCount) {
		m.receivePage(newRoutePage(version+1, cluster.VolumeID(version), 1, 2))
	}
	intact, err := vfs.ReadFile(options.FS, filePath)
	require.NoError(t, err)
	for offset := range intact {
		flipped := append([]byte(nil), intact...)
		flipped[offset] ^= 0x40
		for _, damaged := range [][]byte{flipped, intact[:offset]} {
			require.NoError(t, vfs.WriteFileAtomically(options.FS, filePath, damaged))
			m = Open(options)
			require.Less(t, m.cursor.Version, uint64(pageCount))
			require.GreaterOrEqual(t, uint64(m.CountRoutes()), m.cursor.Version)
			for version := m.cursor.Version; version < pageCount; version++ {
				m.receivePage(newRoutePage(version+1, cluster.VolumeID(version), 1, 2))
			}
			m = Open(options)
			require.Equal(t, pageCount, m.CountRoutes())
			require.True(t, m.IsReady())
		}
	}
}

func TestFileOfAnotherClusterIsIgnored(t *testing.T) {
	options, foreign := newOptions(t, registerNothing), newOptions(t, registerNothing)
	Open(options).receivePage(newRoutePage(1, 1, 1))
	foreign.FS = options.FS
	require.False(t, Open(foreign).IsReady())
}

func TestKeysSurvivePowerLossAndFileStaysBounded(t *testing.T) {
	options := newOptions(t, registerNothing)
	disk := vfs.NewMemory()
	var rewriteCount int
	var failure error
	options.FS = vfs.WithHook(disk, func(operation vfs.Operation) error {
		if operation.Kind == vfs.OpRename {
			rewriteCount++
		}
		return failure
	})
	m := Open(options)
	for version := range uint64(20_000) {
		m.receivePage(newRoutePage(version+1, 1, 1, 2))
	}
	require.Less(t, m.file.size, int64(2*minRewriteBytes))
	require.InDelta(t, 3, rewriteCount, 1)

	m.receivePage(protocol.FollowRoutesResponse{Keys: []cluster.Key{{Secret: [32]byte{2}}}})
	options.FS = disk.CloneAfterPowerLoss(1, 0)
	require.Len(t, Open(options).keyring.listKeys(), 2)

	failure = syscall.ENOSPC
	m.receivePage(newRoutePage(30_000, 2, 1))
	require.Equal(t, 2, m.CountRoutes(), "a failing disk does not stop the map")
}

var examplePage = protocol.FollowRoutesResponse{Cursor: metadata.Cursor{Incarnation: 1, Version: 2}, Routes: []cluster.Route{
	{Volume: 3, Disks: []cluster.DiskID{4}},
	{Volume: 5, Disks: []cluster.DiskID{6}, Stripe: &cluster.Stripe{Bounds: cluster.StripeBounds{0, 7, 8, 9, 10}}},
}}

func TestFormatIsPinned(t *testing.T) {
	const frame = "700000004bb1cde3a566437572736f72a26b496e6361726e6174696f6e016756657273696f6e02644d6f7265f4644b657973" +
		"f6654e6f646573f666526f75746573f60300000000000000010400000000000000050000000000000081000000000700000008000000090000000a0000000600000000000000"
	require.Equal(t, frame, hex.EncodeToString(appendFrame(nil, examplePage)))
	require.Equal(t, "haystore routes 1 owner\n", newLogFile(nil, "/", "owner").header)
}

func FuzzDecodeFrameBody(f *testing.F) {
	f.Add(appendFrame(nil, examplePage)[frameHeaderSize:])
	f.Fuzz(func(t *testing.T, body []byte) {
		page, err := decodeFrameBody(body)
		if err != nil {
			require.ErrorIs(t, err, errDamagedFrame)
			return
		}
		loaded := newTable()
		for _, route := range page.Routes {
			loaded.setRoute(route)
			loaded.locateNeedle(loaded.getRoute(route.Volume), 0)
		}
	})
}

// A GetKeys call that was in flight when a request arrived may predate the request's key.
func TestUnknownKeyNeedsAFetchThatBeganAfterTheRequest(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		var callCount atomic.Int32
		firstCall, resume := make(chan struct{}), make(chan struct{})
		m := Open(newOptions(t, func(server *rpc.Server) {
			rpc.Handle(server, protocol.GetKeys, func(context.Context, protocol.Empty) (protocol.GetKeysResponse, error) {
				if callCount.Add(1) > 1 {
					return protocol.GetKeysResponse{Keys: []cluster.Key{testKey}}, nil
				}
				close(firstCall)
				<-resume
				return protocol.GetKeysResponse{}, nil
			})
		}))
		m.joinKeyFetch()
		<-firstCall
		time.AfterFunc(50*time.Millisecond, func() { close(resume) })
		_, err := m.FindKey(cluster.NewVolumeID(testKey.GetIncarnation(), 1))
		require.NoError(t, err)
		_, err = m.FindKey(cluster.NewVolumeID(testKey.GetIncarnation()+1, 1))
		require.ErrorIs(t, err, ErrUnknownKey)
	})
}

// BenchmarkOpen reports the load time and memory of 10 million volumes on 18,000 disks, a tenth of them striped.
func BenchmarkOpen(b *testing.B) {
	const volumeCount, diskCount = 10_000_000, 18_000
	options := newOptions(b, registerNothing)
	options.FS, options.DataDirectory = vfs.OS{}, b.TempDir()
	m := Open(options)
	for volume := range cluster.VolumeID(volumeCount) {
		route := cluster.Route{Volume: volume, Disks: make([]cluster.DiskID, cluster.ReplicasPerSite)}
		if volume%10 == 0 {
			route.Disks, route.Stripe = make([]cluster.DiskID, cluster.NarrowFragments), &cluster.Stripe{}
		}
		for index := range route.Disks {
			route.Disks[index] = cluster.DiskID(1 + (7919*int(volume)+index)%diskCount)
		}
		m.table.setRoute(route)
	}
	m.savePage(protocol.FollowRoutesResponse{})
	for b.Loop() {
		m = Open(options)
	}
	runtime.GC()
	var memory runtime.MemStats
	runtime.ReadMemStats(&memory)
	b.ReportMetric(float64(memory.HeapAlloc)/1e6, "heap-MB")
	b.ReportMetric(float64(m.file.size)/1e6, "file-MB")
	require.Equal(b, volumeCount, m.CountRoutes())
}

func TestLinkCutEndsTheWaitForAKey(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		linkDown := make(chan struct{})
		cutLink := sync.OnceFunc(func() { close(linkDown) })
		m := Open(newOptions(t, func(server *rpc.Server) {
			rpc.Handle(server, protocol.GetKeys, func(ctx context.Context, _ protocol.Empty) (protocol.GetKeysResponse, error) {
				cutLink()
				<-ctx.Done()
				return protocol.GetKeysResponse{}, ctx.Err()
			})
		}))
		_, err := m.FindKeyUnless(cluster.NewVolumeID(testKey.GetIncarnation(), 1), linkDown)
		require.Equal(t, errcode.LinkDown, errcode.GetCode(err))
		require.Equal(t, errcode.LinkDown, errcode.GetCode(m.RefreshKeys(linkDown)))
	})
}
