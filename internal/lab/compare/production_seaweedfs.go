package compare

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	hardDiskType   = "hdd"
	flashDiskType  = "ssd"
	coldCollection = "cold"
	// coldVolumesPerDisk leaves no disk without one.
	coldVolumesPerDisk = 4
	// peerFlashShare of an aged fleet's flash holds SeaweedFS's volumes. The rest takes the uploads of a peak.
	peerFlashShare = 0.9
	// A move waits 10 s for late writes, so many run at once, and more while nothing is measured.
	demotionParallelism = 16
	loadParallelism     = 64
	scrubReadSize       = 512 << 10
	scrubBurstSize      = 32 << 20
)

// seaweedVolume is a replicated volume, alone in its collection so that uploads can address it.
type seaweedVolume struct {
	// id is known after the first upload.
	id     cluster.VolumeID
	target *seaweedTarget
	// creationErr is the outcome of the volume's creation.
	creationErr        error
	isForClips         bool
	byteCount          int64
	pendingUploadCount int
}

// writerSlot identifies an open volume.
type writerSlot struct {
	index      int
	isForClips bool
}

// seaweedSystem is SeaweedFS with the tiering that an operator could script: uploads go to flash if there is any, and
// full volumes move to the hard disks. In an aged fleet, images and clips have separate volumes, and those of images
// leave only for space. A hard disk gets a single plain copy, which is the best case for reads and writes: ec.encode of
// version 4.18 leaves the shards on flash, whatever its -diskType.
type seaweedSystem struct {
	*testbed
	// seaweedTarget uploads to the cold volumes.
	*seaweedTarget
	// emptyVolumes is nil while the cold data is loaded.
	emptyVolumes  chan *seaweedVolume
	scrubbedBytes atomic.Int64

	volumeBytes int64
	// keptBytes of uploads stay replicated.
	keptBytes int64

	mutex sync.Mutex
	// slotCount volumes of each class are open.
	slotCount   int
	openVolumes map[writerSlot]*seaweedVolume
	// volumes is in the order of their first uploads.
	volumes []*seaweedVolume
}

func newSeaweedSystem(t *testbed) *seaweedSystem {
	s := &seaweedSystem{testbed: t, volumeBytes: int64(t.profile.getVolumeSize()), openVolumes: map[writerSlot]*seaweedVolume{}}
	s.limitWriters(nil, t.getNodeCount())
	if t.profile.isAged() {
		scale := t.getScale()
		s.slotCount, s.volumeBytes, s.keptBytes = 1, int64(scale.getVolumeSize()), int64(peerFlashShare*scale.getFlashBytes()/shardCount)
	}
	return s
}

func startSeaweedOnDisks(ctx context.Context, t *testbed) (_ *seaweedSystem, err error) {
	s := newSeaweedSystem(t)
	var volumeArguments [][]string
	for node, names := range t.disks.hardNames {
		paths, types := t.disks.listMountPoints(names...), slices.Repeat([]string{hardDiskType}, len(names))
		arguments := []string{"-maintenanceMBps=20"}
		if t.profile.hasFlash {
			flash := t.disks.GetMountPoint(t.disks.flashNames[node])
			paths, types = slices.Insert(paths, 0, flash), slices.Insert(types, 0, flashDiskType)
			arguments = append(arguments, "-dir.idx="+flash)
		}
		volumeArguments = append(volumeArguments, slices.Concat(arguments, []string{"-dir=" + strings.Join(paths, ","), "-disk=" + strings.Join(types, ",")}, t.options.peerArguments))
	}
	if s.seaweedTarget, err = t.options.startSeaweedServers(ctx, t.deployment, volumeArguments); err != nil {
		return nil, err
	}
	if t.profile.coldFraction == 0 {
		s.startCreatingVolumes()
		return s, nil
	}
	s.seaweedTarget = s.selectCollection(coldCollection, hardDiskType, "000")
	return s, t.deployment.waitUntilReady(ctx, func() error { return s.growVolumes(ctx, coldVolumesPerDisk*t.getDiskCount()) })
}

func (s *seaweedSystem) getTarget() bench.Target { return s }
func (s *seaweedSystem) getNodePID(node int) int { return s.volumePIDs[node] }

func (s *seaweedSystem) getUploadDiskType() string {
	if s.profile.hasFlash {
		return flashDiskType
	}
	return hardDiskType
}

// runShell fails if one of commands does. The shell itself exits with 0 then.
func (s *seaweedSystem) runShell(ctx context.Context, commands ...string) error {
	shell := s.deployment.buildCommand(ctx, s.options.peerPath, "-logtostderr", "shell", s.options.getMasterFlag())
	shell.Stdin, shell.Stderr = strings.NewReader(strings.Join(commands, "\n")+"\n"), nil
	output, err := shell.CombinedOutput()
	if _, message, hasError := strings.Cut(string(output), "error: "); hasError {
		err = errors.New(message)
	}
	if err != nil {
		return fmt.Errorf("weed shell %.200q: %w", commands, err)
	}
	return nil
}

// demoteVolumes leaves one copy of each volume of takeDemotions, on a hard disk.
func (s *seaweedSystem) demoteVolumes(ctx context.Context, parallelism int) error {
	for batch := range slices.Chunk(s.takeDemotions(), parallelism) {
		var moves errgroup.Group
		deletions := make([][]string, len(batch))
		for index, volume := range batch {
			moves.Go(func() error {
				holders, err := s.listHolders(ctx, volume.id)
				if err != nil {
					return err
				}
				for _, holder := range holders[1:] {
					deletions[index] = append(deletions[index], fmt.Sprintf("volume.delete -volumeId=%d -node=%s", uint64(volume.id), holder))
				}
				target := holders[0]
				for slices.Contains(holders, target) {
					target = strings.TrimPrefix(s.volumeURLs[rand.IntN(len(s.volumeURLs))], "http://")
				}
				return s.runShell(ctx, fmt.Sprintf("volume.move -noLock -volumeId=%d -source=%s -target=%s -disk=%s", uint64(volume.id), holders[0], target, hardDiskType))
			})
		}
		if err := moves.Wait(); err != nil {
			return err
		}
		if err := s.runShell(ctx, slices.Concat([]string{"lock"}, slices.Concat(deletions...), []string{"unlock"})...); err != nil {
			return err
		}
	}
	return nil
}

func (s *seaweedSystem) loadColdData(ctx context.Context, generator *bench.Generator, objectCount int) error {
	if err := generator.Preload(ctx, objectCount); err != nil {
		return err
	}
	disks := map[string]string{}
	for _, disk := range s.disks.listHardDisks() {
		for _, path := range s.disks.listDataFiles(disk) {
			disks[filepath.Base(path)] = disk
		}
	}
	generator.MarkCold(func(_ string, object bench.Reference) string {
		return disks[fmt.Sprintf("%s_%d.dat", coldCollection, uint64(object.Key.Volume))]
	})
	s.startCreatingVolumes()
	return nil
}

// limitWriters gives each node two open volumes, as in haystore.
func (s *seaweedSystem) limitWriters(_ *bench.Generator, nodeCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.slotCount = 2 * nodeCount
}

// startCreatingVolumes keeps emptyVolumes filled, so that no upload waits for a volume.
func (s *seaweedSystem) startCreatingVolumes() {
	s.emptyVolumes = make(chan *seaweedVolume, 2)
	s.deployment.processes.Go(func() {
		for index, ctx := 0, s.deployment.running; ctx.Err() == nil; index++ {
			volume := &seaweedVolume{target: s.selectCollection(fmt.Sprint("recent", index), s.getUploadDiskType(), replication)}
			volume.creationErr = volume.target.growVolumes(ctx, 1)
			select {
			case s.emptyVolumes <- volume:
			case <-ctx.Done():
			}
		}
	})
}

func (s *seaweedSystem) Upload(servers bench.Servers, payload bench.Payload) (bench.Reference, error) {
	if s.emptyVolumes == nil {
		return s.seaweedTarget.Upload(servers, payload)
	}
	volume, err := s.reserveSpace(payload)
	if err != nil {
		return bench.Reference{}, err
	}
	object, err := volume.target.Upload(servers, payload)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	volume.pendingUploadCount--
	volume.id = max(volume.id, object.Key.Volume)
	return object, err
}

func (s *seaweedSystem) reserveSpace(payload bench.Payload) (*seaweedVolume, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	slot := writerSlot{rand.IntN(s.slotCount), s.profile.isAged() && payload.IsClip()}
	volume := s.openVolumes[slot]
	if volume == nil {
		select {
		case volume = <-s.emptyVolumes:
		case <-s.deployment.running.Done():
			return nil, context.Cause(s.deployment.running)
		}
		if volume.creationErr != nil {
			return nil, volume.creationErr
		}
		volume.isForClips = slot.isForClips
		s.volumes, s.openVolumes[slot] = append(s.volumes, volume), volume
	}
	volume.pendingUploadCount++
	if volume.byteCount += payload.Size; volume.byteCount >= s.volumeBytes {
		delete(s.openVolumes, slot)
	}
	return volume, nil
}

// takeDemotions returns the full volumes of clips, and then of the oldest others beyond keptBytes. It forgets them.
func (s *seaweedSystem) takeDemotions() (demoted []*seaweedVolume) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	excessBytes := -s.keptBytes
	for _, volume := range s.volumes {
		excessBytes += volume.byteCount
	}
	for _, isForClips := range []bool{true, false} {
		s.volumes = slices.DeleteFunc(s.volumes, func(volume *seaweedVolume) bool {
			isFull := volume.byteCount >= s.volumeBytes && volume.pendingUploadCount == 0
			if !isFull || volume.isForClips != isForClips || !isForClips && excessBytes <= 0 {
				return false
			}
			demoted, excessBytes = append(demoted, volume), excessBytes-volume.byteCount
			return true
		})
	}
	return demoted
}

func (s *seaweedSystem) finishMaintenance(ctx context.Context) error {
	return s.demoteVolumes(ctx, loadParallelism)
}

func (s *seaweedSystem) runMaintenance(ctx context.Context) error {
	if !s.profile.isSteadyState {
		return nil
	}
	bytesPerSecond := scrubBytesPerSecond
	if s.profile.isAged() {
		bytesPerSecond = verificationRate / (1 - peakShare)
	}
	var tasks errgroup.Group
	tasks.Go(func() (err error) {
		for ; err == nil && ctx.Err() == nil; wakeup.Sleep(ctx, time.Second) {
			err = s.demoteVolumes(s.deployment.running, demotionParallelism) // an interrupted shell would keep the cluster's lock
		}
		return err
	})
	s.scrubDisks(ctx, bytesPerSecond)
	return tasks.Wait()
}

// scrubDisks reads bytesPerSecond from each hard disk until ctx ends.
func (s *seaweedSystem) scrubDisks(ctx context.Context, bytesPerSecond float64) {
	var scrubs sync.WaitGroup
	for _, disk := range s.disks.listHardDisks() {
		scrubs.Go(func() { s.scrubDisk(ctx, disk, bytesPerSecond) })
	}
	scrubs.Wait()
}

// scrubDisk reads a disk's files in bursts of small pieces, as haystore does. SeaweedFS's own scrub commands have no
// rate limit.
func (s *seaweedSystem) scrubDisk(ctx context.Context, disk string, bytesPerSecond float64) {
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

func (s *seaweedSystem) countScrubbedBytes() (float64, error) {
	return float64(s.scrubbedBytes.Load()), nil
}
