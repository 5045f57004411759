package writer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/objectid"
	"github.com/mipic/haystore/internal/replication"
	"github.com/mipic/haystore/internal/rpc"
)

const (
	allocateTimeout = 4 * time.Second
	// openTimeout lets an upload that waits for a volume outlast one stalled store.
	openTimeout = 2 * time.Second
	// overloadedOpenTimeout is longer, because an abandoned volume costs a seal, removals and another opening.
	overloadedOpenTimeout = 10 * time.Second
)

// addVolume allocates a volume, creates its replicas and adds it to the lane. It reports whether it succeeded.
func (l *lane) addVolume(ctx context.Context, request rpc.AllocateVolumeRequest) bool {
	err := l.allocateAndOpen(ctx, request)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if err != nil && l.lastAllocationErr == nil && ctx.Err() == nil {
		l.options.Logger.Warn("cannot open a volume", "error", err)
	}
	l.lastAllocationErr = err
	return err == nil
}

func (l *lane) allocateAndOpen(ctx context.Context, request rpc.AllocateVolumeRequest) error {
	allocateCtx, cancel := context.WithTimeout(ctx, allocateTimeout)
	defer cancel()
	sent := time.Now()
	allocation, err := rpc.AllocateVolume.CallDirectory(allocateCtx, l.options.Directory, request)
	if err != nil {
		return err
	}
	l.options.Link.RecordRoundTrip(sent)
	volume := &openVolume{
		Volume: allocation.Volume, signer: objectid.NewSigner(allocation.Key),
		endpoints: allocation.Endpoints, maxBytes: allocation.MaxBytes, isSpare: request.Spare, lastUsed: time.Now(),
	}
	l.metrics.openVolumes.Inc()
	err = l.openReplicas(ctx, volume)

	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch {
	case volume.isClosed:
		return errors.Join(fmt.Errorf("a replica of volume %s failed during opening", volume.ID), err)
	case err != nil:
		l.closeVolumeLocked(volume, closedFailed)
		return err
	}
	l.volumes = append(l.volumes, volume)
	l.notifyWaitersLocked()
	return nil
}

// openReplicas opens a sink for each local replica, and one for both remote replicas, so that each needle
// crosses the link once.
func (l *lane) openReplicas(ctx context.Context, volume *openVolume) error {
	ctx, cancel := context.WithTimeout(ctx, overloadedOpenTimeout)
	defer cancel()
	// An overload may begin during the opening, or be the reason for it.
	defer time.AfterFunc(openTimeout, func() {
		if !l.options.IsOverloaded() {
			cancel()
		}
	}).Stop()
	getReplica := func(at replicaIndex) replication.Replica {
		return replication.Replica{
			Target: replication.Target{
				Endpoint: volume.endpoints[at.site][at.position],
				Request:  rpc.OpenAppendRequest{Volume: volume.ID, Salt: volume.Salt, Original: volume.Originals[at.site][at.position]},
			},
			Observe: func(durableCount cluster.Sequence, err error) { l.recordProgress(volume, at, durableCount, err) },
		}
	}
	local := l.options.Node.Endpoint.Site
	chains := [][]replicaIndex{{{local, 0}}, {{local, 1}}, {{local.GetPeer(), 0}, {local.GetPeer(), 1}}}
	errs := make([]error, len(chains))
	var openings sync.WaitGroup
	for index, chain := range chains {
		openings.Go(func() {
			var relay *replication.Replica
			if len(chain) > 1 {
				relay = new(getReplica(chain[1]))
			}
			sink, err := l.openSink(ctx, getReplica(chain[0]), relay)
			l.mutex.Lock()
			defer l.mutex.Unlock()
			switch {
			case err != nil:
				errs[index] = err
				for _, at := range chain {
					l.avoided[at.site][volume.getNode(at)] = time.Now()
				}
			case volume.isClosed:
				sink.Close()
			default:
				volume.sinks = append(volume.sinks, sink)
			}
		})
	}
	openings.Wait()
	return errors.Join(errs...)
}

func (l *lane) openSink(ctx context.Context, receiver replication.Replica, relay *replication.Replica) (rpc.AppendSink, error) {
	if receiver.Request.Original.Process == l.options.Node.Process && l.options.Store != nil {
		return l.options.Store.OpenAppend(ctx, receiver.Request, receiver.Observe)
	}
	return replication.OpenStream(ctx, l.options.Directory.Client, receiver, relay)
}
