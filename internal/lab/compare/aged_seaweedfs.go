package compare

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/lab/bench"
)

// peerFlashShare of the flash capacity holds SeaweedFS's volumes. The rest takes the uploads of a peak.
const peerFlashShare = 0.9

// flashVolume is a replicated SeaweedFS volume on flash, alone in its collection so that uploads can address it.
type flashVolume struct {
	target *seaweedTarget
	// creationErr is the outcome of the volume's creation.
	creationErr error
	// id is known after the first upload.
	id                 cluster.VolumeID
	isForClips         bool
	byteCount          int64
	pendingUploadCount int
}

// agedSeaweedFS has the tiering that an operator could script. Images and clips have separate volumes. Outside the
// peak, ec.encode moves every full volume of clips to the hard disks, and the oldest of images only for space.
type agedSeaweedFS struct {
	*tieredSeaweedFS
	bench.Target
	// emptyVolumes is nil while the cold data is loaded.
	emptyVolumes chan *flashVolume

	mutex sync.Mutex
	// volumes is in the order of their first uploads. openVolumes is keyed by isForClips.
	volumes     []*flashVolume
	openVolumes map[bool]*flashVolume
}

func startAgedSeaweedFS(ctx context.Context, t *testbed) (storageSystem, error) {
	base, err := startTieredSeaweedFS(ctx, t)
	if err != nil {
		return nil, err
	}
	return &agedSeaweedFS{tieredSeaweedFS: base, Target: base.target, openVolumes: map[bool]*flashVolume{}}, nil
}

func (s *agedSeaweedFS) getTarget() bench.Target { return s }

func (s *agedSeaweedFS) loadColdData(ctx context.Context, generator *bench.Generator, objectCount int) error {
	if err := s.tieredSeaweedFS.loadColdData(ctx, generator, objectCount); err != nil {
		return err
	}
	s.emptyVolumes = make(chan *flashVolume, 2)
	s.deployment.processes.Go(func() { s.createFlashVolumes(s.deployment.running) })
	return nil
}

// createFlashVolumes keeps emptyVolumes filled, so that no upload waits for a volume.
func (s *agedSeaweedFS) createFlashVolumes(ctx context.Context) {
	for index := 0; ; index++ {
		volume := &flashVolume{target: new(*s.target)}
		volume.target.selectCollection(fmt.Sprint(recentCollection, index), flashDiskType)
		volume.creationErr = volume.target.growVolumes(ctx, 1)
		select {
		case s.emptyVolumes <- volume:
		case <-ctx.Done():
			return
		}
	}
}

func (s *agedSeaweedFS) Upload(servers bench.Servers, payload bench.Payload) (bench.Reference, error) {
	if s.emptyVolumes == nil {
		return s.target.Upload(servers, payload)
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

func (s *agedSeaweedFS) reserveSpace(payload bench.Payload) (*flashVolume, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	volume := s.openVolumes[payload.IsClip()]
	if volume == nil || volume.byteCount >= int64(s.getScale().getVolumeSize()) {
		select {
		case volume = <-s.emptyVolumes:
		case <-s.deployment.running.Done():
			return nil, context.Cause(s.deployment.running)
		}
		if volume.creationErr != nil {
			return nil, volume.creationErr
		}
		volume.isForClips = payload.IsClip()
		s.volumes, s.openVolumes[volume.isForClips] = append(s.volumes, volume), volume
	}
	volume.byteCount += payload.Size
	volume.pendingUploadCount++
	return volume, nil
}

// takeDemotions returns the IDs of the volumes that leave flash, and forgets them.
func (s *agedSeaweedFS) takeDemotions() (ids []string) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	excessBytes := -int64(peerFlashShare * s.getScale().getFlashBytes() / shardCount)
	for _, volume := range s.volumes {
		excessBytes += volume.byteCount
	}
	for _, isForClips := range []bool{true, false} {
		s.volumes = slices.DeleteFunc(s.volumes, func(volume *flashVolume) bool {
			isFull := volume != s.openVolumes[volume.isForClips] && volume.pendingUploadCount == 0
			if !isFull || volume.isForClips != isForClips || !isForClips && excessBytes <= 0 {
				return false
			}
			ids, excessBytes = append(ids, fmt.Sprint(uint64(volume.id))), excessBytes-volume.byteCount
			return true
		})
	}
	return ids
}

func (s *agedSeaweedFS) demoteVolumes(ctx context.Context, parallelism int) error {
	ids := s.takeDemotions()
	if len(ids) == 0 {
		return nil
	}
	return s.encodeVolumes(ctx, fmt.Sprintf("-volumeIds=%s -batchSize=%d -maxParallelization=%[2]d", strings.Join(ids, ","), parallelism))
}

func (s *agedSeaweedFS) finishMaintenance(ctx context.Context) error {
	return s.demoteVolumes(ctx, 128)
}

func (s *agedSeaweedFS) runMaintenance(ctx context.Context) error {
	var tasks errgroup.Group
	tasks.Go(func() error {
		return s.repeatStep(ctx, func(ctx context.Context) error { return s.demoteVolumes(ctx, 1) })
	})
	s.scrubDisks(ctx, verificationRate/(1-peakShare))
	return tasks.Wait()
}
