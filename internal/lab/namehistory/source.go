package namehistory

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/gateway/migration"
	"github.com/mipic/haystore/internal/gateway/names"
)

// sourceETagPrefix starts the ETags of a Source, which are no object IDs.
const sourceETagPrefix = "source "

// Source is a migration.Source of empty objects, whose calls take up to MaxDelay.
type Source struct {
	// Names is sorted.
	Names    []string
	MaxDelay time.Duration
}

// NewSource returns a source that has three of each four names that a Load may use, and otherNames.
func NewSource(otherNames ...string) *Source {
	for index := range 4000 {
		if index%4 > 0 {
			otherNames = append(otherNames, formatName(index))
		}
	}
	slices.Sort(otherNames)
	return &Source{Names: otherNames, MaxDelay: 300 * time.Millisecond}
}

func formatName(index int) string { return fmt.Sprintf("name-%06d", index) }

// NewTable joins the rows of client with s.
func (s *Source) NewTable(client *names.Client) migration.Table {
	return migration.Table{Client: client, OpenSource: func(*names.Source) (migration.Source, error) { return s, nil }}
}

// AttachTo makes s the source of bucket, and returns the bucket with it.
func (s *Source) AttachTo(ctx context.Context, client *names.Client, bucket names.Bucket) (names.Bucket, error) {
	if err := client.UpdateBucketSource(ctx, bucket, func(*names.Source) (*names.Source, error) { return &names.Source{ID: 1, BackfillID: 1}, nil }); err != nil {
		return bucket, err
	}
	return client.GetBucket(ctx, bucket.Name)
}

func newSourceObject(name string) names.Object {
	return names.Object{Name: name, ETag: sourceETagPrefix + name, Source: &names.Source{}}
}

func (s *Source) hasName(name string) bool {
	_, isFound := slices.BinarySearch(s.Names, name)
	return isFound
}

// GetObject implements migration.Source.
func (s *Source) GetObject(_ context.Context, name string) (names.Object, error) {
	if time.Sleep(rand.N(s.MaxDelay + 1)); !s.hasName(name) {
		return names.Object{}, names.ErrObjectNotFound
	}
	return newSourceObject(name), nil
}

// ListObjects implements migration.Source.
func (s *Source) ListObjects(_ context.Context, query names.ListQuery) (page names.Page[names.Object], _ error) {
	time.Sleep(rand.N(s.MaxDelay + 1))
	start, _ := slices.BinarySearch(s.Names, max(query.After, query.Prefix))
	for _, name := range s.Names[start:] {
		rest, hasPrefix := strings.CutPrefix(name, query.Prefix)
		if !hasPrefix {
			break
		}
		head, _, isGrouped := strings.Cut(rest, query.Delimiter)
		if isGrouped = isGrouped && query.Delimiter != ""; isGrouped {
			name = query.Prefix + head + query.Delimiter
		}
		switch {
		case name <= max(query.After, page.NextAfter):
			continue
		case len(page.Items)+len(page.CommonPrefixes) == query.Limit:
			page.IsTruncated = true
			return page, nil
		case isGrouped:
			page.CommonPrefixes = append(page.CommonPrefixes, name)
		default:
			page.Items = append(page.Items, newSourceObject(name))
		}
		page.NextAfter = name
	}
	return page, nil
}

// CopyName copies a random name from l.Source through table, as a backfill does. It is in no history, since it must
// change no answer.
func (l *Load) CopyName(ctx context.Context, table migration.Table) error {
	l.mutex.Lock()
	name := l.pickName().name
	l.mutex.Unlock()
	object, err := l.Source.GetObject(ctx, name)
	if err != nil {
		return err
	}
	return table.BindCopies(ctx, l.Bucket, migration.Copy{Object: object})[0]
}
