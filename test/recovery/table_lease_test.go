package recovery

import (
	"context"
	"errors"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/test/harness"
)

// The leader is cut off too, so that only its clock can tell it that its lease has ended.
func TestPausedTableLeaderGivesNoStaleAbsence(t *testing.T) {
	c := harness.StartCluster(t, harness.Options{Build: harness.FaultsBuild, NodesPerSite: 2})
	c.GetShell().WaitForStatus("leases are enabled", func(status admin.Status) bool {
		return status.Sites[cluster.SiteA].ClusterVersion.Committed >= cluster.Version6
	})
	c.WaitForNameTables()
	members := c.Sites[cluster.SiteA].Directory
	readBucketRow := func(member *rpc.DirectoryClient) (protocol.TableReadResponse, error) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		return rpc.Call(ctx, member.Client, member.ListMembers()[0], protocol.ReadTable, protocol.TableRead{Ranges: protocol.AllHashRanges, Keys: [][]byte{[]byte("bphotos")}})
	}
	var leader clusterfile.Process
	var leaderClient *rpc.DirectoryClient
	harness.WaitUntil(t, "a follower names the table's leader", func() error {
		for _, follower := range members[:2] {
			response, _ := readBucketRow(c.NewMemberClient(cluster.SiteA, follower))
			for _, leader = range members {
				if leaderClient = c.NewMemberClient(cluster.SiteA, leader); leaderClient.ListMembers()[0].Address == response.LeaderAddress {
					_, err := readBucketRow(leaderClient)
					return err
				}
			}
		}
		return errors.New("no response has LeaderAddress")
	})

	c.SeparateProcess(leader, slices.DeleteFunc(slices.Clone(members), func(member clusterfile.Process) bool { return member.Name == leader.Name })...)
	require.NoError(t, c.SignalProcess(leader.Name, syscall.SIGSTOP))
	client := c.NewNameClient(cluster.SiteA)
	harness.WaitUntil(t, "the bucket is created", func() error {
		if _, err := client.CreateBucket(t.Context(), names.Bucket{Name: "photos"}); !errors.Is(err, names.ErrBucketExists) {
			return err
		}
		return nil
	})
	require.NoError(t, c.SignalProcess(leader.Name, syscall.SIGCONT))
	response, err := readBucketRow(leaderClient)
	require.Error(t, err, "the former leader has answered with %+v", response.Rows)

	c.UnblockTraffic()
	harness.WaitUntil(t, "the former leader answers", func() error {
		response, err = readBucketRow(leaderClient)
		return err
	})
	require.NotZero(t, response.Rows[0].Version)
}
