package lifecycle_test

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/lifecycle"
	"github.com/mipic/haystore/internal/gateway/migration"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/lab/namehistory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sitetime"
	"github.com/mipic/haystore/internal/table/tabletest"
	"github.com/mipic/haystore/internal/testing/waittest"
	"github.com/mipic/haystore/internal/transport/rpc/rpctest"
)

const (
	day = names.LifecycleDay
	// settleTime covers a sweep's lease, or the leaders' return to the start of their queues.
	settleTime = 70 * time.Second
)

var temporaryTag = names.Tag{Key: "kind", Value: "temporary"}

type fixture struct {
	*tabletest.Pair
	t          *testing.T
	table      migration.Table
	source     *datedSource
	registries []*prometheus.Registry
	// stopWorkers is that of the last startWorkers.
	stopWorkers func()
	// elapsedOffset is the lead of the elapsed time over the virtual time.
	elapsedOffset      atomic.Int64
	isClockUnconfirmed atomic.Bool
}

// datedSource dates its objects at modifiedAt, and tags those whose names say so.
type datedSource struct {
	namehistory.Source
	modifiedAt  time.Time
	lookupCount atomic.Int64
}

func (s *datedSource) GetObject(ctx context.Context, name string) (names.Object, error) {
	object, err := s.Source.GetObject(ctx, name)
	if s.lookupCount.Add(1); strings.Contains(name, "tagged") {
		object.Tags = []names.Tag{temporaryTag}
	}
	object.ModifiedAt = s.modifiedAt
	return object, err
}

func (s *datedSource) ListObjects(ctx context.Context, query names.ListQuery) (names.Page[names.Object], error) {
	page, err := s.Source.ListObjects(ctx, query)
	for index := range page.Items {
		if !strings.Contains(page.Items[index].Name, "undated") {
			page.Items[index].ModifiedAt = s.modifiedAt
		}
	}
	return page, err
}

func runWithBucket(t *testing.T, run func(*testing.T, *fixture)) {
	waittest.RunInVirtualTime(t, func(t *testing.T) {
		f := &fixture{Pair: tabletest.StartPair(t, rpctest.NewMemoryCluster(t), 1), t: t, source: &datedSource{modifiedAt: time.Now()}}
		f.table = f.newTable(cluster.SiteA)
		_, err := f.table.CreateBucket(t.Context(), names.Bucket{Name: "photos"})
		require.NoError(t, err)
		run(t, f)
	})
}

func (f *fixture) newTable(site cluster.Site) migration.Table {
	return migration.Table{Client: tabletest.NewClients(f.Pair)[site], OpenSource: func(*names.Source) (migration.Source, error) { return f.source, nil }}
}

func (f *fixture) getElapsedTime() (time.Time, error) {
	if f.isClockUnconfirmed.Load() {
		return time.Time{}, sitetime.ErrUnconfirmed
	}
	return time.Now().Add(time.Duration(f.elapsedOffset.Load())), nil
}

// startWorkers runs one in each site, and announces the first range and those with splitNames every second.
func (f *fixture) startWorkers(splitNames ...string) {
	announcement := protocol.HeartbeatResponse{HasGarbage: true}
	for _, name := range splitNames {
		announcement.GarbageRanges = append(announcement.GarbageRanges, tabletest.MakeObjectKey("photos", name))
	}
	ctx, cancel := context.WithCancel(f.t.Context())
	var running sync.WaitGroup
	for site := range cluster.Site(2) {
		registry := prometheus.NewRegistry()
		worker := lifecycle.NewWorker(lifecycle.Options{
			Table: f.newTable(site), GetElapsedTime: f.getElapsedTime, GetClusterVersion: func() cluster.Version { return cluster.NewestVersion },
			AdmitBatch: func() error { return nil }, Logger: slog.New(slog.NewTextHandler(f.t.Output(), nil)), Registerer: registry,
		})
		f.registries = append(f.registries, registry)
		running.Go(func() { worker.Run(ctx) })
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(time.Second) {
				worker.HandleHeartbeat(announcement)
			}
		})
	}
	f.stopWorkers = func() {
		cancel()
		running.Wait()
	}
	f.t.Cleanup(f.stopWorkers)
}

// advanceTo sets the elapsed time to about offset after the start, which was at midnight, and lets the workers finish.
func (f *fixture) advanceTo(offset time.Duration) {
	f.elapsedOffset.Store(int64(offset))
	time.Sleep(settleTime)
}

func (f *fixture) countExamined() (count int) {
	for _, registry := range f.registries {
		families, err := registry.Gather() // by name, so haystore_gateway_lifecycle_examined_total is first
		require.NoError(f.t, err)
		count += int(families[0].GetMetric()[0].GetCounter().GetValue())
	}
	return count
}

func (f *fixture) getBucket() names.Bucket {
	bucket, err := f.table.GetBucket(f.t.Context(), "photos")
	require.NoError(f.t, err)
	return bucket
}

func (f *fixture) setRules(rules ...names.LifecycleRule) {
	require.NoError(f.t, f.table.SetLifecycle(f.t.Context(), f.getBucket(), rules))
}

func (f *fixture) putObject(bucket names.Bucket, name string, tags ...names.Tag) {
	now, _ := f.getElapsedTime()
	object := names.Object{Name: name, ETag: "equal", ModifiedAt: now, Properties: names.Properties{Tags: tags}}
	require.NoError(f.t, f.table.PutObject(f.t.Context(), bucket, object, names.Condition{}))
}

func (f *fixture) putObjects(prefix string, count int) {
	var puts []names.Put
	for index := range count {
		puts = append(puts, names.Put{Object: names.Object{Name: fmt.Sprintf("%s%04d", prefix, index), ModifiedAt: time.Now()}})
	}
	for _, err := range f.table.PutCopies(f.t.Context(), f.getBucket(), puts) {
		require.NoError(f.t, err)
	}
}

func (f *fixture) setTags(name string, tags ...names.Tag) {
	bucket, object, err := f.table.GetObject(f.t.Context(), "photos", name)
	require.NoError(f.t, err)
	object.Tags = tags
	require.NoError(f.t, f.table.UpdateObject(f.t.Context(), bucket, object))
}

func (f *fixture) listNames(prefix string) (listed []string) {
	for page := (names.Page[names.Object]{IsTruncated: true}); page.IsTruncated; {
		var err error
		page, err = f.table.ListObjects(f.t.Context(), f.getBucket(), names.ListQuery{Prefix: prefix, After: page.NextAfter, Limit: names.MaxPageSize})
		require.NoError(f.t, err)
		for _, object := range page.Items {
			listed = append(listed, object.Name)
		}
	}
	return listed
}

// requireNoTimers checks the rows of both sites, in the ranges that have ownerKeys.
func (f *fixture) requireNoTimers(ownerKeys ...[]byte) {
	for site := range cluster.Site(2) {
		for _, key := range ownerKeys {
			for _, prefix := range []byte{protocol.TimerRowPrefix, protocol.TimerQueuePrefix, protocol.SweepRowPrefix} {
				response, err := tabletest.CallRange(f.Pair, site, key, protocol.ReadTable, protocol.TableRead{Key: key, Scan: &protocol.TableScan{Prefix: []byte{prefix}, Limit: 1}})
				require.NoError(f.t, err)
				require.Empty(f.t, response.Rows)
			}
		}
	}
}

func TestRulesEndOnlyWhatTheySelectAndNothingEarly(t *testing.T) {
	runWithBucket(t, func(t *testing.T, f *fixture) {
		stale := f.getBucket()
		for _, name := range []string{"stories/old", "stories/overwritten", "storiesx", "kept", "tagged-later"} {
			f.putObject(stale, name)
		}
		f.putObject(stale, "tagged-old", temporaryTag)
		f.putObject(stale, "untagged-later", temporaryTag)
		createUpload := func(name string) {
			_, err := f.table.CreateUpload(t.Context(), f.getBucket(), name, nil, names.Properties{})
			require.NoError(t, err)
		}
		listUploads := func() []names.Upload {
			page, err := f.table.ListUploads(t.Context(), f.getBucket(), names.ListQuery{Limit: 10})
			require.NoError(t, err)
			return page.Items
		}
		createUpload("stories/old")
		createUpload("kept")
		f.startWorkers()
		f.setRules(names.LifecycleRule{Prefix: "stories/", ExpiryDays: 1, AbortDays: 2}, names.LifecycleRule{Tags: []names.Tag{temporaryTag}, ExpiryDays: 2},
			names.LifecycleRule{ExpiryDays: 1, IsDisabled: true})
		f.advanceTo(0)
		f.putObject(stale, "stories/written-with-stale-bucket")
		createUpload("stories/new")
		f.setTags("tagged-later", temporaryTag)
		f.setTags("untagged-later")
		f.advanceTo(2*day - time.Hour)
		require.Len(t, f.listNames(""), 8)
		f.putObject(f.getBucket(), "stories/overwritten")

		f.isClockUnconfirmed.Store(true)
		f.advanceTo(2 * day)
		require.Len(t, f.listNames(""), 8)
		f.isClockUnconfirmed.Store(false)
		f.advanceTo(2 * day)
		require.Equal(t, []string{"kept", "stories/overwritten", "storiesx", "tagged-later", "tagged-old", "untagged-later"}, f.listNames(""))
		require.Len(t, listUploads(), 3)
		versions, _, err := f.table.ListVersions(t.Context(), names.VersionQuery{BucketName: "photos", Name: "stories/old"})
		require.NoError(t, err)
		require.Len(t, versions, 1)
		require.Equal(t, "lifecycle", versions[0].Change.TokenName)

		f.advanceTo(3 * day)
		require.Equal(t, []string{"kept", "storiesx", "untagged-later"}, f.listNames(""))
		require.Len(t, listUploads(), 1)
		f.putObject(f.getBucket(), "stories/deleted")
		require.NoError(t, f.table.DeleteObject(t.Context(), f.getBucket(), "stories/deleted", names.Condition{}))
		f.requireNoTimers(nil)
	})
}

func TestRemovalIsRefusedAfterAWriteOfItsKeyOrAChangeOfTheRules(t *testing.T) {
	runWithBucket(t, func(t *testing.T, f *fixture) {
		f.setRules(names.LifecycleRule{Tags: []names.Tag{temporaryTag}, ExpiryDays: 1}, names.LifecycleRule{AbortDays: 1})
		bucket, later := f.getBucket(), time.Now().Add(3*day)
		for _, name := range []string{"expired", "overwritten", "untagged"} {
			f.putObject(bucket, name, temporaryTag)
		}
		listCandidates := func(kind names.SweepKind) []names.Candidate {
			candidates, _, err := f.table.ListCandidates(t.Context(), bucket, &names.SweepProgress{Kind: kind})
			require.NoError(t, err)
			return candidates
		}
		candidates := listCandidates(names.ObjectSweep)
		f.putObject(bucket, "overwritten", temporaryTag)
		f.setTags("untagged")
		objectCount, _, err := f.table.ApplyLifecycle(t.Context(), bucket, candidates, later)
		require.NoError(t, err)
		require.Equal(t, 1, objectCount)
		require.Equal(t, []string{"overwritten", "untagged"}, f.listNames(""))

		upload, err := f.table.CreateUpload(t.Context(), bucket, "video", nil, names.Properties{})
		require.NoError(t, err)
		f.setRules()
		for _, kind := range []names.SweepKind{names.ObjectSweep, names.UploadSweep} {
			_, _, err = f.table.ApplyLifecycle(t.Context(), bucket, listCandidates(kind), later)
			require.ErrorIs(t, err, names.ErrRulesOutdated)
		}
		f.startWorkers()
		f.advanceTo(3 * day)
		require.Equal(t, []string{"overwritten", "untagged"}, f.listNames(""))
		_, err = f.table.GetUpload(t.Context(), bucket, "video", upload.ID)
		require.NoError(t, err)
		f.requireNoTimers(nil)
	})
}

func TestTimersFollowChangedRulesSplitsAndStoppedWorkersWithoutRescans(t *testing.T) {
	runWithBucket(t, func(t *testing.T, f *fixture) {
		const count = 1200
		f.putObjects("kept/", count)
		f.putObjects("stories/", count)
		f.SplitRange("photos", "stories/0100")
		tagRule := names.LifecycleRule{Tags: []names.Tag{temporaryTag}, ExpiryDays: 1}
		f.setRules(tagRule, names.LifecycleRule{Prefix: "stories/", ExpiryDays: 30})
		f.startWorkers("stories/0100")
		for f.countExamined() == 0 {
			time.Sleep(10 * time.Millisecond)
		}
		f.stopWorkers()
		f.SplitRange("photos", "stories/0700")
		f.startWorkers("stories/0100", "stories/0700")
		f.advanceTo(0)
		require.GreaterOrEqual(t, f.countExamined(), 2*count)

		examinedCount := f.countExamined()
		f.setRules(tagRule, names.LifecycleRule{Prefix: "stories/", ExpiryDays: 3})
		f.advanceTo(3 * day)
		require.Len(t, f.listNames("stories/"), count)
		require.Equal(t, examinedCount+count, f.countExamined(), "only the changed rule's prefix is swept, and only once")

		f.setTags("kept/0007", temporaryTag)
		f.advanceTo(4 * day)
		require.Empty(t, f.listNames("stories/"))
		require.Len(t, f.listNames("kept/"), count-1)
		require.Equal(t, examinedCount+2*count+1, f.countExamined())
		f.requireNoTimers(nil, tabletest.MakeObjectKey("photos", "stories/0100"), tabletest.MakeObjectKey("photos", "stories/0700"))
	})
}

func TestNewRuleEmptiesAFullTable(t *testing.T) {
	runWithBucket(t, func(t *testing.T, f *fixture) {
		f.putObjects("stories/", 10)
		f.StopSite(cluster.SiteB)
		f.Config.MaxSize = 1
		f.StartSite(cluster.SiteB)
		f.AwaitService()
		time.Sleep(time.Second)
		require.ErrorIs(t, f.table.PutObject(t.Context(), f.getBucket(), names.Object{Name: "new"}, names.Condition{}), names.ErrTableFull)
		f.setRules(names.LifecycleRule{ExpiryDays: 1})
		f.startWorkers()
		f.advanceTo(day)
		require.Len(t, f.listNames(""), 10)
		f.advanceTo(2 * day)
		require.Empty(t, f.listNames(""))
		f.requireNoTimers(nil)
	})
}

func TestRulesCoverTheUncopiedKeysOfASource(t *testing.T) {
	t.Run("rules first", func(t *testing.T) { checkUncopiedKeys(t, false) })
	t.Run("source first", func(t *testing.T) { checkUncopiedKeys(t, true) })
}

func TestKeyThatASourceListsWithoutATimeDoesNotExpireEarly(t *testing.T) {
	runWithBucket(t, func(t *testing.T, f *fixture) {
		f.source.Names = []string{"undated"}
		f.setRules(names.LifecycleRule{ExpiryDays: 1})
		_, err := f.source.AttachTo(t.Context(), f.table.Client, f.getBucket())
		require.NoError(t, err)
		f.startWorkers()
		f.advanceTo(day)
		require.Equal(t, f.source.Names, f.listNames(""))
		f.advanceTo(2 * day)
		require.Empty(t, f.listNames(""))
	})
}

func checkUncopiedKeys(t *testing.T, setsSourceFirst bool) {
	runWithBucket(t, func(t *testing.T, f *fixture) {
		f.source.Names = []string{"kept", "stories/copied", "stories/overwritten", "stories/uncopied", "tagged"}
		steps := []func(){
			func() {
				f.setRules(names.LifecycleRule{Prefix: "stories/", ExpiryDays: 1}, names.LifecycleRule{Tags: []names.Tag{temporaryTag}, ExpiryDays: 5})
			},
			func() {
				_, err := f.source.AttachTo(t.Context(), f.table.Client, f.getBucket())
				require.NoError(t, err)
			},
		}
		if setsSourceFirst {
			slices.Reverse(steps)
		}
		for _, runStep := range steps {
			runStep()
		}
		f.startWorkers()
		f.advanceTo(day)
		require.NoError(t, f.table.BindCopies(t.Context(), f.getBucket(), migration.Copy{Object: names.Object{Name: "stories/copied", ModifiedAt: f.source.modifiedAt}})[0])
		f.putObject(f.getBucket(), "stories/overwritten")
		require.Equal(t, f.source.Names, f.listNames(""))
		f.advanceTo(2 * day)
		require.Equal(t, []string{"kept", "stories/overwritten", "tagged"}, f.listNames(""))
		require.Zero(t, f.source.lookupCount.Load())
		f.advanceTo(6 * day)
		require.Equal(t, []string{"kept"}, f.listNames(""))
		f.requireNoTimers(nil)
	})
}
