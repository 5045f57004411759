package native

import (
	"bytes"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/gateway"
	"github.com/mipic/haystore/internal/gateway/reader"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func enableHedges(config *gateway.Config) {
	config.Reader.MinHedgeDelay = units.Duration(10 * time.Millisecond)
}
func disableCache(config *gateway.Config) { config.Reader.CacheSize = 0 }

// Failure kind 13.
func TestDamagedBytesAreNeverServed(t *testing.T) {
	f := newFixture(t, fixtureOptions{holders: []int{0, 1}, configure: disableCache})
	stored := f.uploadObject(200_000, "Content-Type", "text/x-custom")
	key := stored.id.Needle
	for _, store := range []*fakeStore{f.stores[0], f.stores[1]} {
		store.flipByte(key, 100_000)
		f.requireContent(stored)
		f.requireRange(stored, 70_000, 70_010)
		waittest.WaitUntil(t, "the store is told of its bad needle", func() bool { return store.badSet.hasNeedle(key) })
	}
	f.remoteStore.flipByte(key, 100_000)
	f.getObject(stored).requireError(t, http.StatusServiceUnavailable, "unavailable")
	f.getObject(stored, "Range", "bytes=70000-70010").requireError(t, http.StatusServiceUnavailable, "unavailable")
	require.True(t, f.remoteStore.badSet.hasNeedle(key))
	f.requireRange(stored, 0, 1000)

	typed := f.uploadObject(10, "Content-Type", "text/x-custom")
	f.stores[0].flipByte(typed.id.Needle, needle.HeaderSize+10+needle.SumSize)
	require.Equal(t, "text/x-custom", f.sendRequest(http.MethodHead, typed.path, nil).header.Get("Content-Type"))

	// These bytes have valid sums for their key. Only the ID's checksum tells that they are another object's.
	replaced := f.uploadObject(100_000)
	f.stores[0].records.Store(replaced.id.Needle, needletest.BuildRecord(replaced.id.Needle, 0, make([]byte, 100_000)))
	f.requireContent(replaced)
}

// Failure kind 14.
func TestLostDataIsNotReportedAsAbsent(t *testing.T) {
	f := newFixture(t, fixtureOptions{holders: []int{0, 1}, configure: disableCache})
	stored := f.uploadObject(1000)
	for _, store := range []*fakeStore{f.stores[0], f.stores[1], f.remoteStore} {
		f.requireContent(stored)
		store.records.Delete(stored.id.Needle)
	}
	f.getObject(stored).requireError(t, http.StatusServiceUnavailable, "unavailable")
	f.directories[1].tombstones.addNeedle(stored.id.Needle)
	f.getObject(stored).requireError(t, http.StatusNotFound, "not_found")
}

func TestNothingIsServedWithoutALease(t *testing.T) {
	f := newFixture(t, heldLocally)
	stored := f.uploadObject(1000)
	for _, store := range f.fakeWriter.stores {
		store.failure.Store(errcode.ErrNoLease)
	}
	require.Equal(t, http.StatusServiceUnavailable, f.getObject(stored).status)
	require.Equal(t, http.StatusServiceUnavailable, f.getObject(stored, "If-None-Match", stored.etag).status)
	require.Equal(t, http.StatusServiceUnavailable, f.sendRequest(http.MethodHead, stored.path, nil).status)
}

// Failure kind 17. A store that stays paused would fail the test, not slow it.
func TestReadsSteerAroundAPausedStore(t *testing.T) {
	for name, options := range map[string]fixtureOptions{"local disk": {holders: []int{0, 1}}, "replica": {holders: []int{1, 2}}, "fragment": {holders: []int{1}, isStriped: true}} {
		t.Run(name, func(t *testing.T) {
			options.configure = enableHedges
			f := newFixture(t, options)
			paused := f.stores[options.holders[0]]
			paused.isCold.Store(true)
			paused.pause.setClosed(true)
			const readCount = 200
			for range readCount {
				f.requireContent(f.uploadObject(5000))
			}
			require.Positive(t, paused.callCount.Load())
			require.Less(t, paused.callCount.Load(), int64(readCount/4), "later reads avoid the store")
			for _, report := range f.Peers.DrainReports() {
				if report.Node == paused.node.Name {
					require.Equal(t, report.CallCount, report.SlowCount)
					return
				}
			}
			t.Fatal("the paused store was not reported")
		})
	}
}

// A disk that keeps answering shows no long stall, so only its latency gives it away.
func TestReadsSteerAroundASlowLocalDisk(t *testing.T) {
	f := newFixture(t, fixtureOptions{holders: []int{0, 1}, configure: enableHedges})
	slow := f.stores[0]
	slow.isCold.Store(true)
	slow.delay.Store(int64(200 * time.Millisecond))
	const readCount = 200
	for range readCount {
		f.requireContent(f.uploadObject(5000))
		time.Sleep(3 * time.Millisecond)
	}
	require.Less(t, slow.callCount.Load(), int64(readCount/4))
}

func TestDegradedPathsBackEachOtherUp(t *testing.T) {
	for _, preferred := range []string{reader.DegradedRemote, reader.DegradedDecode} {
		t.Run(preferred, func(t *testing.T) {
			f := newFixture(t, fixtureOptions{isStriped: true, configure: func(config *gateway.Config) {
				config.Reader.DegradedRead, config.Reader.CacheSize = preferred, 0
			}})
			first, second := f.remoteStore, f.decodable
			if preferred == reader.DegradedDecode {
				first, second = second, first
			}
			stored := f.uploadObject(100_000)
			f.requireContent(stored)
			require.Zero(t, first.diskReadCount.Load()+second.diskReadCount.Load())

			f.stores[1].stop()
			f.requireRange(stored, 70_000, 80_000)
			require.EqualValues(t, 1, first.diskReadCount.Load())
			require.Zero(t, second.diskReadCount.Load())

			first.flipByte(stored.id.Needle, 1000)
			f.requireContent(stored)
			require.EqualValues(t, 1, second.diskReadCount.Load())
		})
	}
}

// Failure kind 19.
func TestStaleRouteIsRefreshed(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	stored := f.uploadObject(1000)
	record, _ := f.stores[1].records.Load(stored.id.Needle)
	f.stores[3].records.Store(stored.id.Needle, record)
	f.stores[1].records.Clear()
	f.stores[2].records.Clear()
	f.directories[0].withLock(func() { f.directories[0].current.Disks = []cluster.DiskID{getDiskID(3)} })
	f.requireContent(stored)
	require.EqualValues(t, 1, f.stores[3].diskReadCount.Load())
	require.Zero(t, f.remoteStore.diskReadCount.Load())
}

// Failure kind 20.
func TestRestartedGatewayReadsWithoutAnyDirectory(t *testing.T) {
	f := newFixture(t, fixtureOptions{cutsLink: true})
	stored := f.uploadObject(1000)
	f.requireContent(stored)
	f.directories[0].withLock(func() { require.Zero(t, f.directories[0].lookupCount, "the directory is off the read path") })
	f.stopGateway()
	f.directories[0].stop()
	f.directories[1].stop()
	f.remoteStore.stop()

	options := f.Options
	options.Registerer = prometheus.NewRegistry()
	f.startGateway(options)
	require.Equal(t, http.StatusOK, f.sendRequest(http.MethodGet, "/readyz", nil).status)
	f.requireContent(stored)
}

func TestViralObjectLeavesItsSourcesIdle(t *testing.T) {
	for _, isHolderDead := range []bool{false, true} {
		f := newFixture(t, fixtureOptions{isStriped: true})
		stored := f.uploadObject(300_000, "Content-Type", "video/x-custom")
		for _, store := range f.stores {
			store.isHot.Store(true)
		}
		if isHolderDead {
			f.stores[1].stop()
		}
		const clientCount, readCount = 8, 100
		var clients sync.WaitGroup
		for range clientCount {
			clients.Go(func() {
				for range readCount {
					received, err := f.trySend(http.MethodGet, stored.path, nil, "Range", "bytes=60000-209999")
					assert.NoError(t, err)
					assert.True(t, bytes.Equal(stored.content[60_000:210_000], received.body))
					assert.Equal(t, "video/x-custom", received.header.Get("Content-Type"))
				}
			})
		}
		clients.Wait()
		require.Less(t, f.stores[1].diskReadCount.Load()+f.remoteStore.diskReadCount.Load(), int64(20))

		f.pushTombstone(stored.id.Needle)
		waittest.WaitUntil(t, "revalidation finds the tombstone", func() bool { return f.getObject(stored).status == http.StatusNotFound })
	}
}

func TestReadFromSiteRefusesAnInvalidSpan(t *testing.T) {
	f := newFixture(t, fixtureOptions{})
	request := protocol.SiteReadRequest{Layout: needle.Layout{ContentLength: 10}, Content: needle.Span{Offset: 5, Length: 6}, WithContent: true}
	_, err := rpc.Call(t.Context(), f.Client, f.remoteStore.node.Endpoint, protocol.ReadFromSite, request)
	require.Equal(t, errcode.Invalid, errcode.GetCode(err))
}
