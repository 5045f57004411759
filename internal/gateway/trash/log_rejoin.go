package trash

import (
	"errors"
	"path/filepath"
	"strconv"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
)

// rejoinFileName has protocol.ListDeletesResponse.RejoinedUnixMilli.
const rejoinFileName = "rejoined"

func (l *Log) getRejoinPath() string { return filepath.Join(filepath.Dir(l.directory), rejoinFileName) }

// RecordRejoin takes each heartbeat's response, and saves the time of the first with HasRejoined. It does not block.
func (l *Log) RecordRejoin(_ protocol.HeartbeatRequest, response protocol.HeartbeatResponse) {
	if !response.HasRejoined || response.SiteUnixMilli == 0 || l.hasRejoined.Swap(true) {
		return
	}
	go func() {
		path, encoded := l.getRejoinPath(), strconv.AppendInt(nil, response.SiteUnixMilli, 10)
		if err := errors.Join(vfs.CreateDirectories(l.fileSystem, filepath.Dir(path)), vfs.WriteFileAtomically(l.fileSystem, path, encoded)); err != nil {
			l.logger.Warn("cannot record that the node has the name of a removed one", "path", path, "error", err)
		}
	}()
}

// GetRejoinedUnixMilli returns the time that RecordRejoin has saved, or zero if it is absent or unreadable.
func (l *Log) GetRejoinedUnixMilli() int64 {
	encoded, readErr := vfs.ReadFile(l.fileSystem, l.getRejoinPath())
	unixMilli, err := strconv.ParseInt(string(encoded), 10, 64)
	if readErr != nil || err != nil {
		return 0
	}
	return unixMilli
}
