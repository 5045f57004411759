package restorelog

import (
	"errors"
	"io/fs"
	"math"
	"strings"
	"time"
)

// FindEndUnix returns protocol.HeartbeatRequest.DisabledLogEndUnix, or math.MaxInt64 if a log is unreadable.
func (l *Log) FindEndUnix() (endUnix int64) {
	for _, log := range []*Log{l, l.Takedowns, l.copyLinks, l.chunkLinks} {
		names, err := l.fileSystem.ListDirectory(log.directory)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return math.MaxInt64
		}
		for _, name := range names {
			if day, err := time.Parse(time.DateOnly, strings.TrimSuffix(name, logSuffix)); err == nil {
				endUnix = max(endUnix, day.AddDate(0, 0, 1).Unix())
			}
		}
	}
	return endUnix
}
