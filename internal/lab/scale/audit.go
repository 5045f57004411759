package scale

import (
	"context"
	"time"

	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// measureAudits records how long the leader takes for its first audit, for a later one, and for the check of a rack.
func (s *shard) measureAudits(ctx context.Context, events map[string]time.Duration) {
	measureCall := func(event string, call func() error) {
		startedAt := time.Now()
		if events[event] = unreached; call() == nil {
			events[event] = time.Since(startedAt)
		}
	}
	for _, event := range []string{"the first audit ends", "the next audit ends"} {
		measureCall(event, func() error {
			_, err := rpc.CallDirectory(ctx, s.directory, protocol.AuditVolumes, protocol.PageRequest{})
			return err
		})
	}
	measureCall("a rack is checked", func() error {
		_, err := rpc.CallDirectory(ctx, s.directory, protocol.CheckRestart, protocol.CheckRestartRequest{Rack: s.nodes[0].node.Rack})
		return err
	})
}
