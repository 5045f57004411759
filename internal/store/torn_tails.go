package store

import (
	"context"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const maxTornTailBackoff = 30 * time.Second

// purgeTornTails removes the remains of interrupted appends, until ctx ends.
func (d *Disk) purgeTornTails(ctx context.Context) {
	for backoff := time.Second; ctx.Err() == nil; backoff = min(2*backoff, maxTornTailBackoff) {
		shards := slices.DeleteFunc(d.ListShards(), func(shard *Shard) bool { return !shard.HasTornTail() })
		if len(shards) == 0 {
			d.tornTailAdded.WaitIndefinitely(ctx)
		}
		for _, shard := range shards {
			if err := shard.purgeUnneededTail(ctx); err != nil {
				d.logger.Debug("cannot purge a torn tail", "volume", shard.GetInfo().Volume, "error", err)
			}
		}
		wakeup.Sleep(ctx, backoff)
	}
}

// purgeUnneededTail asks the directory, because only the volume's length distinguishes a torn append from a damaged needle.
func (s *Shard) purgeUnneededTail(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, reportTimeout)
	defer cancel()
	first := cluster.NeedleKey{Volume: s.GetInfo().Volume, Sequence: s.GetState().End}
	if isUnneeded, err := rpc.CallDirectory(ctx, s.Disk.store.directory, protocol.CheckTornTail, first); !isUnneeded {
		return err
	}
	return s.Disk.trackWrite(s.PurgeTornTail)
}
