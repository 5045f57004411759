package consensus

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/mipic/haystore/internal/sys/logqueue"
)

// exitOnFullDisk returns a file system on which the first ENOSPC ends the process, which is as safe as a crash. Pebble
// cannot return that error: it panics if its log fails, and retries a flush without delay or end, even within Open.
func exitOnFullDisk(fs vfs.FS, dataDirectory string, logger *slog.Logger) vfs.FS {
	return vfs.OnDiskFull(fs, func() {
		logger.Error("no space left on the disk of data_dir; free some outside data_dir, and start the member again", "data_dir", dataDirectory)
		// The next start has to write before it discards an incomplete snapshot.
		_ = fs.RemoveAll(fs.PathJoin(dataDirectory, stagingDirectoryName))
		logqueue.ExitProcess(1)
	})
}
