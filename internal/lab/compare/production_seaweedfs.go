package compare

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// hardDiskType is a tag other than "hdd", with which ec.encode would put the shards on flash too.
	hardDiskType     = "hard"
	flashDiskType    = "ssd"
	coldCollection   = "cold"
	recentCollection = "recent"
	// coldVolumesPerDisk spreads the data shards of the cold volumes evenly over the disks.
	coldVolumesPerDisk = 4
	// heartbeatInterval is the time in which the master learns the volumes' sizes.
	heartbeatInterval = 5 * time.Second
	scrubReadSize     = 512 << 10
	scrubBurstSize    = 32 << 20
)

// tieredSeaweedFS is SeaweedFS with its own tiering: uploads go to flash if there is any, and its ec.encode command
// moves full volumes into 10+4 stripes on the hard disks.
type tieredSeaweedFS struct {
	*testbed
	target         *seaweedTarget
	uploadDiskType string
	scrubbedBytes  atomic.Int64
}

func startTieredSeaweedFS(ctx context.Context, t *testbed) (_ *tieredSeaweedFS, err error) {
	s := &tieredSeaweedFS{testbed: t, uploadDiskType: hardDiskType}
	var volumeArguments [][]string
	for node, names := range t.disks.hardNames {
		paths, types := t.disks.listMountPoints(names...), slices.Repeat([]string{hardDiskType}, len(names))
		// By default a server copies no shard from a loopback address, where all of these listen.
		arguments := []string{"-max=1000", "-maintenanceMBps=20", "-volume.allowUntrustedRemoteEndpoints"}
		if t.profile.hasFlash {
			flash := t.disks.GetMountPoint(t.disks.flashNames[node])
			// Flash comes first, because a server puts a shard that is sent to its first disk on any of them.
			paths, types = slices.Insert(paths, 0, flash), slices.Insert(types, 0, flashDiskType)
			arguments, s.uploadDiskType = append(arguments, "-dir.idx="+flash), flashDiskType
		}
		volumeArguments = append(volumeArguments, slices.Concat(arguments, []string{"-dir=" + strings.Join(paths, ","), "-disk=" + strings.Join(types, ",")}, t.options.peerArguments))
	}
	masterArguments := []string{fmt.Sprint("-volumeSizeLimitMB=", int64(t.profile.getVolumeSize()/units.MiB))}
	if s.target, err = t.options.startSeaweedServers(ctx, t.deployment, masterArguments, volumeArguments); err != nil {
		return nil, err
	}
	if t.profile.coldFraction > 0 {
		s.target.selectCollection(coldCollection, hardDiskType)
		return s, t.deployment.waitUntilReady(ctx, func() error { return s.target.growVolumes(ctx, coldVolumesPerDisk*t.getDiskCount()) })
	}
	s.target.selectCollection(recentCollection, s.uploadDiskType)
	return s, t.deployment.waitUntilReady(ctx, func() error { return s.limitWriters(ctx, nil, t.getNodeCount()) })
}

// selectCollection directs later uploads. None may be in progress.
func (t *seaweedTarget) selectCollection(collection, diskType string) {
	t.layoutQuery = "&collection=" + collection + "&disk=" + diskType
	t.assignments = make(chan assignment, cap(t.assignments))
}

func (s *tieredSeaweedFS) getTarget() bench.Target { return s.target }
func (s *tieredSeaweedFS) getNodePID(node int) int { return s.target.volumePIDs[node] }

func (s *tieredSeaweedFS) encodeVolumes(ctx context.Context, selection string) error {
	command := s.deployment.buildCommand(ctx, s.options.peerPath, "-logtostderr", "shell", s.options.getMasterFlag())
	command.Stdin, command.Stdout = strings.NewReader("lock\nec.encode -diskType="+hardDiskType+" -shardReplicaPlacement=000 "+selection+"\nunlock\n"), s.deployment.log
	if err := command.Run(); err != nil {
		return fmt.Errorf("ec.encode %s: %w", selection, err)
	}
	return nil
}

func (s *tieredSeaweedFS) loadColdData(ctx context.Context, generator *bench.Generator, objectCount int) error {
	if err := generator.Preload(ctx, objectCount); err != nil {
		return err
	}
	wakeup.Sleep(ctx, heartbeatInterval+time.Second)
	if err := s.encodeVolumes(ctx, "-collection="+coldCollection+" -fullPercent=0.001 -quietFor=0s -batchSize=0 -maxParallelization=32"); err != nil {
		return err
	}
	generator.MarkCold(func(string, bench.Reference) string { return "any" })
	s.target.selectCollection(recentCollection, s.uploadDiskType)
	return nil
}

func (s *tieredSeaweedFS) limitWriters(ctx context.Context, _ *bench.Generator, nodeCount int) error {
	if nodeCount < s.getNodeCount() {
		wakeup.Sleep(ctx, heartbeatInterval/2)
	}
	if err := s.finishMaintenance(ctx); err != nil {
		return err
	}
	return s.createVolumes(ctx, nodeCount)
}

// createVolumes adds volumes until each of nodeCount nodes has two writable ones, as in haystore. With flash it is
// one, since ec.encode needs room there for the shards.
func (s *tieredSeaweedFS) createVolumes(ctx context.Context, nodeCount int) error {
	body, err := fetchURL(ctx, s.target.masterURL+"/dir/status")
	if err != nil {
		return err
	}
	var status struct {
		Topology struct {
			Layouts []struct {
				Collection string
				Writables  []int
			}
		}
	}
	if err := json.Unmarshal(body, &status); err != nil {
		return err
	}
	missingCount := 2 * nodeCount
	if s.profile.hasFlash {
		missingCount = nodeCount
	}
	for _, layout := range status.Topology.Layouts {
		if layout.Collection == recentCollection {
			missingCount -= len(layout.Writables)
		}
	}
	if missingCount <= 0 {
		return nil
	}
	return s.target.growVolumes(ctx, missingCount)
}

func (s *tieredSeaweedFS) finishMaintenance(ctx context.Context) error {
	return s.encodeVolumes(ctx, "-collection="+recentCollection+" -sourceDiskType="+s.uploadDiskType+" -fullPercent=99 -quietFor=6s")
}

func (s *tieredSeaweedFS) runMaintenance(ctx context.Context) error {
	if !s.profile.isSteadyState {
		return nil
	}
	var tasks errgroup.Group
	tasks.Go(func() error { return s.repeatStep(ctx, s.finishMaintenance) })
	tasks.Go(func() error {
		return s.repeatStep(ctx, func(ctx context.Context) error { return s.createVolumes(ctx, s.getNodeCount()) })
	})
	s.scrubDisks(ctx, scrubBytesPerSecond)
	return tasks.Wait()
}

// repeatStep calls step with pauses of a second, until it fails or ctx ends.
func (s *tieredSeaweedFS) repeatStep(ctx context.Context, step func(context.Context) error) (err error) {
	for ; err == nil && ctx.Err() == nil; wakeup.Sleep(ctx, time.Second) {
		err = step(s.deployment.running) // an interrupted ec.encode would keep the cluster's lock
	}
	return err
}

// scrubDisks reads bytesPerSecond from each hard disk until ctx ends.
func (s *tieredSeaweedFS) scrubDisks(ctx context.Context, bytesPerSecond float64) {
	var scrubs sync.WaitGroup
	for _, disk := range s.disks.listHardDisks() {
		scrubs.Go(func() { s.scrubDisk(ctx, disk, bytesPerSecond) })
	}
	scrubs.Wait()
}

// scrubDisk reads a disk's files in bursts of small pieces, as haystore does. SeaweedFS's own scrub commands have no
// rate limit.
func (s *tieredSeaweedFS) scrubDisk(ctx context.Context, disk string, bytesPerSecond float64) {
	limiter, piece := rate.NewLimiter(rate.Limit(bytesPerSecond), 2*scrubBurstSize), buffer.Get(scrubReadSize)
	defer piece.Release()
	limiter.AllowN(time.Now(), scrubBurstSize+rand.IntN(scrubBurstSize)) // so that the disks' bursts do not coincide
	for burstBytes := scrubBurstSize; ctx.Err() == nil; {
		paths := s.disks.listDataFiles(disk)
		if len(paths) == 0 {
			return
		}
		file, err := os.OpenFile(paths[rand.IntN(len(paths))], os.O_RDONLY|syscall.O_DIRECT, 0)
		for length := 0; err == nil; burstBytes += length {
			if burstBytes >= scrubBurstSize {
				wakeup.Sleep(ctx, limiter.ReserveN(time.Now(), burstBytes).Delay())
				burstBytes = 0
			}
			length, err = file.Read(piece.Bytes)
			s.scrubbedBytes.Add(int64(length))
		}
		file.Close()
	}
}

func (s *tieredSeaweedFS) countScrubbedBytes() (float64, error) {
	return float64(s.scrubbedBytes.Load()), nil
}
