package writer_test

import (
	"bytes"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/remotesite"
	"github.com/mipic/haystore/internal/gateway/writer"
	"github.com/mipic/haystore/internal/needle"
	"github.com/mipic/haystore/internal/needle/needletest"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/units"
	"github.com/mipic/haystore/internal/waittest"
)

const largeVolume = 1 << 40

func (f *fixture) tryAppend(length int) (cluster.NeedleKey, error) {
	draft := needletest.NewDraft(needletest.GenerateContent(uint64(length), length), "")
	defer draft.Release()
	receipt, err := f.writer.Append(f.t.Context(), draft)
	return receipt.Needle, err
}

// appendDurably asserts that an append succeeds, and only after four stores have confirmed it.
func (f *fixture) appendDurably(length int) cluster.NeedleKey {
	key, err := f.tryAppend(length)
	assert.NoError(f.t, err)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	assert.Len(f.t, f.holders[key], 4)
	return key
}

func (f *fixture) waitUntil(description string, condition func() bool) {
	waittest.WaitUntil(f.t, description, func() bool {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		return condition()
	})
}

func TestSealsCoverEveryAcknowledgedNeedleWhileStoresDie(t *testing.T) {
	t.Parallel()
	f := startFixture(t, writer.DefaultConfig(), 1<<20)
	const clientCount, appendCount = 8, 100
	keys := make([]cluster.NeedleKey, clientCount*appendCount)
	targets := map[int]string{20: "a1", 50: "b0", 80: "b2"}
	var clients sync.WaitGroup
	for client := range clientCount {
		clients.Go(func() {
			for index := range appendCount {
				if target, exists := targets[index]; exists && client == 0 {
					f.stopNodes[target]()
				}
				keys[client*appendCount+index] = f.appendDurably(index * 300)
			}
		})
	}
	clients.Wait()
	f.stopWriter()

	f.mutex.Lock()
	defer f.mutex.Unlock()
	isIssued := map[cluster.NeedleKey]bool{}
	for _, key := range keys {
		require.False(t, isIssued[key] || f.tombstones[key], "needle %s was issued twice or discarded", key)
		isIssued[key] = true
		if count, isSealed := f.seals[key.Volume]; isSealed {
			require.Less(t, key.Sequence, count)
		}
	}
	require.Greater(t, len(f.seals), 8)
	for volume, count := range f.seals {
		if count > 0 {
			require.Len(t, f.holders[cluster.NeedleKey{Volume: volume, Sequence: count - 1}], 4)
		}
	}
}

func TestAppendIsHedgedAroundAStalledStore(t *testing.T) {
	for _, target := range []string{"a0", "a1", "b0", "b1"} {
		t.Run(target, func(t *testing.T) {
			t.Parallel()
			f := startFixture(t, writer.DefaultConfig(), largeVolume)
			first := f.appendDurably(1000)
			f.stallStores(target)
			require.NotEqual(t, first.Volume, f.appendDurably(1000).Volume)

			loser := cluster.NeedleKey{Volume: first.Volume, Sequence: first.Sequence + 1}
			f.waitUntil("the losing needle has a tombstone", func() bool { return f.tombstones[loser] })
			require.True(t, slices.ContainsFunc(f.peers.DrainReports(), func(report rpc.PeerReport) bool {
				return report.Node == target && report.SlowCount > 0
			}))
			f.waitUntil("the stalled volume is sealed before the loser", func() bool { return f.seals[first.Volume] == loser.Sequence })
		})
	}
}

func TestLosingManifestHasATombstoneBeforeTheAcknowledgement(t *testing.T) {
	t.Parallel()
	f := startFixture(t, writer.DefaultConfig(), largeVolume)
	first := f.appendDurably(1000)
	f.stallStores("a1")
	draft := needle.NewDraft(8, "")
	defer draft.Release()
	require.NoError(t, draft.FillContent(bytes.NewReader([]byte("manifest")), 8))
	draft.Header.Kind = needle.KindManifest
	receipt, err := f.writer.Append(t.Context(), draft)
	require.NoError(t, err)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	require.True(t, f.tombstones[cluster.NeedleKey{Volume: first.Volume, Sequence: first.Sequence + 1}])
	require.False(t, f.tombstones[receipt.Needle])
}

func TestAppendOutlastsStallsInBothPrimaryAndSpare(t *testing.T) {
	t.Parallel()
	f := startFixture(t, writer.DefaultConfig(), largeVolume)
	f.appendDurably(1000)
	f.waitUntil("the spare is allocated", func() bool { return len(f.volumes) >= 2 })
	f.stallStores("a1", "b3")
	require.Greater(t, f.appendDurably(1000).Volume, cluster.VolumeID(2))
}

func TestOverloadedGatewayKeepsItsVolumes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, writer.DefaultConfig(), largeVolume)
	f.appendDurably(1000)
	f.waitUntil("the spare is allocated", func() bool { return len(f.volumes) == 2 })
	f.isOverloaded.Store(true)
	f.stallStores("a0", "a1", "a2", "a3")
	time.AfterFunc(7*time.Second, func() { f.stallStores() }) // longer than a volume may lag behind another
	require.LessOrEqual(t, f.appendDurably(1000).Volume, cluster.VolumeID(2))
	f.mutex.Lock()
	defer f.mutex.Unlock()
	require.Len(t, f.volumes, 2)
	require.Empty(t, f.seals)
}

func TestLinkOutageRefusesAppendsAndSuspendsVolumes(t *testing.T) {
	t.Parallel()
	f := startFixture(t, writer.DefaultConfig(), largeVolume)
	first := f.appendDurably(1000)
	f.stallStores("b0", "b1", "b2", "b3", "b4", "b5", "b6", "b7")
	for range 2 { // one in flight, one new
		_, err := f.tryAppend(1000)
		require.ErrorIs(t, err, remotesite.ErrLinkDown)
	}
	time.Sleep(7 * time.Second) // longer than a volume may be stalled while the link is up
	f.stallStores()
	waittest.WaitUntil(t, "the first volume takes appends again", func() bool {
		key, err := f.tryAppend(1000)
		return err == nil && key.Volume == first.Volume
	})
}

func TestImagesAndClipsUseSeparateVolumesThatSealWhenIdle(t *testing.T) {
	t.Parallel()
	f := startFixture(t, writer.Config{VolumeIdleTimeout: units.Duration(time.Second)}, largeVolume)
	image, clip := f.appendDurably(1000), f.appendDurably(2<<20)
	require.NotEqual(t, image.Volume, clip.Volume)
	f.waitUntil("all volumes are sealed", func() bool { return len(f.seals) == len(f.volumes) })
	require.NotEqual(t, image.Volume, f.appendDurably(1000).Volume)
}
