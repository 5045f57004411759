package names_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

// newClientOfGroup returns a client whose site has five members that call serveRead and find no row. The other site is absent.
func newClientOfGroup(t *testing.T, serveRead func(context.Context) error) *names.Client {
	network := rpctest.NewMemoryCluster(t)
	var addresses []string
	for index := range 5 {
		addresses = append(addresses, fmt.Sprintf("member%d:1", index))
		network.ServeListener(network.Network.Listen(addresses[index]), cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
			rpc.Handle(server, protocol.ReadTable, func(ctx context.Context, request protocol.TableRead) (protocol.TableReadResponse, error) {
				return protocol.TableReadResponse{Rows: make([]protocol.TableRow, len(request.Keys))}, serveRead(ctx)
			})
		})
	}
	caller := network.NewClient(cluster.SiteA, cluster.NodeRole)
	return names.NewClient(names.Options{
		Directory: rpc.NewDirectoryClient(caller, cluster.SiteA, addresses), PeerDirectory: rpc.NewDirectoryClient(caller, cluster.SiteB, []string{"absent:1"}),
		MaxQueueDelay: time.Second,
	})
}

func TestLookupsOfAnOverloadedGroupAreRepeatedOnlyWithinTheBudget(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		const lookupCount = 200
		var callCount atomic.Int64
		client := newClientOfGroup(t, func(context.Context) error {
			callCount.Add(1)
			return errcode.Errorf(errcode.Overloaded, "injected overload")
		})
		for range lookupCount {
			_, err := client.GetBucket(t.Context(), "bucket")
			require.Equal(t, errcode.Overloaded, errcode.GetCode(err))
		}
		require.Greater(t, callCount.Load(), int64(lookupCount))
		require.Less(t, callCount.Load(), int64(lookupCount*5/4))
	})
}

// offerLookups starts one lookup in each interval, and returns how many were answered within 3 s, and how many were refused.
func offerLookups(t *testing.T, client *names.Client, interval, duration time.Duration) (answerCount, refusalCount int) {
	var answers, refusals atomic.Int64
	var callers sync.WaitGroup
	for range duration / interval {
		callers.Go(func() {
			startedAt := time.Now()
			_, _, err := client.GetObject(t.Context(), "bucket", "name")
			if errors.Is(err, limiter.ErrOverloaded) {
				refusals.Add(1)
			} else if errors.Is(err, names.ErrBucketNotFound) && time.Since(startedAt) <= 3*time.Second {
				answers.Add(1)
			}
		})
		time.Sleep(interval)
	}
	callers.Wait()
	return int(answers.Load()), int(refusals.Load())
}

func TestSaturatedGroupKeepsItsGoodput(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		const serviceTime, duration = 5 * time.Millisecond, 10 * time.Second
		const capacity = int(duration / serviceTime)
		processor := semaphore.NewWeighted(1) // the members share it
		client := newClientOfGroup(t, func(ctx context.Context) error {
			if err := processor.Acquire(ctx, 1); err != nil {
				return err
			}
			defer processor.Release(1)
			time.Sleep(serviceTime)
			return nil
		})
		answerCount, refusalCount := offerLookups(t, client, serviceTime/3, duration)
		assert.Greater(t, answerCount, capacity*9/10)
		assert.Equal(t, 3*capacity, answerCount+refusalCount, "no lookup is late or fails otherwise")

		answerCount, _ = offerLookups(t, client, 2*serviceTime, time.Second)
		assert.Equal(t, int(time.Second/(2*serviceTime)), answerCount, "after the overload")
	})
}

func TestStallOfAGroupRefusesNoLookup(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		const interval, duration = 2 * time.Millisecond, 4 * time.Second
		stallStart := time.Now().Add(time.Second)
		client := newClientOfGroup(t, func(context.Context) error {
			if time.Now().After(stallStart) {
				time.Sleep(time.Until(stallStart.Add(2 * time.Second)))
			}
			time.Sleep(time.Millisecond)
			return nil
		})
		answerCount, _ := offerLookups(t, client, interval, duration)
		assert.Equal(t, int(duration/interval), answerCount)
	})
}
