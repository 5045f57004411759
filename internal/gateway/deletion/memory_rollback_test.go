package deletion

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/gateway/snapshotguard/snapshotguardtest"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func newWriterCount(needleCount uint32) protocol.WriterCount {
	return protocol.WriterCount{Volume: 1, CommittedCount: cluster.Sequence(needleCount), AppendedCount: cluster.Sequence(needleCount)}
}

// rollbackFixture has a writer that remembers 5 needles, and a directory that has recorded 9.
type rollbackFixture struct {
	*fixture
	rememberedCount, tombstoneCount atomic.Uint32
	// isOvertaken makes the writer commit the other needles during the first call.
	isOvertaken atomic.Bool
}

func newRollbackFixture(t *testing.T) *rollbackFixture {
	f, servers := &rollbackFixture{fixture: newFixture(t)}, rpctest.NewMemoryCluster(t)
	local, _ := servers.StartServer(cluster.SiteA, cluster.DirectoryRole, func(server *rpc.Server) { rpc.Handle(server, protocol.DeleteNeedles, f.serveConditionalDelete) })
	f.directory, f.WriterHistory = rpc.NewDirectoryClient(servers.NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, []string{local.Address}), f
	f.rememberedCount.Store(5)
	return f
}

func (f *rollbackFixture) ListCounts() ([]protocol.WriterCount, func()) {
	return []protocol.WriterCount{newWriterCount(f.rememberedCount.Load())}, func() {}
}

func (f *rollbackFixture) serveConditionalDelete(_ context.Context, request protocol.DeleteNeedlesRequest) (response protocol.DeleteNeedlesResponse, _ error) {
	if f.isOvertaken.Load() {
		f.rememberedCount.Store(9)
	}
	if recorded := newWriterCount(9); len(request.WriterCounts) > 0 && recorded.ExceedsCount(request.WriterCounts[0]) {
		response.GreaterCounts = append(response.GreaterCounts, recorded)
	} else {
		f.tombstoneCount.Add(uint32(len(request.Needles)))
	}
	return response, nil
}

func TestRolledBackProcessAndItsSuccessorDiscardNothing(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f, memory := newRollbackFixture(t), vfs.NewMemory()
		f.LoadOrphans(memory, "/")
		f.startLoop(f.mirrorOrphans)
		f.startLoop(f.sendOrdinaryBatches)
		<-f.queueOrphans(makeKeys(5))
		f.sendOrphans(t.Context())
		require.Zero(t, f.tombstoneCount.Load())
		f.DiscardNeedlesDurably(t.Context(), makeKeys(6)...)
		require.ErrorIs(t, f.CommitDiscards(t.Context(), makeKeys(7)...), errMemoryRollback)
		require.Zero(t, f.tombstoneCount.Load())
		require.Empty(t, readOrphansAfterPowerLoss(f.file, memory.CloneAfterPowerLoss(0, 0)))
		require.ErrorIs(t, f.WatchRollback(t.Context()), errMemoryRollback)
		require.NoError(t, f.DeleteRequestedNeedles(t.Context(), metadata.DeleteRequest{}, makeKeys(8)...))
	})
}

func TestDiscardIsRepeatedAfterAReportHasOvertakenIt(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := newRollbackFixture(t)
		f.isOvertaken.Store(true)
		f.startLoop(f.sendOrdinaryBatches)
		require.NoError(t, f.CommitDiscards(t.Context(), makeKeys(5)...))
		require.EqualValues(t, 1, f.tombstoneCount.Load())
	})
}

func TestResumedProcessDiscardsNoNeedleOfAnUploadInProgress(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f, machine := newRollbackFixture(t), snapshotguardtest.NewMachine()
		f.Resumption = machine.Guard
		f.rememberedCount.Store(9) // no count reveals the rollback
		f.startLoop(f.sendOrdinaryBatches)
		kept := makeKeys(5)
		machine.ResumeFromSnapshot(kept...)
		f.DiscardNeedles(kept...)
		f.sendOrphans(t.Context())
		require.Empty(t, f.orphans)
		require.NoError(t, f.CommitDiscards(t.Context(), kept...))
		require.Zero(t, f.tombstoneCount.Load())

		require.NoError(t, f.CommitDiscards(t.Context(), append(makeKeys(6), kept...)...))
		require.EqualValues(t, 1, f.tombstoneCount.Load())
		require.NoError(t, f.DeleteRequestedNeedles(t.Context(), metadata.DeleteRequest{}, kept...))
		require.EqualValues(t, 2, f.tombstoneCount.Load())
	})
}
