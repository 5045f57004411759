package table_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/testing/knownbug"
)

func TestDirectoryOutlastsAFailedSyncOfItsTable(t *testing.T) {
	const childVariable, injectedLine, survivedLine = "HAYSTORE_TEST_FAILS_TABLE_SYNC", "the sync fails", "the directory answers"
	if os.Getenv(childVariable) == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
		command.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+t.TempDir())
		output, _ := command.Output() // the lines show how far the child got
		require.Contains(t, string(output), injectedLine)
		knownbug.ExpectFailure(t, "table-failure-ends-directory", func(t require.TestingT) { require.Contains(t, string(output), survivedLine) })
		return
	}
	runWithPair(t, 1, func(_ *testing.T, f *fixture) {
		var failsSync atomic.Bool
		f.Members[cluster.SiteA][0].WrapDisk = func(disk vfs.FS) vfs.FS {
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSyncData && strings.Contains(op.Path, "/table/state/") && failsSync.Swap(false) {
					fmt.Println(injectedLine)
					return syscall.EIO
				}
				return nil
			}))
		}
		base := f.restartWithGarbageDelay(0)
		failsSync.Store(true)
		f.writeInSiteA(base, protocol.TableWrite{})
		f.getStatus(cluster.SiteA)
		fmt.Println(survivedLine)
	})
}
