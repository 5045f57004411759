package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// preloadMemoryLimit bounds the bytes in flight outside a measurement, so that the target sheds none of them.
const preloadMemoryLimit = 64 << 20

// Generator sends load to one target and remembers the objects that it uploaded. Its methods are called one at a time.
type Generator struct {
	config   Config
	target   Target
	router   *router
	workload *workload
	meters   []CPUMeter
	random   *rand.Rand
	// readHeader has further header lines for reads.
	readHeader string
	// observe, unless nil, receives every request of a run.
	observe func(Sample)

	stopHealthChecks context.CancelFunc
	healthChecks     sync.WaitGroup
}

// NewGenerator uploads the initial objects and returns a generator, which the caller must close.
// Results report the CPU time of meters.
func NewGenerator(ctx context.Context, config Config, target Target, meters []CPUMeter) (*Generator, error) {
	if err := config.Validate(); err != nil {
		return nil, err
	}
	router, err := newRouter(config, target)
	if err != nil {
		return nil, err
	}
	g := &Generator{
		config: config, target: target, router: router, meters: meters,
		workload: &workload{config: config}, random: rand.New(rand.NewPCG(config.Seed, 0)),
	}
	ctx, g.stopHealthChecks = context.WithCancel(ctx)
	if config.HealthInterval > 0 {
		for _, gateway := range router.gateways {
			g.healthChecks.Go(func() { router.checkHealth(ctx, gateway, target.GetHealthPath()) })
		}
	}
	if err := g.Preload(ctx, config.PreloadCount); err != nil {
		g.Close()
		return nil, fmt.Errorf("preload: %w", err)
	}
	return g, nil
}

// Close stops the health checks and closes the connections.
func (g *Generator) Close() {
	g.stopHealthChecks()
	g.healthChecks.Wait()
	g.router.closeConnections()
}

// runInParallel calls execute for each index below count, and stops at the first error.
func (g *Generator) runInParallel(ctx context.Context, count int, execute func(index int) error) error {
	group, groupContext := errgroup.WithContext(ctx)
	group.SetLimit(max(1, min(g.config.Concurrency, preloadMemoryLimit/max(1, int(g.config.ObjectSize)))))
	for index := 0; index < count && groupContext.Err() == nil; index++ {
		group.Go(func() error { return execute(index) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// Preload uploads objectCount objects. It remembers them in the order drawn, so that a seed gives every
// target the same size at each rank.
func (g *Generator) Preload(ctx context.Context, objectCount int) error {
	return g.preloadFrom(ctx, g.workload, objectCount)
}

// PreloadImages is Preload without clips.
func (g *Generator) PreloadImages(ctx context.Context, objectCount int) error {
	return g.preloadFrom(ctx, &workload{config: Config{ClipFraction: 0}}, objectCount)
}

func (g *Generator) preloadFrom(ctx context.Context, source *workload, objectCount int) error {
	sizes := make([]int64, objectCount)
	for index := range sizes {
		sizes[index] = source.drawUpload(g.random).length
	}
	objects := make([]*object, len(sizes))
	err := g.runInParallel(ctx, len(sizes), func(index int) error {
		return retryRefusals(ctx, func() (err error) {
			if objects[index], err = g.uploadObject(g.router, sizes[index]); err == nil {
				g.router.loadLocations(objects[index].Reference)
			}
			return err
		})
	})
	if err != nil {
		return err
	}
	for _, uploaded := range objects {
		g.workload.addObject(uploaded)
	}
	return nil
}

// retryRefusals repeats an unmeasured request after a refusal or a closed connection.
func retryRefusals(ctx context.Context, sendRequest func() error) error {
	const maxAttempts, retryDelay = 20, 250 * time.Millisecond
	for attempt := 1; ; attempt++ {
		err := sendRequest()
		if !errors.Is(err, StatusError(http.StatusServiceUnavailable)) && !isDisconnect(err) || attempt == maxAttempts {
			return err
		}
		wakeup.Sleep(ctx, retryDelay)
	}
}

// GetLiveBytes returns the size of the remembered objects.
func (g *Generator) GetLiveBytes() (byteCount int64) {
	for _, remembered := range g.workload.listObjects() {
		byteCount += remembered.payload.Size
	}
	return byteCount
}

// ReadBack reads and verifies every remembered object, and returns their count. It stops at the first failure.
func (g *Generator) ReadBack(ctx context.Context) (int, error) {
	objects := g.workload.listObjects()
	return len(objects), g.readObjects(ctx, objects)
}

// WarmCaches reads the popular objects often enough to reach nearly every holder.
func (g *Generator) WarmCaches(ctx context.Context) error {
	const readsPerObject = 12
	w := g.workload
	images := w.images.objects[:min(len(w.images.objects), w.getRankLimit(1-g.config.ClipFraction))]
	clips := w.clips.objects[:min(len(w.clips.objects), w.getRankLimit(g.config.ClipFraction))]
	return g.readObjects(ctx, slices.Repeat(slices.Concat(images, clips), readsPerObject))
}

func (g *Generator) readObjects(ctx context.Context, objects []*object) error {
	return g.runInParallel(ctx, len(objects), func(index int) error {
		read := operation{class: ImageRead, object: objects[index], length: objects[index].payload.Size}
		if read.object.payload.IsClip() {
			read.class = ClipRead
		}
		return g.executeOperation(read).err
	})
}

// SetWindow changes the warmup and the duration of later runs.
func (g *Generator) SetWindow(warmup, duration time.Duration) {
	g.config.Warmup, g.config.Duration = warmup, duration
}

// SetReadsPerUpload changes the mix of later runs.
func (g *Generator) SetReadsPerUpload(readsPerUpload float64) {
	g.config.ReadsPerUpload, g.workload.config.ReadsPerUpload = readsPerUpload, readsPerUpload
}

// SetClients changes the concurrency of later runs, and the timeout of their requests to gateways.
func (g *Generator) SetClients(concurrency int, timeout time.Duration) {
	g.config.Concurrency = concurrency
	for _, gateway := range g.router.gateways {
		gateway.timeout = timeout
	}
}

// ExcludeGateways replaces the set of gateways that get no requests. Health checks override it.
func (g *Generator) ExcludeGateways(urls []string) {
	for _, gateway := range g.router.gateways {
		gateway.isAvoided.Store(slices.Contains(urls, gateway.URL))
	}
}

// Run sends load for the warmup and the duration, and waits for the last answers. With a positive rate, in requests
// per second, the loop is open: arrivals are Poisson, and latency counts from the intended start. With 0 it is closed.
// Wrong answers are reported in the result, not as an error.
func (g *Generator) Run(ctx context.Context, rate float64) (*Result, error) {
	if err := validation.CheckRange("rate", rate, 0, 1e7); err != nil {
		return nil, err
	}
	recorder := newRecorder(g.config, rate, time.Now().Add(g.config.Warmup))
	recorder.observe = g.observe
	var usage CPUUsage
	var tasks sync.WaitGroup
	tasks.Go(func() { usage = measureCPU(ctx, g.meters, recorder.start, recorder.end) })
	var err error
	if rate > 0 {
		err = g.runOpenLoop(ctx, recorder.start.Add(-g.config.Warmup), rate, recorder, &tasks)
	} else {
		g.runClosedLoop(ctx, g.config.Concurrency, recorder, &tasks)
	}
	tasks.Wait()
	result := recorder.result
	result.CPU = usage
	if err := cmp.Or(err, ctx.Err()); err != nil {
		return nil, errors.Join(err, result.CheckAnswers())
	}
	return result, nil
}

func (g *Generator) runClosedLoop(ctx context.Context, clientCount int, recorder *recorder, tasks *sync.WaitGroup) {
	for range clientCount {
		random := rand.New(rand.NewPCG(g.random.Uint64(), 0))
		tasks.Go(func() {
			for start := time.Now(); start.Before(recorder.end) && ctx.Err() == nil; start = time.Now() {
				op := g.workload.drawOperation(random)
				recorder.recordOutcome(op.class, start, 0, g.executeOperation(op))
			}
		})
	}
}

func (g *Generator) runOpenLoop(ctx context.Context, start time.Time, rate float64, recorder *recorder, tasks *sync.WaitGroup) error {
	var inFlightCount atomic.Int64
	arrivals := rand.New(rand.NewPCG(g.random.Uint64(), 0))
	var operations []operation
	// A new goroutine for each request would spend a tenth of the CPU time on growing its stack.
	idleWorkers := make(chan func())
	defer close(idleWorkers)
	for arrival := start; ; {
		arrival = arrival.Add(time.Duration(arrivals.ExpFloat64() / rate * float64(time.Second)))
		if arrival.After(recorder.end) {
			return nil
		}
		if err := waitForArrival(ctx, arrival); err != nil {
			return err
		}
		operations = g.workload.drawArrival(g.random, operations[:0])
		for _, op := range operations {
			start := arrival
			if inFlightCount.Load() >= int64(g.config.MaxInFlight) {
				recorder.recordOutcome(op.class, start, 0, outcome{err: errInFlightLimit})
				continue
			}
			inFlightCount.Add(1)
			task := func() {
				defer inFlightCount.Add(-1)
				lag := time.Since(start)
				recorder.recordOutcome(op.class, start, lag, g.executeWithRetries(op, recorder.end))
			}
			select {
			case idleWorkers <- task:
			default:
				tasks.Go(func() {
					for ; task != nil; task = <-idleWorkers {
						task()
					}
				})
			}
		}
	}
}
