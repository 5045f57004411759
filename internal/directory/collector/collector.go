package collector

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/panics"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// maxConcurrentWriters also bounds the disks that a pass reads at once.
	maxConcurrentWriters = 64
	// maxFirstPassDelay keeps frequent elections from postponing every pass.
	maxFirstPassDelay = 5 * time.Minute
)

// Volume is the directory's record of a volume.
type Volume struct {
	cluster.Volume
	// Length is a lower bound, unless IsLengthConfirmed is set. IsExact means that no acknowledged needle lies beyond it.
	Length                     cluster.Sequence
	IsLengthConfirmed, IsExact bool
	// ManifestEnd, unless nil, exceeds the sequence number of every acknowledged manifest.
	ManifestEnd *cluster.Sequence
	Tombstones  *roaring.Bitmap
	// Purgeable has the deleted needles that trash_retention no longer protects.
	Purgeable *roaring.Bitmap
	// Lost has the needles that no shard holds, and that were never acknowledged or have been given up.
	Lost    *roaring.Bitmap
	Holders []cluster.Endpoint
	// HasAbsentHolder means that Holders lacks the store of a recorded shard.
	HasAbsentHolder bool
}

// Site is the collector's access to its directory and nodes.
type Site interface {
	// ListVolumes returns, by writer, the volumes that this site allocated before the call. Given the next of an earlier
	// call as start, it returns only newer ones.
	ListVolumes(ctx context.Context, start cluster.VolumeID) (_ map[cluster.ProcessID][]cluster.VolumeID, next cluster.VolumeID, _ error)
	GetVolume(ctx context.Context, id cluster.VolumeID) (Volume, error)
	// ListPeerHolders returns the stores of the other site that have a shard of volume.
	ListPeerHolders(ctx context.Context, volume cluster.Volume) ([]cluster.Endpoint, error)
	ScanParts(ctx context.Context, store cluster.Endpoint, request protocol.ScanPartsRequest) (protocol.ScanPartsResponse, error)
	// ListPartsInUse asks the volume's writer. isGone means that the directory considers it dead, which may be wrong.
	ListPartsInUse(ctx context.Context, volume cluster.Volume) (parts []cluster.NeedleKey, isGone bool, _ error)
	// DeleteNeedles returns once both sites have committed the tombstones, with discard marks if areDiscards is set.
	DeleteNeedles(ctx context.Context, needles []cluster.NeedleKey, areDiscards bool) error
	// AddIncompleteManifests makes the audit fail while one of the manifests is live.
	AddIncompleteManifests(ctx context.Context, id cluster.VolumeID, manifests metadata.NeedleSet) error
	// SetBlocked commits whether a pass has failed. GetBlockedDuration returns for how long all have, under any leader.
	SetBlocked(ctx context.Context, isBlocked bool) error
	GetBlockedDuration() time.Duration
}

// Collector runs passes for one term of leadership.
type Collector struct {
	site        Site
	logger      *slog.Logger
	isRequested wakeup.Signal

	mutex sync.Mutex
	// Passes are numbered from the random firstPass on, so that another leader's numbers match none.
	firstPass, nextPass, unfinishedPass uint64
	lastErr                             error
	// forcedPass is the number of the latest pass that was requested with IsForced.
	forcedPass uint64
	// failingSince has the first of the consecutive failures of each writer's sweep.
	failingSince map[cluster.ProcessID]time.Time
	// isSwept has the writers whose sweep has succeeded once.
	isSwept map[cluster.ProcessID]bool
	// inheritedFailingSince, unless zero, comes from earlier leaders. It dates the failures of the first pass that lists the volumes.
	inheritedFailingSince time.Time
}

// New returns a collector, which works while Run runs.
func New(site Site, logger *slog.Logger) *Collector {
	first := 1 + rand.Uint64N(1<<63)
	c := &Collector{
		site: site, logger: logger, isRequested: wakeup.NewSignal(), firstPass: first, nextPass: first, unfinishedPass: first,
		failingSince: map[cluster.ProcessID]time.Time{}, isSwept: map[cluster.ProcessID]bool{},
	}
	if duration := site.GetBlockedDuration(); duration > 0 {
		c.inheritedFailingSince = time.Now().Add(-duration)
	}
	return c
}

// Run starts a pass on request, and otherwise interval after the previous one, until ctx ends.
func (c *Collector) Run(ctx context.Context, interval time.Duration) {
	for c.isRequested.Wait(ctx, min(interval, maxFirstPassDelay)); ctx.Err() == nil; c.isRequested.Wait(ctx, interval) {
		c.mutex.Lock()
		isForced := c.nextPass == c.forcedPass
		c.nextPass++
		c.mutex.Unlock()
		err := c.runPass(ctx, isForced)
		if ctx.Err() != nil {
			return
		}
		if err != nil {
			c.logger.Warn("some volumes were not searched for abandoned parts", "error", err)
		}
		_ = c.site.SetBlocked(ctx, err != nil) // the next pass repeats it
		c.mutex.Lock()
		c.unfinishedPass, c.lastErr = c.nextPass, err
		c.mutex.Unlock()
	}
}

// PollPass serves protocol.CollectParts.
func (c *Collector) PollPass(previous protocol.CollectionPass) protocol.CollectionPass {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous.Number < c.firstPass || previous.Number > c.nextPass {
		if previous.IsForced {
			c.forcedPass = c.nextPass
		}
		c.isRequested.Notify()
		return protocol.CollectionPass{Number: c.nextPass}
	}
	pass := protocol.CollectionPass{Number: previous.Number, IsFinished: previous.Number < c.unfinishedPass}
	if pass.IsFinished && c.lastErr != nil {
		pass.Problem = c.lastErr.Error()
	}
	return pass
}

// HasSweptWriter reports whether a pass of this term has deleted the abandoned parts of writer. It starts the first pass.
func (c *Collector) HasSweptWriter(writer cluster.ProcessID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.nextPass == c.firstPass {
		c.isRequested.Notify()
	}
	return c.isSwept[writer]
}

// runPass sweeps the volumes of every writer, and returns the first error.
func (c *Collector) runPass(ctx context.Context, isForced bool) error {
	volumesByWriter, next, err := c.site.ListVolumes(ctx, 0)
	if err != nil {
		return err
	}
	groups := slices.Collect(slices.Chunk(slices.Sorted(maps.Keys(volumesByWriter)), 1))
	// A volume that a restore found on the stores has no recorded writer, and may hold any writer's needles.
	if _, hasUnknownWriter := volumesByWriter[0]; hasUnknownWriter {
		groups = [][]cluster.ProcessID{slices.Concat(groups...)}
	}
	c.pruneFailures(groups)
	var sweeps errgroup.Group
	sweeps.SetLimit(maxConcurrentWriters)
	for _, writers := range groups {
		sweeps.Go(func() (err error) {
			defer func() { c.recordSweep(writers, err) }()
			defer panics.Recover("collection", &err)
			s := sweep{site: c.site, writers: writers, nextVolume: next, isForced: isForced}
			s.addVolumes(volumesByWriter)
			deleted, err := s.deleteAbandonedParts(ctx)
			if err != nil {
				return fmt.Errorf("writer process %s: %w", writers[0], err)
			}
			if len(deleted) > 0 {
				c.logger.Info("deleted abandoned parts", "writer_process", writers[0], "part_count", len(deleted))
			}
			return nil
		})
	}
	err = sweeps.Wait()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.inheritedFailingSince = time.Time{}
	return err
}

// pruneFailures forgets the failures of sweeps that no longer run, such as that of a writer whose volumes are all dropped.
func (c *Collector) pruneFailures(groups [][]cluster.ProcessID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	remaining := map[cluster.ProcessID]time.Time{}
	for _, writers := range groups {
		if since, isFailing := c.failingSince[writers[0]]; isFailing {
			remaining[writers[0]] = since
		}
	}
	c.failingSince = remaining
}

func (c *Collector) recordSweep(writers []cluster.ProcessID, err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if writer := writers[0]; err == nil {
		for _, swept := range writers {
			c.isSwept[swept] = true
		}
		delete(c.failingSince, writer)
	} else if c.failingSince[writer].IsZero() {
		c.failingSince[writer] = cmp.Or(c.inheritedFailingSince, time.Now())
	}
}

// GetBlockedDuration returns the longest time for which every sweep of one writer has failed.
func (c *Collector) GetBlockedDuration() (longest time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !c.inheritedFailingSince.IsZero() {
		return time.Since(c.inheritedFailingSince)
	}
	for _, since := range c.failingSince {
		longest = max(longest, time.Since(since))
	}
	return longest
}
