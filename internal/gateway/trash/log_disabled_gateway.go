package trash

import (
	"context"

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
		return protocol.ListDeletesResponse{Next: next}, nil
	}
}
