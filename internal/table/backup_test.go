package table_test

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/table"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// tablelessFS keeps the name table of a directory member from starting.
type tablelessFS struct{ vfs.FS }

func (f tablelessFS) Lock(name string) (io.Closer, error) {
	if strings.Contains(name, "/"+table.DirectoryName+"/") {
		return nil, errors.New("injected failure")
	}
	return f.FS.Lock(name)
}

// isUnmergedBackupIncomplete bootstraps site a beside a site b without a name table, and then stops site b.
func (f *fixture) isUnmergedBackupIncomplete(isNewCluster bool, presented protocol.TableWitness) bool {
	f.StopSite(cluster.SiteA)
	f.StopSite(cluster.SiteB)
	f.Members[cluster.SiteB][0].WrapDisk = func(disk vfs.FS) vfs.FS { return tablelessFS{disk} }
	if isNewCluster {
		f.BootstrapSite(cluster.SiteB)
	} else {
		f.StartSite(cluster.SiteB)
	}
	f.BootstrapSite(cluster.SiteA)
	time.Sleep(20 * time.Second)
	f.StopSite(cluster.SiteB)
	require.True(f.t, f.getStatus(cluster.SiteA).Directory.Imported)
	f.Members[cluster.SiteA][0].ExchangeWitness(presented)
	page, err := rpc.CallDirectory(f.t.Context(), f.NewMemberClient(cluster.SiteA), protocol.ScanTable, nil)
	require.NoError(f.t, err)
	return page.IsIncomplete
}

func TestBackupOfAnUnmergedTableIsCompleteOnlyInANewCluster(t *testing.T) {
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		witness := f.getNodeWitness(cluster.SiteA)
		require.True(t, f.isUnmergedBackupIncomplete(false, protocol.TableWitness{}), "a rebuilt directory")
		require.True(t, f.isUnmergedBackupIncomplete(true, witness), "two new directories whose node has seen names")
		require.False(t, f.isUnmergedBackupIncomplete(true, protocol.TableWitness{}), "a new cluster")
	})
}
