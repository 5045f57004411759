package names_test

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func TestWitnessKeepsItsHighestVersionAndIgnoresACorruptOrForeignFile(t *testing.T) {
	directory, clusterID := t.TempDir(), "first"
	path := filepath.Join(directory, "name-version")
	runWitness := func(receivedVersion uint64) (presentedVersion uint64) {
		witness, request := names.OpenWitness(vfs.OS{}, directory, clusterID, slog.New(slog.DiscardHandler)), protocol.HeartbeatRequest{}
		witness.FillHeartbeat(&request)
		witness.HandleHeartbeat(request, protocol.HeartbeatResponse{Table: protocol.TableWitness{SharedVersion: receivedVersion}})
		ctx, cancel := context.WithCancel(t.Context())
		cancel()
		witness.Run(ctx)
		return request.Table.SharedVersion
	}
	require.Zero(t, runWitness(0))
	require.NoFileExists(t, path)
	require.Zero(t, runWitness(7))
	require.EqualValues(t, 7, runWitness(5))
	require.EqualValues(t, 7, runWitness(0))

	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "HSNV0002\x07"+string(make([]byte, 39)), string(content[:len(content)-4]))
	clusterID = "second"
	require.Zero(t, runWitness(0))
	clusterID = "first"
	for _, corrupt := range [][]byte{nil, content[:10], slices.Concat(content[:15], []byte{1}, content[16:])} {
		require.NoError(t, os.WriteFile(path, corrupt, 0o600))
		require.Zero(t, runWitness(0))
	}
}

func TestWriteReturnsOnlyOnceTheWitnessFileHasIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dataDirectory := t.TempDir()
		openWitness := func() *names.Witness {
			return names.OpenWitness(vfs.OS{}, dataDirectory, "cluster", slog.New(slog.DiscardHandler))
		}
		directories := tabletest.StartPair(t, rpctest.NewMemoryCluster(t), 1).NewDirectoryClients(cluster.SiteA)
		witness := openWitness()
		client := names.NewClient(names.Options{Directory: directories[0], PeerDirectory: directories[1], Witness: witness})
		time.AfterFunc(500*time.Millisecond, func() { witness.Run(t.Context()) })
		for _, name := range []string{"first", "second"} {
			_, err := client.CreateBucket(t.Context(), names.Bucket{Name: name})
			require.NoError(t, err)
			var expected, actual protocol.HeartbeatRequest
			witness.FillHeartbeat(&expected)
			openWitness().FillHeartbeat(&actual)
			require.NotZero(t, expected.Table.LatestWrite)
			require.Equal(t, expected, actual)
		}
	})
}

func TestWriteIsNotAcknowledgedWithoutTheWitnessFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dataDirectory := filepath.Join(t.TempDir(), "absent")
		directories := tabletest.StartPair(t, rpctest.NewMemoryCluster(t), 1).NewDirectoryClients(cluster.SiteA)
		witness := names.OpenWitness(vfs.OS{}, dataDirectory, "cluster", slog.New(slog.DiscardHandler))
		client := names.NewClient(names.Options{Directory: directories[0], PeerDirectory: directories[1], Witness: witness})
		requirePendingWrite := func(name string) {
			_, err := client.CreateBucket(t.Context(), names.Bucket{Name: name})
			require.ErrorContains(t, err, "cannot save the version")
			var pending *names.PendingWriteError
			require.ErrorAs(t, err, &pending)
			hasEffect, err := client.CancelWrite(t.Context(), pending.Write)
			require.NoError(t, err)
			require.True(t, hasEffect, "so its object is not discarded")
		}
		requirePendingWrite("hung")
		go witness.Run(t.Context())
		requirePendingWrite("failed")

		require.NoError(t, os.Mkdir(dataDirectory, 0o700))
		time.Sleep(2 * time.Second)
		_, err := client.CreateBucket(t.Context(), names.Bucket{Name: "repaired"})
		require.NoError(t, err)
	})
}

func TestWitnessKeepsEachRangeInABoundedLogAndPresentsItOnceToEachLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rangeCount, roundCount = protocol.MaxPresentedRanges + 100, 40
		dataDirectory := t.TempDir()
		path := filepath.Join(dataDirectory, "name-versions")
		openWitness := func() *names.Witness {
			return names.OpenWitness(vfs.OS{}, dataDirectory, "cluster", slog.New(slog.DiscardHandler))
		}
		witness, received := openWitness(), protocol.RangeWitnesses{Session: 1}
		go witness.Run(t.Context())
		for version := range uint64(roundCount) {
			received.Marks = nil
			for index := range rangeCount {
				received.Marks = append(received.Marks, protocol.RangeMarks{FirstKey: tabletest.MakeObjectKey("b", fmt.Sprintf("%04d", index)), Witness: protocol.TableWitness{SharedVersion: version + 1}})
			}
			witness.HandleHeartbeat(protocol.HeartbeatRequest{}, protocol.HeartbeatResponse{TableRanges: received})
			synctest.Wait()
		}
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		require.Less(t, len(content), 3<<19, "2.4 MB were appended")
		require.NoError(t, os.WriteFile(path, append(content, content[:20]...), 0o600)) // as after a crash

		witness = openWitness()
		collectPresented := func(session uint64) (presented []protocol.RangeMarks) {
			for range 4 {
				var request protocol.HeartbeatRequest
				witness.FillHeartbeat(&request)
				witness.HandleHeartbeat(request, protocol.HeartbeatResponse{TableRanges: protocol.RangeWitnesses{Session: session}})
				presented = append(presented, request.TableRanges.Marks...)
			}
			return presented
		}
		require.Equal(t, received.Marks, collectPresented(1))
		require.Empty(t, collectPresented(1))
		require.Equal(t, received.Marks, collectPresented(2))
	})
}
