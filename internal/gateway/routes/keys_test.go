package routes

import (
	"context"
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

func serveKeys(keys ...cluster.Key) func(*rpc.Server) {
	return func(server *rpc.Server) {
		rpc.Handle(server, protocol.GetKeys, func(context.Context, protocol.Empty) (protocol.GetKeysResponse, error) {
			return protocol.GetKeysResponse{Keys: keys}, nil
		})
	}
}

func TestOneDirectoryCannotProveAKeyUnknown(t *testing.T) {
	volume := cluster.NewVolumeID(testKey.GetIncarnation(), 1)
	openMap := func(own, peer func(*rpc.Server)) *Map {
		options := newOptions(t, own)
		options.PeerDirectory = newOptions(t, peer).Directory
		return Open(options)
	}
	for _, m := range []*Map{openMap(serveKeys(), registerNothing), openMap(registerNothing, serveKeys())} {
		_, err := m.FindKey(volume)
		require.Error(t, err)
		require.NotErrorIs(t, err, ErrUnknownKey)
	}
	for _, m := range []*Map{openMap(serveKeys(), serveKeys(testKey)), openMap(serveKeys(testKey), registerNothing)} {
		waittest.WaitUntil(t, "the key is found", func() bool {
			_, err := m.FindKey(volume)
			require.NotErrorIs(t, err, ErrUnknownKey)
			return err == nil
		})
	}
}

func TestUnknownKeyIsNoEvidenceWhileBothDirectoriesMayLackEarlierOnes(t *testing.T) {
	for _, flags := range [][2]bool{{true, true}, {true, false}, {false, true}} {
		serveFlag := func(index int) func(*rpc.Server) {
			return func(server *rpc.Server) {
				rpc.Handle(server, protocol.GetKeys, func(context.Context, protocol.Empty) (protocol.GetKeysResponse, error) {
					return protocol.GetKeysResponse{MayLackEarlierKeys: flags[index]}, nil
				})
			}
		}
		options := newOptions(t, serveFlag(0))
		options.PeerDirectory = newOptions(t, serveFlag(1)).Directory
		m := Open(options)
		waittest.WaitUntil(t, "both directories have answered", func() bool { return m.RefreshKeys(nil) == nil })
		waittest.WaitUntil(t, "the key is refused accordingly", func() bool {
			_, err := m.FindKey(cluster.NewVolumeID(testKey.GetIncarnation(), 1))
			if flags[0] && flags[1] {
				require.NotErrorIs(t, err, ErrUnknownKey)
				return true
			}
			return errors.Is(err, ErrUnknownKey)
		})
	}
}

func TestUnknownKeyIsNoEvidenceWhileAStoreIsSkipped(t *testing.T) {
	var hasSkippedStores atomic.Bool
	hasSkippedStores.Store(true)
	options := newOptions(t, func(server *rpc.Server) {
		rpc.Handle(server, protocol.GetKeys, func(context.Context, protocol.Empty) (protocol.GetKeysResponse, error) {
			return protocol.GetKeysResponse{HasSkippedStores: hasSkippedStores.Load()}, nil
		})
	})
	options.PeerDirectory = options.Directory
	m, volume := Open(options), cluster.NewVolumeID(testKey.GetIncarnation(), 1)
	waittest.WaitUntil(t, "the error names the skipped store", func() bool {
		_, err := m.FindKey(volume)
		require.NotErrorIs(t, err, ErrUnknownKey)
		return strings.Contains(err.Error(), "the restore skipped")
	})
	hasSkippedStores.Store(false)
	waittest.WaitUntil(t, "the key is denied", func() bool {
		_, err := m.FindKey(volume)
		return errors.Is(err, ErrUnknownKey)
	})
}

func TestKeyOfAnAllocationIsSavedWithoutTheFeed(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		options, newKey := Options{FS: vfs.NewMemory(), DataDirectory: "/data", Logger: slog.New(slog.DiscardHandler)}, cluster.GenerateKey(cluster.SiteA)
		options.Directory = rpc.NewDirectoryClient(rpctest.NewMemoryCluster(t).NewClient(cluster.SiteA, cluster.NodeRole), cluster.SiteA, nil)
		m := Open(options)
		m.receivePage(newRoutePage(7, 1, 1))
		m.SaveKey(newKey)

		restarted := Open(options)
		require.Equal(t, []cluster.Key{testKey, newKey}, restarted.listKeySources())
		require.EqualValues(t, 7, restarted.cursor.Version)
		m.file.closeFile()
		restarted.file.closeFile()
	})
}
