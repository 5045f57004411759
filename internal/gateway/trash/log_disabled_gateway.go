package trash

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

// ReportUnsignedDeletes serves protocol.ListDeletes on a node without a gateway, which has no keys to sign the IDs of its log.
func (l *Log) ReportUnsignedDeletes(_ context.Context, request protocol.ListDeletesRequest) (protocol.ListDeletesResponse, error) {
	if request.ListsCheckpoints {
		return l.ListCheckpoints(request)
	}
	switch ids, next, err := l.ListDeletes(request); {
	case len(ids) > 0:
		return protocol.ListDeletesResponse{Problem: "its log has entries in the time range: restart it with enable_gateway = true"}, nil
	case err != nil:
		return protocol.ListDeletesResponse{Problem: err.Error()}, nil
	default:
		return protocol.ListDeletesResponse{Next: next, RejoinedUnixMilli: l.GetRejoinedUnixMilli()}, nil
	}
}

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
