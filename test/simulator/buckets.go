package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/mipic/haystore/internal/gateway/names"
)

// runBucketChanges takes new buckets through their changes, until isStopped. An unknown outcome ends that of one bucket.
func (s *simulation) runBucketChanges(load *nameLoad, isStopped *bool) {
	for number := 0; !*isStopped; number++ {
		load.runRequests(func() { _ = s.changeBucket(load, fmt.Sprint("changing-", number)) }) // only an answer can be wrong
		time.Sleep(drawDuration(time.Millisecond, 3*time.Second))
	}
}

func (s *simulation) changeBucket(load *nameLoad, name string) error {
	ctx := context.Background()
	pickTable := func() names.Table { return load.Tables[pickElement(bothSites)] }
	for _, tenant := range []string{"first", "second"} {
		bucket, err := pickTable().CreateBucket(ctx, names.Bucket{Name: name, Tenant: tenant, Settings: []byte("public")})
		if err != nil {
			return err
		}
		s.requireBucket(load, bucket)
		bucket.Settings = []byte("private")
		if err := pickTable().UpdateBucketSettings(ctx, bucket, func([]byte) ([]byte, error) { return bucket.Settings, nil }); err != nil {
			return err
		}
		s.requireBucket(load, bucket)
		if err := pickTable().DeleteBucket(ctx, bucket); err != nil {
			return err
		}
		if drawChance(0.5) {
			s.requireBucket(load, names.Bucket{Name: name})
		}
	}
	return nil
}

// requireBucket fails if a lookup in either site answers with another bucket. expected has no ID for an absent one.
func (s *simulation) requireBucket(load *nameLoad, expected names.Bucket) {
	for _, site := range bothSites {
		actual, _, err := load.Tables[site].GetObject(context.Background(), expected.Name, "absent")
		isAnswer := errors.Is(err, names.ErrObjectNotFound) || errors.Is(err, names.ErrBucketNotFound)
		if isAnswer && (actual.ID != expected.ID || string(actual.Settings) != string(expected.Settings)) {
			s.failf("site %s has the outdated bucket %x with settings %q, expected %x with %q", site, actual.ID, actual.Settings, expected.ID, expected.Settings)
		}
	}
}
