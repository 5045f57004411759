package table_test

import (
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

func TestConcurrentAcceptancesOutlastTheRollbackOfOneSite(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		oldDisks := [2]*vfs.MemFS{f.cloneDisk(cluster.SiteA), f.cloneDisk(cluster.SiteB)}
		f.writeNames(7)
		witness := f.getNodeWitness(cluster.SiteA)
		var delaysSync atomic.Bool
		f.Members[cluster.SiteB][0].WrapDisk = func(disk vfs.FS) vfs.FS {
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "/table/state/") && delaysSync.Swap(false) {
					time.Sleep(500 * time.Millisecond)
				}
				return nil
			}))
		}
		f.StopSite(cluster.SiteB)
		for site := range cluster.Site(2) { // site b's later epoch has the higher versions
			f.restartOnDisk(site, oldDisks[site])
			f.Members[site][0].ExchangeWitness(protocol.TableWitness{SharedVersion: witness.SharedVersion})
			time.Sleep(3 * time.Second)
		}
		f.requireLossError()
		unacceptedDisk := f.cloneDisk(cluster.SiteA)

		// Site a's older tombstone arrives while site b commits its own.
		delaysSync.Store(true)
		var acceptances sync.WaitGroup
		for _, site := range []cluster.Site{cluster.SiteB, cluster.SiteA} {
			acceptances.Go(func() {
				_, err := rpc.CallDirectory(t.Context(), f.directories[site], protocol.AcceptNameLoss, protocol.RangeKey{})
				assert.NoError(t, err)
			})
			time.Sleep(100 * time.Millisecond)
		}
		acceptances.Wait()
		witness = f.getNodeWitness(cluster.SiteB)
		time.Sleep(outboxTrimDelay)
		f.restartOnDisk(cluster.SiteA, unacceptedDisk)
		f.Members[cluster.SiteA][0].ExchangeWitness(protocol.TableWitness{SharedVersion: witness.SharedVersion})
		time.Sleep(20 * time.Second)
		assert.Empty(t, f.getStatus(cluster.SiteA).Directory.Table.Problem)
	})
}
