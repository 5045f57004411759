package services

import (
	"context"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/store/jobs"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestTargetCommitsNoShardOfAFailedJobWithoutACancellation(t *testing.T) {
	c := newTestCluster(t)
	c.generateRecords(4, 1000)
	c.addReplica(siteA)
	target := c.addNodes(siteA, 1)[0]
	job, buildErrors := c.newJob(metadata.BuildReplicas, target), make(chan error, 1)
	hung, resume := target.hangDisk(vfs.OpRead) // the read-back follows the last pull
	// This proxy fails the job, and never cancels the build.
	job.Targets[0].Endpoint, _ = c.rpc.StartServer(siteA, cluster.NodeRole, func(server *rpc.Server) {
		rpc.Handle(server, jobs.BuildShard, func(_ context.Context, request jobs.BuildRequest) (metadata.ShardReport, error) {
			go func() {
				_, err := rpc.Call(t.Context(), c.gateway, target.endpoint, jobs.BuildShard, request)
				buildErrors <- err
			}()
			select {
			case <-hung:
			case <-t.Context().Done():
			}
			return metadata.ShardReport{}, errors.New("injected failure")
		})
	})
	_, err := rpc.Call(t.Context(), c.caller, target.endpoint, protocol.RunJob, job)
	require.ErrorContains(t, err, "injected failure")
	resume()
	require.Error(t, <-buildErrors)
	require.Empty(t, target.listFiles())
}
