package attempts

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const checkTimeout = time.Second

// VolumeRecord is what the directory knows about the volume of an attempt.
type VolumeRecord struct {
	Volume     *state.Volume
	Tombstones *roaring.Bitmap
	// IsAbsent is set if the site has no file of the volume. The other site's stores report to their own directory.
	IsAbsent bool
}

// DecideAttempt returns protocol.AttemptUnverified if a store has to compare the attempt with its record.
func (r VolumeRecord) DecideAttempt(losing protocol.LosingAttempt) protocol.AttemptOutcome {
	switch sequence := losing.Attempt.Key.Sequence; {
	case r.Tombstones.Contains(uint32(sequence)):
		return protocol.AttemptDiscarded
	case sequence < r.Volume.MinLength: // a writer discards its losing attempts before it reports a count that covers them
		return protocol.AttemptKept
	case losing.IsCommitted, r.IsAbsent, r.Volume.IsLengthConfirmed() && sequence >= r.Volume.FinalLength,
		r.Volume.Unacknowledged.Union(r.Volume.AcceptedLoss).ToBitmap().Contains(uint32(sequence)):
		return protocol.AttemptDiscarded
	}
	return protocol.AttemptUnverified
}

// NeedsTombstone reports whether this site commits the tombstone of a discarded attempt.
func (r VolumeRecord) NeedsTombstone(losing protocol.LosingAttempt) bool {
	return !r.Tombstones.Contains(uint32(losing.Attempt.Key.Sequence)) && (!r.IsAbsent || losing.IsCommitted)
}

// checkWithStores waits until each attempt is checked by one store, or absent from a read quorum.
func (d *Discarder) checkWithStores(ctx context.Context, volume *state.Volume, attempts []needle.Attempt) map[needle.Attempt]protocol.AttemptOutcome {
	if len(attempts) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	checked, absentFrom := map[needle.Attempt]protocol.AttemptOutcome{}, map[needle.Attempt][]cluster.ShardID{}
	var calls sync.WaitGroup
	var mutex sync.Mutex
	for _, asked := range d.listWitnesses(volume) {
		calls.Go(func() {
			quorum := volume.Volume.GetReadQuorum(asked.endpoint.Site)
			outcomes, err := rpc.Call(ctx, d.Client, asked.endpoint, protocol.CheckAttempts, protocol.CheckAttemptsRequest{Shard: asked.shard, Attempts: attempts, MayLag: quorum > 1})
			if err != nil || len(outcomes) != len(attempts) {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			for index, attempt := range attempts {
				if asked.isWriter && outcomes[index] != protocol.AttemptSettled {
					outcomes[index] = protocol.AttemptUnverified
				}
				if outcomes[index] == protocol.AttemptAbsent {
					if !slices.Contains(absentFrom[attempt], asked.shard.Shard) { // the clones of a disk count once
						absentFrom[attempt] = append(absentFrom[attempt], asked.shard.Shard)
					}
					if outcomes[index] = protocol.AttemptUnverified; len(absentFrom[attempt]) >= quorum {
						outcomes[index] = protocol.AttemptDiscarded
					}
				}
				checked[attempt] = max(checked[attempt], outcomes[index])
			}
			if !slices.ContainsFunc(attempts, func(attempt needle.Attempt) bool { return checked[attempt] == protocol.AttemptUnverified }) {
				cancel()
			}
		})
	}
	calls.Wait()
	return checked
}

type witness struct {
	endpoint cluster.Endpoint
	shard    metadata.ShardAddress
	// isWriter marks the write replica on the writer's node, which a snapshot rolls back together with the writer.
	isWriter bool
}

func (d *Discarder) listWitnesses(volume *state.Volume) (witnesses []witness) {
	for _, stored := range volume.Shards {
		disk := d.GetDisk(stored.Disk)
		isWriter := stored.WriteReplica && disk.Node == volume.Volume.WriterNode && disk.Endpoint.Site == volume.Volume.ID.GetIncarnation().GetSite()
		if disk.Endpoint.Address != "" {
			witnesses = append(witnesses, witness{disk.Endpoint, metadata.ShardAddress{Volume: volume.Volume.ID, Shard: stored.ID, Disk: disk.LabelID}, isWriter})
		}
	}
	return witnesses
}
