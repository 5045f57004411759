// Package inventory visits the live objects of many volumes at once, and resumes where an earlier run ended.
package inventory

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/cluster"
)

// MaxParallelism bounds the volumes that one scan reads at once.
const MaxParallelism = 4096

// Source is implemented by admin.Client.
type Source interface {
	ListVolumes(ctx context.Context, filter admin.ObjectFilter, start cluster.VolumeID) (admin.VolumePage, error)
	ListVolumeObjects(ctx context.Context, filter admin.ObjectFilter, start cluster.NeedleKey) (admin.ObjectPage, error)
}

// Scan is one pass over the objects that match Filter.
type Scan struct {
	Source Source
	Filter admin.ObjectFilter
	// Tenant, unless empty, selects the objects of one tenant.
	Tenant    string
	Partition Partition
	// Parallelism is the number of volumes in progress. Zero means one for each disk of the site, up to MaxParallelism.
	Parallelism int
	// Cursor advances with each page that CommitPage accepts.
	Cursor Cursor
	// ProcessPage, if set, is called concurrently. A resumed scan repeats the pages that were not committed.
	ProcessPage func(context.Context, cluster.VolumeID, []admin.Object) error
	// CommitPage is called for one page at a time, and exactly once for each object over all runs.
	CommitPage func([]admin.Object) error

	// mutex guards Cursor and the calls of CommitPage.
	mutex sync.Mutex
}

// Run returns nil once every volume is complete, and otherwise the first error.
func (s *Scan) Run(ctx context.Context) error {
	workers, ctx := errgroup.WithContext(ctx)
	page, err := s.Source.ListVolumes(ctx, s.Filter, s.Cursor.next.Volume)
	if err != nil {
		return err
	}
	if page.IsCursorForeign {
		return errors.New("the cursor is of another cluster: continue there, or start again without --cursor and the " + checkpointSuffix + " file")
	}
	workers.SetLimit(1 + cmp.Or(s.Parallelism, min(max(page.DiskCount, 1), MaxParallelism)))
	workers.Go(func() error { return s.startVolumes(ctx, workers, page) })
	return workers.Wait()
}

// startVolumes resumes the started volumes, and then starts those from page on.
func (s *Scan) startVolumes(ctx context.Context, workers *errgroup.Group, page admin.VolumePage) (err error) {
	for volume, sequence := range maps.Clone(s.Cursor.started) {
		workers.Go(func() error { return s.scanVolume(ctx, cluster.NeedleKey{Volume: volume, Sequence: sequence}) })
	}
	for ; err == nil; page, err = s.Source.ListVolumes(ctx, s.Filter, cluster.VolumeID(page.Next)) {
		for _, listed := range page.Volumes {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			if volume := cluster.VolumeID(listed); s.Partition.containsVolume(volume) {
				position := s.markStarted(volume)
				workers.Go(func() error { return s.scanVolume(ctx, position) })
			}
		}
		if page.Next == 0 {
			break
		}
	}
	return err
}

func (s *Scan) markStarted(volume cluster.VolumeID) cluster.NeedleKey {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position := cluster.NeedleKey{Volume: volume}
	if volume == s.Cursor.next.Volume {
		position = s.Cursor.next
	}
	if s.Cursor.started == nil {
		s.Cursor.started = map[cluster.VolumeID]cluster.Sequence{}
	}
	s.Cursor.started[volume], s.Cursor.next = position.Sequence, cluster.NeedleKey{Volume: volume + 1}
	return position
}

func (s *Scan) scanVolume(ctx context.Context, position cluster.NeedleKey) error {
	for {
		page, err := s.Source.ListVolumeObjects(ctx, s.Filter, position)
		page.Objects = slices.DeleteFunc(page.Objects, func(object admin.Object) bool {
			return s.Tenant != "" && cmp.Or(object.Tenant, cluster.DefaultTenantName) != s.Tenant // an older node names none
		})
		if err == nil && s.ProcessPage != nil {
			err = s.ProcessPage(ctx, position.Volume, page.Objects)
		}
		if err == nil && page.Next != "" {
			position, err = admin.ParsePosition(page.Next)
		}
		if err == nil {
			err = s.commitPage(page, position)
		}
		if err != nil || page.Next == "" {
			return err
		}
	}
}

func (s *Scan) commitPage(page admin.ObjectPage, next cluster.NeedleKey) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.CommitPage(page.Objects); err != nil {
		return err
	}
	if s.Cursor.started[next.Volume] = next.Sequence; page.Next == "" {
		delete(s.Cursor.started, next.Volume)
	}
	return nil
}
