package consensus_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/consensus"
	"github.com/mipic/haystore/internal/consensus/consensustest"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

var routedMethods = consensus.DeclareMethods("RouterTest")

// runMember opens a member, and runs it until the test ends.
func runMember(t *testing.T, options consensus.Options) *consensus.Group {
	group, err := consensus.Open(options)
	require.NoError(t, err)
	exited := make(chan error)
	go func() { exited <- group.Run(t.Context()) }()
	t.Cleanup(func() {
		require.NoError(t, <-exited)
		require.NoError(t, group.Close())
	})
	return group
}

// The groups have equal member names and addresses. The second member of each starts empty, so it needs a snapshot.
func TestRouterSeparatesGroups(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), consensustest.Timeout)
		defer cancel()
		network, fs := rpctest.NewMemoryCluster(t), vfs.NewMem()
		members := []consensus.Member{{Name: "founder", Address: "founder:1"}, {Name: "joiner", Address: "joiner:1"}}
		var routers []*consensus.Router
		for _, member := range members {
			routers = append(routers, consensus.NewRouter(routedMethods))
			network.ServeListener(network.Network.Listen(member.Address), cluster.SiteA, cluster.DirectoryRole, routers[len(routers)-1].RegisterHandlers)
		}
		newOptions := func(index int, key consensus.GroupKey, dataDirectory string) consensus.Options {
			return consensus.Options{
				Config: consensustest.NewConfig(), FS: fs, DataDirectory: dataDirectory, Self: members[index], Seeds: []string{members[0].Address},
				StateMachine: &mapMachine{}, Client: network.NewClient(cluster.SiteA, cluster.DirectoryRole), Logger: slog.New(slog.DiscardHandler),
				Router: routers[index], Key: key,
			}
		}
		var groups [3][2]*consensus.Group
		for key := range groups {
			require.NoError(t, consensus.Bootstrap(fs, fmt.Sprint("founder", key), members[0].Name, members[:1]))
			for index, member := range members {
				groups[key][index] = runMember(t, newOptions(index, consensus.GroupKey(key), fmt.Sprint(member.Name, key)))
			}
		}
		_, err := consensus.Open(newOptions(1, 2, "duplicate"))
		require.ErrorContains(t, err, "key 2 is already open")
		for key, group := range groups {
			_, err := group[0].AwaitLeadership(ctx)
			require.NoError(t, err)
			_, err = group[0].Propose(ctx, fmt.Append(nil, "key=", key))
			require.NoError(t, err)
			require.NoError(t, group[0].AddMember(ctx, members[1]))
			require.NoError(t, group[1].AwaitReadBarrier(ctx))
			require.NoError(t, group[1].View(func(reader pebble.Reader) error {
				value, closer, err := reader.Get([]byte("key"))
				require.NoError(t, err)
				require.Equal(t, fmt.Sprint(key), string(value))
				return closer.Close()
			}))
		}
	})
}
