package table_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
)

// runWithTableFault injects failureCount errors into operations of kind on the table's log in site a. It runs in a child
// process, because a bubble of virtual time cannot end with the blocked goroutines of an abandoned instance.
func runWithTableFault(t *testing.T, kind errorfs.OpKind, failureCount int32, checkOutcome func(*testing.T, *fixture)) {
	const childVariable, passedLine = "HAYSTORE_TEST_FAILS_TABLE_SYNC", "the checks have passed"
	if os.Getenv(childVariable) == "" {
		command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.timeout=3m", "-test.cpu=1") // see .ci/race
		command.Env = append(os.Environ(), childVariable+"=1", "TMPDIR="+t.TempDir())
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s", output)
		require.Contains(t, string(output), passedLine)
		return
	}
	runWithPair(t, 1, func(t *testing.T, f *fixture) {
		var remainingCount atomic.Int32
		f.Members[cluster.SiteA][0].WrapDisk = func(disk vfs.FS) vfs.FS {
			return errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == kind && strings.Contains(op.Path, "/table/state/") && strings.HasSuffix(op.Path, ".log") && remainingCount.Add(-1) >= 0 {
					return syscall.EIO
				}
				return nil
			}))
		}
		base := f.restartWithGarbageDelay(time.Hour)
		f.writeNames(7)
		time.Sleep(outboxTrimDelay) // the database is idle, so no blocked goroutine holds a mutex, which would stop the virtual time
		remainingCount.Store(failureCount)
		go f.writeInSiteA(base, protocol.TableWrite{})
		time.Sleep(time.Minute)
		require.LessOrEqual(t, remainingCount.Load(), int32(0))
		checkOutcome(t, f)
		f.StopSite(cluster.SiteA)
		if !t.Failed() {
			fmt.Println(passedLine)
			os.Exit(0)
		}
	})
}

func requireRecoveredTable(_ *testing.T, f *fixture) {
	f.AwaitService()
	f.writeNames(11)
	f.requireNamesAlone(cluster.SiteA)
}

func TestDirectoryOutlastsAFailedSyncOfItsTable(t *testing.T) {
	runWithTableFault(t, errorfs.OpFileSyncData, 1, requireRecoveredTable)
}

func TestDirectoryOutlastsAFatalErrorOfItsTablesDatabase(t *testing.T) {
	runWithTableFault(t, errorfs.OpFileWrite, 1, requireRecoveredTable)
}

func TestTableStaysStoppedAfterRepeatedFatalErrors(t *testing.T) {
	runWithTableFault(t, errorfs.OpFileSyncData, 3, func(t *testing.T, f *fixture) {
		require.Contains(t, f.getStatus(cluster.SiteA).Directory.Table.Problem, "restart the process, after 3 fatal errors")
	})
}
