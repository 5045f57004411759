package reader

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/format/needle/needletest"
	"github.com/mipic/haystore/internal/gateway/routes"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/clock"
	"github.com/mipic/haystore/internal/transport/peerstats"
)

const (
	viralClipBytes = 4_000_000
	// timePerKB is that of a network interface of 10 Gbit/s.
	timePerKB = 800 * time.Nanosecond
	// hotReadCount is that of package store.
	hotReadCount = 8
)

var (
	viralQuery     = newWholeQuery(1, viralClipBytes)
	getViralRecord = sync.OnceValue(func() []byte { return needletest.BuildRecord(viralQuery.Needle, 0, make([]byte, viralClipBytes)) })
)

// fakeMachine sends one reply at a time.
type fakeMachine struct {
	*Reader
	record   metadata.NodeRecord
	isPaused bool

	mutex       sync.Mutex
	idleAt      time.Time
	sentBytes   int
	longestWait time.Duration
}

func (m *fakeMachine) sendBytes(byteCount int) {
	m.mutex.Lock()
	wait := max(time.Until(m.idleAt), 0) + time.Duration(byteCount/1000)*timePerKB
	m.idleAt, m.sentBytes, m.longestWait = time.Now().Add(wait), m.sentBytes+byteCount, max(m.longestWait, wait)
	m.mutex.Unlock()
	time.Sleep(wait)
}

// viralSite has real readers, and one holder of a clip. It runs in virtual time.
type viralSite struct {
	Routes
	Link
	holder    fakeMachine
	gateways  map[string]*fakeMachine
	records   []*metadata.NodeRecord
	readCount atomic.Int64
	isDeleted atomic.Bool
}

func (s *viralSite) LocateNeedle(cluster.NeedleKey) routes.Location {
	return routes.Location{Holders: []*metadata.NodeRecord{&s.holder.record}}
}
func (s *viralSite) ListNodes() []*metadata.NodeRecord { return slices.Clone(s.records) }
func (*viralSite) IsLinkDown() bool                    { return true }

func runOnViralSite(t *testing.T, gatewayCount int, test func(*testing.T, *viralSite)) {
	getViralRecord()
	synctest.Test(t, func(t *testing.T) {
		site, start := &viralSite{gateways: map[string]*fakeMachine{}}, time.Now()
		for index := range gatewayCount {
			name := fmt.Sprintf("%04d", index)
			gateway := &fakeMachine{record: metadata.NodeRecord{Node: cluster.Node{Name: name, URL: name, Endpoint: cluster.Endpoint{Address: name}}}}
			gateway.Reader = New(Options{
				Config: DefaultConfig(), Node: gateway.record.Node, Routes: site, Link: site, Peers: &peerstats.Recorder{}, Logger: slog.New(slog.DiscardHandler),
				Clock: clock.Clock{ReadInstant: func() clock.Instant { return clock.Instant(time.Since(start)) }},
			})
			gateway.callSource, gateway.isConnected, gateway.beginRead = site.serveCall, isAlwaysConnected, gateway.beginFakeRead
			site.gateways[name], site.records = gateway, append(site.records, &gateway.record)
		}
		defer time.Sleep(time.Minute) // losing calls have to end within the test
		test(t, site)
	})
}

func (s *viralSite) serveCall(ctx context.Context, query Query, a *attempt) (err error) {
	if a.kind.isDirectory() {
		return errcode.ErrNotLeader
	}
	span := query.LocateRecord()
	if gateway := s.gateways[a.node.Name]; gateway != nil {
		if gateway.isPaused {
			<-ctx.Done()
			return ctx.Err()
		}
		a.record, a.isHot, err = gateway.ReadForGroup(ctx, query)
		gateway.sendBytes(span.Length)
		return err
	}
	if a.isHot = span.Length > 0 && s.readCount.Add(1) >= hotReadCount; a.isHot && a.refusesHot {
		return errcode.ErrHot
	} else if s.isDeleted.Load() {
		return errcode.ErrDeleted
	}
	if span.Length > 0 {
		s.holder.sendBytes(span.Length)
	}
	a.record = buffer.Ref{Bytes: getViralRecord()[span.Offset:span.End()]}
	return nil
}

// readEverywhere reads through each gateway that is not paused, in a fixed scattered order within duration. It returns the longest latency.
func (s *viralSite) readEverywhere(t *testing.T, query Query, duration time.Duration) time.Duration {
	var reads sync.WaitGroup
	latencies := make([]time.Duration, len(s.records))
	for index := range latencies {
		if gateway := s.gateways[s.records[index*7919%len(s.records)].Node.Name]; !gateway.isPaused {
			reads.Go(func() {
				start := time.Now()
				assert.NoError(t, gateway.ReadNeedle(t.Context(), query, &Result{}))
				latencies[index] = time.Since(start)
			})
		}
		time.Sleep(duration / time.Duration(len(s.records)))
	}
	reads.Wait()
	return slices.Max(latencies)
}

func TestNoMachineSendsAViralClipToManyGateways(t *testing.T) {
	const gatewayCount, maxCopyCount = 1500, 22
	firstRange := viralQuery
	firstRange.Content, firstRange.WithMediaType = needle.Span{Length: 500_000}, false
	for _, query := range []Query{viralQuery, firstRange} {
		runOnViralSite(t, gatewayCount, func(t *testing.T, site *viralSite) {
			latency := max(site.readEverywhere(t, query, 2*time.Second), site.readEverywhere(t, query, 2*time.Second))
			require.LessOrEqual(t, site.holder.sentBytes/viralClipBytes, maxCopyCount)
			totalBytes, longestWait := site.holder.sentBytes, site.holder.longestWait
			for _, gateway := range site.gateways {
				require.LessOrEqual(t, gateway.sentBytes/viralClipBytes, maxCopyCount)
				totalBytes, longestWait = totalBytes+gateway.sentBytes, max(longestWait, gateway.longestWait)
			}
			require.Less(t, totalBytes/viralClipBytes, gatewayCount+hotReadCount, "each gateway fetches the hot clip once")
			t.Logf("holder sent %d bytes; longest queue %v; longest read %v", site.holder.sentBytes, longestWait, latency)
		})
	}
}

func TestGroupOfAPausedDistributorReadsFromTheHolder(t *testing.T) {
	runOnViralSite(t, 16, func(t *testing.T, site *viralSite) {
		site.readCount.Store(hotReadCount)
		site.gateways[site.gateways["0010"].findDistributor(viralQuery.Needle).Name].isPaused = true
		require.Less(t, site.readEverywhere(t, viralQuery, 0), time.Second)
	})
}

func TestDistributorsCacheDoesNotExtendTheLifeOfADeletedNeedle(t *testing.T) {
	runOnViralSite(t, 16, func(t *testing.T, site *viralSite) {
		site.readCount.Store(hotReadCount)
		require.NoError(t, site.gateways["0009"].ReadNeedle(t.Context(), viralQuery, &Result{}))
		site.isDeleted.Store(true)
		require.ErrorIs(t, site.gateways["0010"].ReadNeedle(t.Context(), viralQuery, &Result{}), errcode.ErrDeleted)
	})
}

func TestGatewayWithoutRoomInItsCacheStillReadsAHotClip(t *testing.T) {
	runOnViralSite(t, 16, func(t *testing.T, site *viralSite) {
		for _, gateway := range site.gateways {
			gateway.cache.capacity = viralClipBytes
		}
		site.readEverywhere(t, viralQuery, time.Second)
	})
}

func TestSimultaneousReadsOfAGroupAreNotHedgedToTheHolder(t *testing.T) {
	runOnViralSite(t, 900, func(t *testing.T, site *viralSite) {
		site.readEverywhere(t, viralQuery, 0)
		require.LessOrEqual(t, site.holder.sentBytes/viralClipBytes, 12+hotReadCount)
	})
}
