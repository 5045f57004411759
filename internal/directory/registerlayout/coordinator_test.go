package registerlayout

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/protocol"
)

// A node that became a member before its first reply would count as restarted.
func TestRefusedReportIsNotRecorded(t *testing.T) {
	c, received := &Coordinator{state: &replicated.State{}, reports: map[string]report{}}, protocol.RegisterReport{LogID: 1}
	_, err := c.SyncLayout(received)
	require.ErrorContains(t, err, "has not loaded")
	require.Empty(t, c.reports)

	c.startedAt = time.Now()
	_, err = c.SyncLayout(received)
	require.NoError(t, err)
	require.Len(t, c.reports, 1)
}

func TestNodeThatMissedVersion2LearnsOfItsKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Coordinator{state: &replicated.State{}, reports: map[string]report{}, startedAt: time.Now()}
		syncLayout := func(received protocol.RegisterReport) bool {
			update, err := c.SyncLayout(received)
			require.NoError(t, err)
			return update.HasVersion2Keys
		}
		require.False(t, syncLayout(protocol.RegisterReport{Node: "new"}))
		syncLayout(protocol.RegisterReport{Node: "upgraded", HasVersion2Keys: true})
		require.True(t, syncLayout(protocol.RegisterReport{Node: "new"}))
		time.Sleep(reportTimeout)
		require.False(t, syncLayout(protocol.RegisterReport{Node: "new"}))
	})
}

// Each revision restarts and removes random nodes of a large site, or reports their transfers.
func TestNodeGetsASmallChangeThatReproducesTheLayout(t *testing.T) {
	c, random, nodes := &Coordinator{state: &replicated.State{}, reports: map[string]report{}}, rand.New(rand.NewPCG(1, 0)), map[string]Node{}
	for index := range 1000 {
		name := fmt.Sprint("a-node-", index)
		nodes[name] = Node{Node: cluster.Node{Name: name, Machine: name, Rack: fmt.Sprint(index / 40), Endpoint: cluster.Endpoint{Address: name + ".example:9001"}}, LogID: random.Uint64()}
	}
	measureSize := func(message any) int {
		encoded, err := cbor.Marshal(message)
		require.NoError(t, err)
		return len(encoded)
	}
	var layouts []*metadata.RegisterLayout
	for round := range 12 {
		for _, name := range slices.Sorted(maps.Keys(nodes)) {
			node := nodes[name]
			switch draw := random.IntN(1000); {
			case round == 0:
			case draw < 2 && round%3 == 1:
				node.StartRevision, node.IsRemoved = c.layout.Revision, draw == 0
			case draw < 500 || round%3 == 0:
				node.TransferredEpoch = c.layout.GetEpoch()
			}
			nodes[name] = node
		}
		next := PlanLayout(c.layout, nodes, 0)
		if next == c.layout {
			continue
		}
		c.setLayout(next)
		for index, base := range layouts {
			update, err := c.SyncLayout(protocol.RegisterReport{Revision: base.Revision, AcceptsChange: true})
			require.NoError(t, err)
			if len(layouts)-index > maxEarlierLayoutCount {
				require.Equal(t, protocol.RegisterLayoutUpdate{Revision: next.Revision, Layout: next}, update)
				continue
			}
			require.Less(t, measureSize(update), measureSize(next)/20)
			applied, err := base.ApplyChange(update.Change)
			require.NoError(t, err)
			require.Equal(t, next, applied)
			for _, other := range []*metadata.RegisterLayout{nil, {}, {Members: make([]metadata.RegisterMember, len(base.Members))}} {
				_, err = other.ApplyChange(update.Change)
				require.ErrorIs(t, err, metadata.ErrOtherBase)
			}
			update, err = c.SyncLayout(protocol.RegisterReport{Revision: base.Revision})
			require.NoError(t, err)
			require.Equal(t, protocol.RegisterLayoutUpdate{Revision: next.Revision, Layout: next}, update)
		}
		layouts = append(layouts, next)
	}
	require.Greater(t, len(layouts), maxEarlierLayoutCount+1)
}
