package names_test

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestWriteOutlastsAShortOutageOfTheOtherGroup(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pair := tabletest.StartPair(t, rpctest.NewMemoryCluster(t), 1)
		directories := pair.NewDirectoryClients(cluster.SiteA)
		client := names.NewClient(names.Options{Directory: directories[0], PeerDirectory: directories[1], RetriesLinkDown: true})
		bucket, err := client.CreateBucket(t.Context(), names.Bucket{Name: "bucket"})
		require.NoError(t, err)
		pair.StopSite(cluster.SiteB)
		var writes sync.WaitGroup
		for index := range 8 {
			writes.Go(func() {
				assert.NoError(t, client.PutObject(t.Context(), bucket, newObject(fmt.Sprint(index), index), names.Condition{IfAbsent: true}))
			})
		}
		time.Sleep(2 * time.Second)
		pair.StartSite(cluster.SiteB)
		writes.Wait()
	})
}

func TestDeleteBucketEndsIfConcurrentWritesKeepInterruptingIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		network := rpctest.NewMemoryCluster(t)
		pair := tabletest.StartPair(t, network, 1)
		writer := tabletest.NewClients(pair)[cluster.SiteA]
		bucket, err := writer.CreateBucket(t.Context(), names.Bucket{Name: "bucket"})
		require.NoError(t, err)

		// The deleting client reads through a relay, which lets a write follow each read.
		const relayAddress = "relay:1"
		directories := pair.NewDirectoryClients(cluster.SiteA)
		defer network.ServeListener(network.Network.Listen(relayAddress), cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) {
			rpc.Handle(server, protocol.ReadTable, func(ctx context.Context, request protocol.TableRead) (protocol.TableReadResponse, error) {
				response, err := rpc.CallDirectory(ctx, directories[cluster.SiteA], protocol.ReadTable, request)
				time.Sleep(100 * time.Millisecond)
				_ = writer.DeleteObject(ctx, bucket, "absent", names.Condition{}) // fails only once the client has left
				return response, err
			})
			rpc.Handle(server, protocol.WriteTable, func(ctx context.Context, request protocol.TableWrite) (protocol.TableWriteResponse, error) {
				return rpc.CallDirectory(ctx, directories[cluster.SiteA], protocol.WriteTable, request)
			})
		})()
		relay := rpc.NewDirectoryClient(directories[cluster.SiteA].Client, cluster.SiteA, []string{relayAddress})
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		err = names.NewClient(names.Options{Directory: relay, PeerDirectory: directories[cluster.SiteB]}).DeleteBucket(ctx, bucket)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.NoError(t, ctx.Err())
	})
}
