package compare

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/config/units"
	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// The base load is measured for recoveredDuration, from recoveryTime after an event or restartTime after a restart.
	recoveryTime      = 5 * time.Second
	restartTime       = 8 * time.Second
	recoveredDuration = 10 * time.Second

	// The base loads, as fractions of the capacity. The latency targets apply at a load that one site could carry alone.
	highLoadFraction    = 0.7
	plannedLoadFraction = 0.35
)

// overloadProfile is an event in a cluster under its base load.
type overloadProfile struct {
	measure                func(*overloadTestbed, context.Context) ([]figure, error)
	usesHTTPS, usesHAProxy bool
	// baseLoadFraction is highLoadFraction if it is zero.
	baseLoadFraction float64
}

var overloadProfiles = map[string]overloadProfile{
	"burst-3x":          {measure: bindBurst(3)},
	"burst-10x":         {measure: bindBurst(10)},
	"burst-https":       {measure: bindBurst(3), usesHTTPS: true},
	"burst-haproxy":     {measure: bindBurst(3), usesHAProxy: true},
	"dark-site":         {measure: (*overloadTestbed).measureDarkSite},
	"dark-site-haproxy": {measure: (*overloadTestbed).measureDarkSite, usesHAProxy: true},
	"restart":           {measure: (*overloadTestbed).measureRestart},
	"backfill":          {measure: (*overloadTestbed).measureBackfill, baseLoadFraction: plannedLoadFraction},
	"mass-delete":       {measure: (*overloadTestbed).measureMassDelete, baseLoadFraction: plannedLoadFraction},
	"viral-clip":        {measure: (*overloadTestbed).measureViralClip, baseLoadFraction: plannedLoadFraction},
}

// runBaseLoadDuring starts event and the base load together.
func (t *overloadTestbed) runBaseLoadDuring(ctx context.Context, duration time.Duration, event func() error) (*bench.Result, error) {
	var task errgroup.Group
	task.Go(event)
	result, err := runVerifiedLoad(ctx, t.ordinary, t.getBaseRate(), 0, duration)
	t.reportLoad("base load", result)
	return result, errors.Join(err, task.Wait())
}

// getRates returns the right answers and their bytes per second, between two offsets into a run.
func getRates(result *bench.Result, start, end time.Duration) (goodput, byteRate float64) {
	seconds := result.Seconds[start/time.Second : end/time.Second]
	for _, second := range seconds {
		goodput += float64(second.GoodCount) / float64(len(seconds))
		byteRate += float64(second.GoodBytes) / float64(len(seconds))
	}
	return goodput, byteRate
}

func (t *overloadTestbed) getRecovery(result *bench.Result, start time.Duration) figure {
	goodput, _ := getRates(result, start, start+recoveredDuration)
	return figure{"% of the base load afterwards", 100 * goodput / t.getBaseRate(), true}
}

// bindBurst returns a measurement in which further clients raise the load to factor times the capacity.
func bindBurst(factor float64) func(*overloadTestbed, context.Context) ([]figure, error) {
	return func(t *overloadTestbed, ctx context.Context) ([]figure, error) {
		generator, err := t.newGenerator(ctx, t.newTarget(), func(*bench.Config) {})
		if err != nil {
			return nil, err
		}
		generator.SetClients(capacityClientCount, attemptTimeout)
		var burst *bench.Result
		duration := t.options.duration
		base, err := t.runBaseLoadDuring(ctx, duration+recoveryTime+recoveredDuration, func() (err error) {
			burst, err = runVerifiedLoad(ctx, generator, (factor-t.baseLoadFraction)*t.capacity.Goodput, 0, duration)
			t.reportLoad("burst", burst)
			return err
		})
		if err != nil {
			return nil, err
		}
		baseGoodput, baseByteRate := getRates(base, 0, duration)
		burstGoodput, burstByteRate := getRates(burst, 0, duration)
		return []figure{
			{"% of the capacity", 100 * (baseGoodput + burstGoodput) / t.capacity.Goodput, true},
			{"% of its bytes", 100 * (baseByteRate + burstByteRate) / t.capacity.ByteRate, true},
			t.getRecovery(base, duration+recoveryTime),
		}, nil
	}
}

func signalSite(site clusterfile.Site, signal syscall.Signal) (err error) {
	for _, process := range slices.Concat(site.Nodes, site.Directory) {
		err = errors.Join(err, syscall.Kill(process.PID, signal))
	}
	return err
}

func (t *overloadTestbed) measureDarkSite(ctx context.Context) ([]figure, error) {
	duration := t.options.duration
	var longestRefusal time.Duration
	base, err := t.runBaseLoadDuring(ctx, duration+recoveryTime+recoveredDuration, func() error {
		err := signalSite(t.cluster.Sites[1], syscall.SIGSTOP)
		if err == nil {
			longestRefusal, err = t.measureUploadRefusals(ctx, duration)
		}
		return errors.Join(err, signalSite(t.cluster.Sites[1], syscall.SIGCONT))
	})
	if err != nil {
		return nil, err
	}
	readRate, _ := getRates(base, recoveryTime, duration) // no write succeeds
	return []figure{
		{"% of one site's capacity", 100 * readRate / (t.capacity.Goodput / 2), true},
		{"ms longest upload refusal", float64(longestRefusal.Milliseconds()), false},
		t.getRecovery(base, duration+recoveryTime),
	}, nil
}

// measureUploadRefusals sends uploads to site a on new connections, and returns after duration. All end before that, so
// none may be acknowledged. One that gets no 503 counts as attemptTimeout.
func (t *overloadTestbed) measureUploadRefusals(ctx context.Context, duration time.Duration) (longest time.Duration, _ error) {
	const interval = 100 * time.Millisecond
	client := &http.Client{Timeout: attemptTimeout, Transport: &http.Transport{DisableKeepAlives: true}}
	urls, latencies := t.entrySites[0].GetNodeURLs(), make([]time.Duration, (duration-attemptTimeout)/interval)
	var uploads errgroup.Group
	start := time.Now()
	for index := range latencies {
		uploads.Go(func() error {
			request, err := http.NewRequestWithContext(ctx, http.MethodPost, urls[index%len(urls)]+"/v1/objects", strings.NewReader("content"))
			if err != nil {
				return err
			}
			request.Header.Set("Authorization", "Bearer "+t.cluster.Token)
			sentAt := time.Now()
			latencies[index] = attemptTimeout
			if response, err := client.Do(request); err == nil {
				if response.Body.Close(); response.StatusCode != http.StatusServiceUnavailable {
					return fmt.Errorf("upload beside a dark site got status %d, expected 503", response.StatusCode)
				}
				latencies[index] = time.Since(sentAt)
			}
			return nil
		})
		wakeup.Sleep(ctx, time.Duration(index+1)*interval-time.Since(start))
	}
	err := uploads.Wait()
	wakeup.Sleep(ctx, duration-time.Since(start))
	return slices.Max(latencies), err
}

func (t *overloadTestbed) measureRestart(ctx context.Context) ([]figure, error) {
	a, b := t.cluster.Sites[0], t.cluster.Sites[1]
	base, err := t.runBaseLoadDuring(ctx, restartTime+recoveredDuration, func() error {
		return t.restartProcesses(slices.Concat(a.Directory, b.Directory, a.Nodes, b.Nodes))
	})
	if err != nil {
		return nil, err
	}
	return []figure{t.getRecovery(base, restartTime)}, nil
}

// measureInterference returns the figures of the base load alone and beside runOther, and the summary of runOther.
func (t *overloadTestbed) measureInterference(ctx context.Context, runOther func() (*bench.Result, error)) (_ []figure, other bench.Summary, _ error) {
	alone, err := t.measureBaseLoad(ctx, 0, recoveredDuration)
	if err != nil {
		return nil, other, err
	}
	result, err := t.runBaseLoadDuring(ctx, t.options.duration, func() error {
		result, err := runOther()
		if err != nil {
			return err
		}
		t.reportLoad("other load", result)
		other = result.ComputeSummary()
		return result.CheckAnswers()
	})
	if err != nil {
		return nil, other, err
	}
	beside := result.ComputeSummary()
	return []figure{
		{"ms image read p99 alone", float64(alone.Classes[bench.ImageRead].P99), false},
		{"ms image read p99", float64(beside.Classes[bench.ImageRead].P99), false},
		{"ms image upload p99", float64(beside.Classes[bench.ImageUpload].P99), false},
		{"% failed or retried", 100 * float64(beside.MissCount+result.RetriedCount) / (beside.OfferedRate * t.options.duration.Seconds()), false},
	}, other, nil
}

// measureBatch has run send batch traffic, with the workload that change makes.
func (t *overloadTestbed) measureBatch(ctx context.Context, change func(*bench.Config), run func(*bench.Generator) (*bench.Result, error)) ([]figure, error) {
	target := t.newTarget()
	generator, err := t.newGenerator(ctx, target, change)
	if err != nil {
		return nil, err
	}
	target.SetBatchPriority()
	generator.SetClients(t.options.clientCount, 10*time.Second)
	figures, batch, err := t.measureInterference(ctx, func() (*bench.Result, error) { return run(generator) })
	return append(figures, figure{"batch requests/s", batch.Goodput, true}), err
}

func (t *overloadTestbed) measureBackfill(ctx context.Context) ([]figure, error) {
	return t.measureBatch(ctx,
		func(config *bench.Config) { config.Mode, config.PreloadCount, config.Warmup = bench.ModeUpload, 1, 0 },
		func(generator *bench.Generator) (*bench.Result, error) { return generator.Run(ctx, 0) })
}

func (t *overloadTestbed) measureMassDelete(ctx context.Context) ([]figure, error) {
	return t.measureBatch(ctx,
		func(config *bench.Config) { config.ObjectSize, config.PreloadCount = units.KiB, 20_000 },
		func(generator *bench.Generator) (*bench.Result, error) { return generator.RunDeletes(ctx), nil })
}

func (t *overloadTestbed) measureViralClip(ctx context.Context) ([]figure, error) {
	generator, err := t.newGenerator(ctx, t.newTarget(), func(config *bench.Config) {
		config.ObjectSize, config.PreloadCount = 12*units.MiB, 1
	})
	if err != nil {
		return nil, err
	}
	generator.EmulateSlowLinks()
	figures, players, err := t.measureInterference(ctx, func() (*bench.Result, error) { return generator.RunPlayers(ctx, t.options.clientCount), nil })
	starts := players.Classes[bench.RangeRead]
	return append(figures, figure{"ms playback start p99", float64(starts.P99), false}, figure{"failed playbacks", float64(starts.MissCount), false}), err
}
