package consensus

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mipic/haystore/internal/sys/logqueue"
)

const (
	// corruptionMarkerName is an empty file in the data directory of a member that has found its database corrupt.
	corruptionMarkerName = "corrupt"
	// maxBackgroundFailureCount consecutive flushes or compactions may fail. Pebble repeats them without delay or end.
	maxBackgroundFailureCount = 10
)

// ErrCorrupt is returned by Open for a data directory with the corruption marker.
var ErrCorrupt = errors.New("an earlier process found the database corrupt")

// newFailureListener ends the process once its database is corrupt, or can no longer be written.
func newFailureListener(fs vfs.FS, options Options) *pebble.EventListener {
	var failureCount atomic.Int32
	var isCorrupt atomic.Bool
	resetAfterSuccess := func(err error) {
		if err == nil {
			failureCount.Store(0)
		}
	}
	return &pebble.EventListener{
		FlushEnd:      func(info pebble.FlushInfo) { resetAfterSuccess(info.Err) },
		CompactionEnd: func(info pebble.CompactionInfo) { resetAfterSuccess(info.Err) },
		BackgroundError: func(err error) {
			options.Logger.Error("background work of the database failed", "error", err.Error())
			if failureCount.Add(1) > maxBackgroundFailureCount && !isCorrupt.Load() {
				if options.HandleFatalError != nil {
					options.HandleFatalError(err)
				}
				options.Logger.Error("cannot write the database; repair the disk of data_dir, and start the member again", "data_dir", options.DataDirectory)
				logqueue.ExitProcess(1)
			}
		},
		DataCorruption: func(info pebble.DataCorruptionInfo) {
			options.Logger.Error("the database is corrupt; replace this member", "path", info.Path, "error", info.Details.Error())
			// Without the marker, the next process runs until it reads the same block.
			if marker, err := fs.Create(fs.PathJoin(options.DataDirectory, corruptionMarkerName), vfs.WriteCategoryUnspecified); err == nil {
				_ = marker.Close()
			}
			if options.HandleCorruption == nil {
				logqueue.ExitProcess(1)
			}
			isCorrupt.Store(true)
			options.HandleCorruption()
		},
	}
}

func checkCorruptionMarker(fs vfs.FS, dataDirectory string) error {
	path := fs.PathJoin(dataDirectory, corruptionMarkerName)
	if _, err := fs.Stat(path); err == nil {
		return fmt.Errorf("%s exists, because %w: empty data_dir, and start the member again", path, ErrCorrupt)
	}
	return nil
}
