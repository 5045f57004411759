package replication

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestVolumeThatClosesDuringAnOpenFinishesTheReplica(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		testCluster, firstFrame := rpctest.NewMemoryCluster(t), make(chan []byte, 1)
		endpoint, _ := testCluster.StartServer(cluster.SiteA, cluster.NodeRole, func(server *rpc.Server) {
			rpc.HandleStream(server, openAppend, func(context.Context, openRequest) (func(*rpc.Stream), error) {
				time.Sleep(finishTimeout / 2)
				return func(stream *rpc.Stream) {
					frame := make([]byte, 1)
					count, _ := stream.Read(frame)
					firstFrame <- frame[:count]
				}, nil
			})
		})
		client := testCluster.NewClient(cluster.SiteA, cluster.NodeRole)
		opening := startSender(newStreamOpener(client, endpoint, openRequest{Replica: protocol.OpenAppendRequest{Volume: 1}}, nil), func(cluster.Sequence, error) {})
		synctest.Wait()
		opening.stop(errFinished)
		require.Equal(t, []byte{frameFinish}, <-firstFrame)
	})
}
