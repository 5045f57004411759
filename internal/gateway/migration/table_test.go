package migration_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/migration"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/lab/namehistory"
	"github.com/mipic/haystore/internal/table/tabletest"
)

func runWithSource(t *testing.T, source *namehistory.Source, run func(*testing.T, [2]migration.Table, names.Bucket)) {
	synctest.Test(t, func(t *testing.T) {
		clients := tabletest.Start(t)
		bucket, err := clients[0].CreateBucket(t.Context(), names.Bucket{Name: "photos"})
		require.NoError(t, err)
		bucket, err = source.AttachTo(t.Context(), clients[0], bucket)
		require.NoError(t, err)
		run(t, [2]migration.Table{source.NewTable(clients[0]), source.NewTable(clients[1])}, bucket)
	})
}

func newCopy(name string) migration.Copy { return migration.Copy{Object: names.Object{Name: name}} }

func TestCopiesChangeNoAnswer(t *testing.T) {
	source := namehistory.NewSource()
	runWithSource(t, source, func(t *testing.T, tables [2]migration.Table, bucket names.Bucket) {
		load := namehistory.Load{
			Tables: [2]names.Table{tables[0], tables[1]}, Bucket: bucket, Source: source, Origin: time.Now(),
			GetSession: func(cluster.Site, time.Duration) string { return "both sites" },
		}
		var requests sync.WaitGroup
		for range 600 {
			site := cluster.Site(rand.N(2))
			requests.Go(func() { assert.NoError(t, load.WriteName(t.Context(), site)) })
			requests.Go(func() { assert.NoError(t, load.ReadName(t.Context(), site)) })
			requests.Go(func() { _ = load.CopyName(t.Context(), tables[site]) }) // most are refused
			time.Sleep(rand.N(100 * time.Millisecond))
		}
		requests.Wait()
		_, err := load.CheckHistory()
		require.NoError(t, err)
	})
}

func drawName(maxLength int) string {
	name := make([]byte, 1+rand.N(maxLength))
	for index := range name {
		name[index] = "a/b."[rand.N(4)]
	}
	return string(name)
}

func listEntries(t *testing.T, listPage func(names.ListQuery) (names.Page[names.Object], error), query names.ListQuery) (entries []string) {
	for page := (names.Page[names.Object]{IsTruncated: true}); page.IsTruncated; query.After = page.NextAfter {
		var err error
		page, err = listPage(query)
		require.NoError(t, err)
		require.LessOrEqual(t, len(page.Items)+len(page.CommonPrefixes), query.Limit)
		start := len(entries)
		for _, object := range page.Items {
			entries = append(entries, object.Name)
		}
		entries = append(entries, page.CommonPrefixes...)
		slices.Sort(entries[start:])
	}
	return entries
}

func TestListingsEqualThoseOfAnOrdinaryBucket(t *testing.T) {
	exists := map[string]bool{}
	for range 150 {
		exists[drawName(5)] = true
	}
	source := &namehistory.Source{Names: slices.Sorted(maps.Keys(exists))}
	runWithSource(t, source, func(t *testing.T, tables [2]migration.Table, bucket names.Bucket) {
		slowCount := 0
		for range 400 {
			table, name := tables[rand.N(2)], source.Names[rand.N(len(source.Names))]
			switch rand.N(8) {
			case 0:
				name = drawName(5)
				exists[name] = true
				require.NoError(t, table.PutObject(t.Context(), bucket, names.Object{Name: name}, names.Condition{}))
			case 1:
				err := table.BindCopies(t.Context(), bucket, newCopy(name))[0]
				require.True(t, err == nil || errors.Is(err, names.ErrPreconditionFailed), "%v", err)
			case 2, 3, 4, 5:
				delete(exists, name)
				require.NoError(t, table.DeleteObject(t.Context(), bucket, name, names.Condition{}))
			default:
				query := names.ListQuery{Prefix: drawName(2)[1:], Delimiter: drawName(3)[1:], After: drawName(3)[1:], Limit: 1 + rand.N(12)}
				// A slow source makes pages end short. Few queries get one, which keeps the test short.
				if source.MaxDelay = 0; slowCount < 3 && len(exists) < len(source.Names)/2 {
					source.MaxDelay, query, slowCount = 2*time.Second, names.ListQuery{Limit: 12}, slowCount+1
				}
				model := namehistory.Source{Names: slices.Sorted(maps.Keys(exists))}
				require.Equal(t,
					listEntries(t, func(query names.ListQuery) (names.Page[names.Object], error) {
						return model.ListObjects(t.Context(), query)
					}, query),
					listEntries(t, func(query names.ListQuery) (names.Page[names.Object], error) {
						return table.ListObjects(t.Context(), bucket, query)
					}, query), "%+v", query)
			}
		}
	})
}

// A paused gateway continues with the bucket that it had before.
func TestRequestsFromBeforeAChangeOfTheSourceStayRight(t *testing.T) {
	source := &namehistory.Source{Names: []string{"deleted", "kept", "user/1/a", "user/12/a"}}
	runWithSource(t, source, func(t *testing.T, tables [2]migration.Table, bucket names.Bucket) {
		table, ctx, withoutSource := tables[0], t.Context(), bucket
		withoutSource.Source, withoutSource.Generation = nil, 0
		require.ErrorIs(t, table.PutObject(ctx, withoutSource, names.Object{Name: "kept"}, names.Condition{IfAbsent: true}), names.ErrPreconditionFailed)
		require.NoError(t, table.DeleteObject(ctx, withoutSource, "deleted", names.Condition{}))
		_, err := table.HidePrefix(ctx, bucket, "user/1/", "")
		require.NoError(t, err)
		listNames := func() []string {
			return listEntries(t, func(query names.ListQuery) (names.Page[names.Object], error) {
				return table.ListObjects(ctx, bucket, query)
			}, names.ListQuery{Limit: 10})
		}
		require.Equal(t, []string{"kept", "user/12/a"}, listNames())
		require.ErrorIs(t, table.DeleteBucket(ctx, bucket), names.ErrBucketNotEmpty)

		require.NoError(t, table.UpdateBucketSource(ctx, bucket, func(*names.Source) (*names.Source, error) { return nil, nil }))
		_, err = table.RemoveMarkers(ctx, bucket.Name, bucket.Source.ID)
		require.NoError(t, err)
		require.ErrorIs(t, table.BindCopies(ctx, bucket, newCopy("deleted"))[0], names.ErrPreconditionFailed)
		_, err = table.GetKeyState(ctx, bucket, "deleted")
		require.ErrorIs(t, err, names.ErrKeyStateChanged)
		require.Empty(t, listNames())
	})
}

func TestPrefixIsHiddenOnePageAtATime(t *testing.T) {
	runWithSource(t, namehistory.NewSource("other"), func(t *testing.T, tables [2]migration.Table, bucket names.Bucket) {
		after, err := tables[0].HidePrefix(t.Context(), bucket, "name-", "")
		require.NotEmpty(t, after)
		for err == nil && after != "" {
			after, err = tables[0].HidePrefix(t.Context(), bucket, "name-", after)
		}
		require.NoError(t, err)
		require.Equal(t, []string{"other"}, listEntries(t, func(query names.ListQuery) (names.Page[names.Object], error) {
			return tables[1].ListObjects(t.Context(), bucket, query)
		}, names.ListQuery{Limit: names.MaxPageSize}))
	})
}

// The erasure of a key finds only the objects that its versions name.
func TestRefusedCopyBecomesAVersion(t *testing.T) {
	runWithSource(t, namehistory.NewSource(), func(t *testing.T, tables [2]migration.Table, bucket names.Bucket) {
		table, ctx := tables[0], t.Context()
		time.Sleep(10 * time.Second) // a new cluster commits version 6 after its start
		var copies []migration.Copy
		var refusedIDs []objectid.ID
		for index := range 9 {
			copied := newCopy(fmt.Sprint(index))
			copied.Object.IDs = []objectid.ID{{Needle: cluster.NeedleKey{Volume: 1, Sequence: cluster.Sequence(index)}, Size: 1}}
			switch copies = append(copies, copied); index % 3 {
			case 0:
				require.NoError(t, table.DeleteObject(ctx, bucket, copied.Object.Name, names.Condition{}))
			case 1:
				require.NoError(t, table.PutObject(ctx, bucket, names.Object{Name: copied.Object.Name}, names.Condition{}))
			default:
				continue
			}
			refusedIDs = append(refusedIDs, copied.Object.IDs...)
		}
		require.NoError(t, table.UpdateBucketSource(ctx, bucket, func(source *names.Source) (*names.Source, error) { return source, nil })) // fences bucket
		results := slices.Concat(table.BindCopies(ctx, bucket, copies[0]), table.BindCopies(ctx, bucket, copies[1:8]...), table.BindCopies(ctx, bucket, copies[8]))
		require.Equal(t, slices.Repeat([]error{names.ErrPreconditionFailed, names.ErrPreconditionFailed, nil}, 3), results)
		versions, _, err := tables[1].ListVersions(ctx, names.VersionQuery{IsPrefix: true})
		require.NoError(t, err)
		require.Equal(t, refusedIDs, names.ListVersionIDs(versions))
	})
}

func TestOnlyThePrefixesOfOpenPartitionsAreBeingCopied(t *testing.T) {
	runWithSource(t, namehistory.NewSource(), func(t *testing.T, tables [2]migration.Table, bucket names.Bucket) {
		value, err := cbor.Marshal(map[int]any{5: []map[int]string{{1: "b/5", 2: "d/5"}, {1: "d/5"}}}) // a partition and the tail
		require.NoError(t, err)
		_, err = tables[0].ReplaceBackfill(t.Context(), names.BackfillRow{ID: bucket.Source.BackfillID, Value: value})
		require.NoError(t, err)
		for prefix, expected := range map[string]bool{"a/": false, "b/": true, "c/": true, "d/": true, "d/5": true, "d/6": false, "e/": false} {
			isCopying, err := tables[1].IsCopying(t.Context(), bucket, prefix)
			require.NoError(t, err)
			require.Equal(t, expected, isCopying, prefix)
		}
	})
}
