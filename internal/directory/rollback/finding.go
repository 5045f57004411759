package rollback

import (
	"context"
	"fmt"
	"path/filepath"
	"strconv"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/replicated"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// verifiedFileName has the last incarnation that followed a rollback and that the member has verified. An absent, corrupt or
// old file only prolongs a refusal.
const verifiedFileName = "verified-incarnation"

func (g *Guard) loadVerifiedIncarnation() {
	content, _ := vfs.ReadFile(g.FileSystem, filepath.Join(g.DataDirectory, verifiedFileName))
	incarnation, _ := strconv.ParseUint(string(content), 16, 64)
	g.verifiedIncarnation.Store(incarnation)
}

// saveVerifiedIncarnation ends hasFoundRollback once the member is verified.
func (g *Guard) saveVerifiedIncarnation() {
	incarnation := uint64(g.State.GetMeta().Incarnation)
	if !g.hasFoundRollback() || !g.State.CanAttestHistory() {
		return
	}
	g.verifiedIncarnation.Store(incarnation)
	if err := vfs.WriteFileAtomically(g.FileSystem, filepath.Join(g.DataDirectory, verifiedFileName), fmt.Appendf(nil, "%x", incarnation)); err != nil {
		g.Logger.Warn("cannot save the verification; the next restart of both sites may need all nodes", "error", err)
	}
}

// hasFoundRollback reports whether a rollback has begun the current incarnation, and the member has yet to verify that one.
func (g *Guard) hasFoundRollback() bool {
	meta := g.State.GetMeta()
	return meta.Origin != 0 && uint64(meta.Incarnation) != g.verifiedIncarnation.Load()
}

// countCheckedNodes returns the number of the site's nodes whose marks this member has checked, and that of all.
func (g *Guard) countCheckedNodes() (checkedCount, nodeCount int) {
	g.State.ReadTopology(func(topology *replicated.Topology) {
		for name, node := range topology.Nodes {
			if node.Removed {
				continue
			}
			nodeCount++
			if _, isChecked := g.checkedNodes.Load(name); isChecked {
				checkedCount++
			}
		}
	})
	return checkedCount, nodeCount
}

// FillDescription tells the other site what hasCheckedEnoughNodes needs there.
func (g *Guard) FillDescription(response *protocol.DescribeDirectoryResponse) {
	checkedCount, nodeCount := g.countCheckedNodes()
	response.IsUnverified, response.HasFoundRollback, response.HasCheckedAllNodes = !g.State.CanAttestHistory(), g.hasFoundRollback(), checkedCount == nodeCount
}

// hasCheckedEnoughNodes reports whether two unverified directories count as current. That takes the marks of a majority of
// this site's nodes, if it has any. After a rollback it takes all nodes of both sites, since each may be the last with a lost tombstone.
func (g *Guard) hasCheckedEnoughNodes(ctx context.Context) bool {
	checkedCount, nodeCount := g.countCheckedNodes()
	if g.hasFoundRollback() || g.peer.HasFoundRollback {
		return checkedCount == nodeCount && (g.State.GetMeta().ClusterVersion < cluster.Version6 || g.hasPeerCheckedAllNodes(ctx))
	}
	return checkedCount == nodeCount || 2*checkedCount > nodeCount
}

// hasPeerCheckedAllNodes asks each member, because only the leader gets heartbeats.
func (g *Guard) hasPeerCheckedAllNodes(ctx context.Context) bool {
	return askAnyMember(ctx, g.PeerDirectory.ListMembers(), func(ctx context.Context, member cluster.Endpoint) bool {
		response, err := rpc.Call(ctx, g.PeerDirectory.Client, member, protocol.DescribeDirectory, g.State.GetMeta().Incarnation)
		return err == nil && response.HasCheckedAllNodes && response.Identity.Incarnation == g.peer.Identity.Incarnation
	})
}
