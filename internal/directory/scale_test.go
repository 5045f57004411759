package directory_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory"
	"github.com/mipic/haystore/internal/identity"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/waittest"
	"github.com/mipic/haystore/internal/wakeup"
)

const (
	scaleNodeCount      = 1500
	scaleDisksPerNode   = 12
	scaleVolumesPerNode = 1000
	scaleVolumeCount    = scaleNodeCount * scaleVolumesPerNode / cluster.ReplicasPerSite
	scaleDeleteBatch    = 100
	scaleDuration       = 20 * time.Second
)

// scaleSite drives one directory with the traffic of a full site: heartbeats, route followers and lease sessions.
type scaleSite struct {
	*testSite
	leaderAddress string
	readyCount    atomic.Int32

	latencyMutex   sync.Mutex
	leaseLatencies []time.Duration
}

func (s *scaleSite) runNode(ctx context.Context, loops *sync.WaitGroup, index int) {
	client := rpc.NewDirectoryClient(s.network.NewClient(s.site, identity.Node), s.site, s.addresses)
	// Searching for the leader would leave more idle connections than one process has descriptors for both ends of.
	loops.Go(func() {
		s.sendHeartbeats(ctx, rpc.NewDirectoryClient(client.Client, s.site, []string{s.leaderAddress}), index)
	})
	loops.Go(func() { s.renewLeases(ctx, client, index) })
	loops.Go(func() {
		for request := (rpc.FollowRoutesRequest{Wait: rpc.MaxLongPoll}); ctx.Err() == nil; {
			if page, err := rpc.FollowRoutes.CallDirectory(ctx, client, request); err == nil {
				request.Cursor = page.Cursor
			}
		}
	})
}

func (s *scaleSite) sendHeartbeats(ctx context.Context, client *rpc.DirectoryClient, index int) {
	name := fmt.Sprint("node-", index)
	request := rpc.HeartbeatRequest{Node: cluster.Node{Name: name, Machine: name, Process: 1}}
	for range scaleDisksPerNode {
		disk := cluster.NewRandomID[cluster.DiskID]()
		request.Node.Disks = append(request.Node.Disks, disk)
		request.Disks = append(request.Disks, rpc.DiskReport{Disk: disk, CapacityBytes: 1 << 40, FreeBytes: 1 << 40})
	}
	markReady := sync.OnceFunc(func() { s.readyCount.Add(1) })
	for wakeup.Sleep(ctx, rand.N(rpc.HeartbeatInterval)); ctx.Err() == nil; wakeup.Sleep(ctx, rpc.HeartbeatInterval) {
		response, err := rpc.Heartbeat.CallDirectory(ctx, client, request)
		for _, disk := range response.InventoryNeeded {
			_, _ = rpc.ReportCopies.CallDirectory(ctx, client, rpc.ReportCopiesRequest{Node: name, Process: 1, Disk: disk, Inventory: true})
		}
		if err == nil && len(response.InventoryNeeded) == 0 {
			markReady()
		}
	}
}

func (s *scaleSite) renewLeases(ctx context.Context, client *rpc.DirectoryClient, index int) {
	member := client.Members[index%len(client.Members)]
	markReady := sync.OnceFunc(func() { s.readyCount.Add(1) })
	for ; ctx.Err() == nil; wakeup.Sleep(ctx, time.Second) {
		request := rpc.RenewLeaseRequest{Session: cluster.NewRandomID[uint64]()}
		for offset := range scaleVolumesPerNode {
			request.Subscribe = append(request.Subscribe, rpc.Subscription{Volume: cluster.VolumeID((index*scaleVolumesPerNode + offset) % scaleVolumeCount)})
		}
		for err := error(nil); err == nil; request = (rpc.RenewLeaseRequest{Session: request.Session, Step: request.Step + 1}) {
			sentAt := time.Now()
			if _, err = rpc.RenewLease.Call(ctx, client.Client, member, request); err != nil {
				break
			}
			markReady()
			s.latencyMutex.Lock()
			s.leaseLatencies = append(s.leaseLatencies, time.Since(sentAt))
			s.latencyMutex.Unlock()
			_, err = rpc.AwaitTombstones.Call(ctx, client.Client, member, rpc.AwaitTombstonesRequest{Session: request.Session})
		}
	}
}

// offerDeletes sends an open-loop load and returns the numbers of acknowledged and refused needles.
func (s *scaleSite) offerDeletes(needlesPerSecond int) (acknowledgedCount, refusedCount int64) {
	var acknowledged, refused atomic.Int64
	var calls sync.WaitGroup
	startedAt := time.Now()
	for sentCount := 0; sentCount < needlesPerSecond*int(scaleDuration.Seconds()); sentCount += scaleDeleteBatch {
		time.Sleep(time.Until(startedAt.Add(time.Duration(sentCount) * time.Second / time.Duration(needlesPerSecond))))
		calls.Go(func() {
			needles := make([]cluster.NeedleKey, scaleDeleteBatch)
			for index := range needles {
				needles[index] = cluster.NeedleKey{Volume: rand.N[cluster.VolumeID](scaleVolumeCount), Sequence: rand.N[cluster.Sequence](100_000)}
			}
			if _, err := callSite(s.testSite, rpc.DeleteNeedles, rpc.DeleteNeedlesRequest{Needles: needles}); err == nil {
				acknowledged.Add(scaleDeleteBatch)
			} else {
				refused.Add(scaleDeleteBatch)
			}
		})
	}
	time.Sleep(time.Until(startedAt.Add(scaleDuration)))
	calls.Wait()
	return acknowledged.Load(), refused.Load()
}

func getProcessCPUSeconds(b *testing.B) float64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
}

// BenchmarkFullSite runs ten members and 1,500 simulated nodes in one process, so its CPU figure covers them all.
// Run it with -benchtime 1x.
func BenchmarkFullSite(b *testing.B) {
	siteA, _ := startCluster(b, directory.DefaultConfig(), 5, 0)
	s := &scaleSite{testSite: siteA, leaderAddress: siteA.findLeader().options.Endpoint.Address}
	ctx, cancel := context.WithCancel(b.Context())
	var loops sync.WaitGroup
	defer loops.Wait()
	defer cancel()
	startedAt := time.Now()
	for index := range scaleNodeCount {
		s.runNode(ctx, &loops, index)
	}
	waittest.WaitUntil(b, "all nodes are registered and leased", func() bool { return s.readyCount.Load() == 2*scaleNodeCount })
	fmt.Printf("%d nodes were ready after %s\n", scaleNodeCount, time.Since(startedAt).Round(100*time.Millisecond))

	for _, rate := range []int{0, 20_000, 100_000} {
		b.Run(fmt.Sprint("deletes=", rate), func(b *testing.B) {
			s.latencyMutex.Lock()
			s.leaseLatencies = nil
			s.latencyMutex.Unlock()
			startedAt, startCPU, startTerm := time.Now(), getProcessCPUSeconds(b), s.getStatus().Directory.Term
			acknowledgedCount, refusedCount := s.offerDeletes(rate)
			seconds := time.Since(startedAt).Seconds()
			s.latencyMutex.Lock()
			latencies := slices.Sorted(slices.Values(s.leaseLatencies))
			s.latencyMutex.Unlock()
			b.ReportMetric(float64(acknowledgedCount)/seconds, "deletes/s")
			b.ReportMetric(float64(refusedCount)/seconds, "refused/s")
			b.ReportMetric((getProcessCPUSeconds(b)-startCPU)/seconds, "cores")
			b.ReportMetric(float64(len(latencies))/seconds, "renewals/s")
			b.ReportMetric(float64(latencies[len(latencies)*99/100].Milliseconds()), "renewal-p99-ms")
			b.ReportMetric(float64(latencies[len(latencies)-1].Milliseconds()), "renewal-max-ms")
			b.ReportMetric(float64(s.getStatus().Directory.Term-startTerm), "elections")
		})
	}
}
