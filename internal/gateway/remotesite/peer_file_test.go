package remotesite

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestRestartedMonitorReachesItsPeersWithoutTheirDirectory(t *testing.T) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		const directory, path = "/gateway", "/gateway/peers"
		f, disk := newFixture(t), vfs.NewMemory()
		f.startMonitor()
		f.running.Go(func() { f.PersistPeers(t.Context(), disk, directory) })
		waittest.WaitUntil(t, "the peers are saved", func() bool {
			peers, _ := f.loadPeers(disk, path)
			return len(peers) == 2
		})

		f.sample.Store(nil)
		restarted := &fixture{t: t, Monitor: NewMonitor(f.directory, f.logger)}
		f.running.Go(func() { restarted.Run(t.Context()) })
		f.running.Go(func() { restarted.PersistPeers(t.Context(), disk, directory) })
		restarted.waitForProber(f.first)
		require.ElementsMatch(t, []string{"first", "second"}, listNames(restarted.ListPeers()))

		require.NoError(t, vfs.WriteFileAtomically(disk, path, []byte("corrupt")))
		_, err := f.loadPeers(disk, path)
		require.ErrorContains(t, err, "checksum")
	})
}
