package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/gateway/names"
)

// lifecycleKind races writes and the removal of a rule with the gateways' expiries. It does not combine with the kinds in
// which both sites lose writes.
const lifecycleKind = "lifecycle"

const (
	lifecycleKeyCount = 60
	// lifecycleRaceDuration covers the heartbeats from a new rule to its sweep.
	lifecycleRaceDuration = 3 * time.Second
)

// lifecycleProbe is a bucket, with the names whose fate is certain.
type lifecycleProbe struct {
	bucket names.Bucket
	isKept map[string]bool
	// restoreCount is that of the nameLoad before the rule was set. A restore disables the rule.
	restoreCount int
}

func (s *simulation) pickNameTable() names.Table { return s.names.Tables[pickElement(bothSites)] }

// runLifecycleProbe never repeats a write, whose first attempt might take effect after a later one.
func (f *fault) runLifecycleProbe() {
	ctx, tags := context.Background(), []names.Tag{{Key: "kind", Value: "story"}}
	bucket, err := f.pickNameTable().CreateBucket(ctx, names.Bucket{Name: fmt.Sprintf("lifecycle-%x", rand.Uint64())})
	if err != nil {
		return
	}
	probe := lifecycleProbe{bucket: bucket, isKept: map[string]bool{}, restoreCount: f.names.restoreCount}
	f.names.lifecycleProbes = append(f.names.lifecycleProbes, probe)
	putObject := func(name string, age time.Duration, tags []names.Tag) error {
		object := names.Object{Name: name, ETag: "equal", ModifiedAt: f.getTrueTime().Add(-age), Properties: names.Properties{Tags: tags}}
		return f.pickNameTable().PutObject(ctx, bucket, object, names.Condition{})
	}
	const expiredAge = 2 * names.LifecycleDay
	var writes sync.WaitGroup
	addKey := func(name string, age time.Duration, tags []names.Tag, isKept bool) {
		writes.Go(func() {
			if putObject(name, age, tags) == nil {
				probe.isKept[name] = isKept
			}
		})
	}
	addKey("stories", expiredAge, tags, true)
	addKey("stories/untagged", expiredAge, nil, true)
	addKey("stories/new", 0, tags, true)
	for index := range lifecycleKeyCount {
		addKey(fmt.Sprint("stories/", index), expiredAge, tags, false)
	}
	writes.Wait()
	if slices.Contains(f.kinds, splitsKind) && drawChance(0.1) {
		go f.requestSplit(pickElement(bothSites), bucket.Name+"/stories/3")
	}

	for _, name := range slices.Sorted(maps.Keys(probe.isKept)) {
		if probe.isKept[name] || drawChance(0.2) {
			continue
		}
		delete(probe.isKept, name)
		writes.Go(func() {
			time.Sleep(rand.N(lifecycleRaceDuration))
			_, object, err := f.pickNameTable().GetObject(ctx, bucket.Name, name)
			if object.Tags = nil; err == nil && drawChance(0.5) {
				err = f.pickNameTable().UpdateObject(ctx, bucket, object)
			} else {
				err = putObject(name, 0, tags)
			}
			if err == nil {
				probe.isKept[name] = true
			}
		})
	}
	err = f.newNameClient(pickElement(bothSites)).SetLifecycle(ctx, bucket, names.LifecycleRules{{Prefix: "stories/", Tags: tags, ExpiryDays: 1}})
	addKey("stories/late", expiredAge, tags, false)
	writes.Wait()
	if err == nil && drawChance(0.5) {
		return
	}
	maps.DeleteFunc(probe.isKept, func(_ string, isKept bool) bool { return !isKept })
	if err == nil && f.newNameClient(pickElement(bothSites)).SetLifecycle(ctx, bucket, nil) == nil {
		addKey("stories/after-removal", expiredAge, tags, true)
		writes.Wait()
		page, _ := f.pickNameTable().ListObjects(ctx, bucket, names.ListQuery{Limit: names.MaxPageSize}) // empty after an error
		for _, object := range page.Items {
			probe.isKept[object.Name] = true
		}
	}
}

func startLifecycleProbe(f *fault) { f.names.runRequests(f.runLifecycleProbe) }

// requireLifecycleOutcomes waits for all expiries before it looks for a wrong one.
func (s *simulation) requireLifecycleOutcomes() {
	if s.names == nil {
		return
	}
	for _, checksKept := range []bool{false, true} {
		for _, probe := range s.names.lifecycleProbes {
			for _, name := range slices.Sorted(maps.Keys(probe.isKept)) {
				if probe.isKept[name] != checksKept || !checksKept && probe.restoreCount != s.names.restoreCount {
					continue
				}
				s.waitForCondition("each expired key is deleted", func() error {
					_, _, err := s.pickNameTable().GetObject(context.Background(), probe.bucket.Name, name)
					switch isAbsent := errors.Is(err, names.ErrObjectNotFound); {
					case isAbsent && checksKept:
						s.failf("a lifecycle rule has deleted %s/%s, which it does not select", probe.bucket.Name, name)
					case isAbsent:
						return nil
					case err == nil && !checksKept:
						return fmt.Errorf("%s/%s exists", probe.bucket.Name, name)
					}
					return err
				})
			}
		}
	}
	s.logf("%d buckets with lifecycle rules were checked", len(s.names.lifecycleProbes))
}
