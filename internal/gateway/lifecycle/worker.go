// Package lifecycle applies buckets' lifecycle rules. docs/design/lifecycle.md explains it.
//
// Each write gives its row a timer in the name table, and a sweep does so for the rows that precede a rule. A timer
// only selects a row: the current rules and the elapsed time decide.
package lifecycle

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/gateway/migration"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/latency/requesttrace"
)

const (
	// tokenName identifies the deletes in the versions of their keys.
	tokenName = "lifecycle"
	// batchTimeout bounds the work on one batch of timers, or one page of a sweep.
	batchTimeout = time.Minute
	// Further sweeps wait in a queue, and those beyond it stay with their leaders.
	maxConcurrentSweeps, maxQueuedSweeps = 4, 64
	// maxConcurrentCalls bounds the buckets of a batch, and the keys of a source, that are in progress.
	maxConcurrentCalls = 16
)

// Options are the dependencies of a Worker.
type Options struct {
	Table migration.Table
	// GetElapsedTime returns a lower bound of the true time, or fails.
	GetElapsedTime    func() (time.Time, error)
	GetClusterVersion func() cluster.Version
	// AdmitBatch waits while other traffic needs the node.
	AdmitBatch func() error
	Logger     *slog.Logger
	Registerer prometheus.Registerer
}

// Worker is a gateway's share of the work. It needs Run, and the responses to heartbeats.
type Worker struct {
	*names.DueRanges
	options  Options
	sweeps   chan names.Sweep
	warnings rate.Sometimes

	removalCounts *prometheus.CounterVec
	examinedCount prometheus.Counter
}

// NewWorker returns a worker.
func NewWorker(options Options) *Worker {
	metrics := promauto.With(options.Registerer)
	return &Worker{
		DueRanges: names.NewDueRanges(), options: options, sweeps: make(chan names.Sweep, maxQueuedSweeps), warnings: rate.Sometimes{Interval: time.Minute},
		removalCounts: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "haystore_gateway_lifecycle_removals_total", Help: "Objects that lifecycle rules have expired, and multipart uploads that they have aborted.",
		}, []string{"kind"}),
		examinedCount: metrics.NewCounter(prometheus.CounterOpts{
			Name: "haystore_gateway_lifecycle_examined_total", Help: "Objects and multipart uploads that have been compared with lifecycle rules.",
		}),
	}
}

// Run serves the announced ranges until ctx ends.
func (w *Worker) Run(ctx context.Context) {
	ctx, cancel := requesttrace.NewBatchContext(ctx)
	defer cancel()
	ctx = names.WithTokenName(ctx, tokenName)
	var workers sync.WaitGroup
	defer workers.Wait()
	for range maxConcurrentSweeps {
		workers.Go(func() { w.runSweeps(ctx) })
	}
	w.ServeRanges(ctx, func(firstKey []byte) (hasMore bool) {
		hasMore, err := w.serveTimers(ctx, firstKey)
		w.reportFailure(ctx, err)
		return hasMore && err == nil
	})
}

func (w *Worker) reportFailure(ctx context.Context, err error) {
	if err != nil && ctx.Err() == nil && !errors.Is(err, names.ErrRulesOutdated) {
		w.warnings.Do(func() {
			w.options.Logger.Warn("cannot apply lifecycle rules; the name table repeats the request", "error", err)
		})
	}
}

// serveTimers takes one batch. A gateway whose clock is unconfirmed, or which is overloaded, leaves it to the others.
func (w *Worker) serveTimers(ctx context.Context, firstKey []byte) (hasMore bool, _ error) {
	if w.options.GetClusterVersion() < cluster.Version6 || w.options.AdmitBatch() != nil {
		return false, nil
	}
	now, clockErr := w.options.GetElapsedTime()
	if clockErr != nil {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, batchTimeout)
	defer cancel()
	candidates, sweeps, err := w.options.Table.TakeDueWork(ctx, firstKey, now)
	if err != nil {
		return false, err
	}
	for _, sweep := range sweeps {
		select {
		case w.sweeps <- sweep:
		default:
		}
	}
	candidatesByBucket := map[string][]names.Candidate{}
	for _, candidate := range candidates {
		candidatesByBucket[candidate.BucketName] = append(candidatesByBucket[candidate.BucketName], candidate)
	}
	var buckets errgroup.Group
	buckets.SetLimit(maxConcurrentCalls)
	for bucketName, candidates := range candidatesByBucket {
		buckets.Go(func() error { return w.applyRules(ctx, bucketName, candidates, now) })
	}
	return len(candidates)+len(sweeps) > 0, buckets.Wait()
}

// findBucket returns only the name of an absent bucket.
func (w *Worker) findBucket(ctx context.Context, name string) (names.Bucket, error) {
	bucket, err := w.options.Table.GetBucket(ctx, name)
	if errors.Is(err, names.ErrBucketNotFound) {
		return names.Bucket{Name: name}, nil
	}
	return bucket, err
}

func (w *Worker) applyRules(ctx context.Context, bucketName string, candidates []names.Candidate, now time.Time) error {
	if len(candidates) == 0 {
		return nil
	}
	bucket, err := w.findBucket(ctx, bucketName)
	if err != nil {
		return err
	}
	return w.applyBucketRules(ctx, bucket, candidates, now)
}

func (w *Worker) applyBucketRules(ctx context.Context, bucket names.Bucket, candidates []names.Candidate, now time.Time) error {
	objectCount, uploadCount, err := w.options.Table.ApplyLifecycle(ctx, bucket, candidates, now)
	w.examinedCount.Add(float64(len(candidates)))
	w.removalCounts.WithLabelValues("object").Add(float64(objectCount))
	w.removalCounts.WithLabelValues("upload").Add(float64(uploadCount))
	return err
}
