package objects

import (
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/reader"
)

const maxConcurrentProbes = 64

// ConfirmObjects returns nil if each site has all of the objects, and errcode.ErrDeleted if one is deleted. They were
// durable in both sites when they were stored, but a site may have been replaced or lost its shards since.
func (s *Service) ConfirmObjects(ctx context.Context, ids []objectid.ID) error {
	var mutex sync.Mutex
	lastByVolume := map[cluster.VolumeID]reader.Query{}
	var reads, probes errgroup.Group
	reads.SetLimit(maxConcurrentProbes)
	for _, id := range ids {
		reads.Go(func() error {
			queries, err := s.listProbes(ctx, id)
			mutex.Lock()
			defer mutex.Unlock()
			for _, query := range queries {
				if query.Needle.Sequence >= lastByVolume[query.Needle.Volume].Needle.Sequence {
					lastByVolume[query.Needle.Volume] = query
				}
			}
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	probes.SetLimit(maxConcurrentProbes)
	for _, query := range lastByVolume {
		probes.Go(func() error { return s.Reader.ProbeEachSite(ctx, query) })
	}
	err := probes.Wait()
	if err != nil && !errors.Is(err, errcode.ErrDeleted) {
		return errcode.Errorf(errcode.Unavailable, "a site has not confirmed its copy of a stored part: %v", err)
	}
	return err
}

// listProbes returns the probes of all needles of a live object.
func (s *Service) listProbes(ctx context.Context, id objectid.ID) ([]reader.Query, error) {
	queries := []reader.Query{NewProbe(id)}
	if !id.IsManifest {
		return queries, s.CheckObject(ctx, id)
	}
	parts, err := s.readManifest(ctx, id)
	if err != nil {
		return nil, fmt.Errorf("read a manifest: %w", err)
	}
	for index := range parts.Parts {
		queries = append(queries, newPartProbe(parts, index))
	}
	return queries, nil
}
