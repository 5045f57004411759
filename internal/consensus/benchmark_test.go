package consensus_test

import (
	"crypto/rand"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/consensus/consensustest"
)

func startDefaultGroup(b *testing.B) *consensustest.Cluster[*mapMachine] {
	return consensustest.StartCluster(b, 5, consensus.DefaultConfig(), func() *mapMachine { return &mapMachine{} })
}

func BenchmarkPropose(b *testing.B) {
	for _, concurrency := range []int{1, 256} {
		b.Run(fmt.Sprint("concurrency=", concurrency), func(b *testing.B) {
			leader := startDefaultGroup(b).AwaitLeader().Group
			var next atomic.Int64
			errs := make(chan error, concurrency)
			b.ResetTimer()
			for range concurrency {
				go func() {
					var err error
					for index := next.Add(1); index <= int64(b.N) && err == nil; index = next.Add(1) {
						_, err = leader.Propose(b.Context(), fmt.Appendf(nil, "key%d=%0100d", index, index))
					}
					errs <- err
				}()
			}
			for range concurrency {
				require.NoError(b, <-errs)
			}
		})
	}
}

// BenchmarkIdle reports the CPU use of one member of five.
func BenchmarkIdle(b *testing.B) {
	startDefaultGroup(b).AwaitLeader()
	time.Sleep(time.Second)
	getCPUSeconds := func() float64 {
		var usage syscall.Rusage
		require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
		return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()).Seconds()
	}
	before := getCPUSeconds()
	for b.Loop() {
		time.Sleep(5 * time.Second)
	}
	b.ReportMetric(100*(getCPUSeconds()-before)/5/b.Elapsed().Seconds(), "%core/member")
}

func BenchmarkBootstrap(b *testing.B) {
	for b.Loop() {
		group := startDefaultGroup(b)
		group.AwaitLeader()
		b.StopTimer()
		for _, member := range group.Members {
			member.Stop()
		}
		b.StartTimer()
	}
}

// BenchmarkRejoin times a wiped member's return to 256 MiB of state while commands go on.
func BenchmarkRejoin(b *testing.B) {
	group := startDefaultGroup(b)
	leader := group.AwaitLeader()
	value := make([]byte, 256<<10)
	for index := range 1024 {
		_, _ = rand.Read(value)
		_, err := leader.Group.Propose(b.Context(), fmt.Appendf(nil, "key%d=%s", index, value))
		require.NoError(b, err)
	}
	wiped := group.Members[0]
	if wiped == leader {
		wiped = group.Members[1]
	}
	var slowest time.Duration
	for b.Loop() {
		wiped.Stop()
		wiped.WipeDisk()
		wiped.Start()
		for wiped.Machine.restoreCount.Load() < 2 {
			start := time.Now()
			_, err := leader.Group.Propose(b.Context(), []byte("key=value"))
			require.NoError(b, err)
			slowest = max(slowest, time.Since(start))
		}
	}
	b.ReportMetric(slowest.Seconds()*1000, "slowest-proposal-ms")
}
