package bench

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/format/manifest"
	"github.com/mipic/haystore/internal/testing/fakegateway"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func startGenerator(t *testing.T, cluster *fakegateway.Cluster, configure func(*Config)) *Generator {
	config := DefaultConfig()
	config.PreloadCount, config.Concurrency, config.Warmup, config.Duration = 20, 4, 0, 300*time.Millisecond
	configure(&config)
	target := NewHaystoreTarget([]clusterfile.Site{cluster.GetSite()}, fakegateway.Token)
	generator, err := NewGenerator(t.Context(), config, target, []CPUMeter{NewProcessMeter("server", os.Getpid())})
	require.NoError(t, err)
	t.Cleanup(generator.Close)
	return generator
}

func runGenerator(t *testing.T, generator *Generator, rate float64) *Result {
	result, err := generator.Run(t.Context(), rate)
	require.NoError(t, err)
	return result
}

func setSmallReads(config *Config) { config.Mode, config.ObjectSize = ModeRead, 10_000 }

func TestEveryModeAcceptsRightAnswers(t *testing.T) {
	for mode, class := range map[Mode]Class{
		ModeMix: ImageRead, ModeRead: ImageRead, ModeRange: RangeRead, ModeHead: Head, ModeUpload: ImageUpload,
	} {
		t.Run(string(mode), func(t *testing.T) {
			generator := startGenerator(t, fakegateway.Start(t, 2), func(config *Config) { config.Mode = mode })
			for _, rate := range []float64{0, 300} {
				result := runGenerator(t, generator, rate)
				require.NoError(t, result.CheckAnswers())
				require.Empty(t, result.Errors)
				require.Positive(t, result.ComputeSummary().Classes[class].Count)
				require.Positive(t, result.CPU.ProcessSeconds["server"])
			}
			_, err := generator.ReadBack(t.Context())
			require.NoError(t, err)
		})
	}
}

func TestReadsDistinguishWrongAnswersFromErrors(t *testing.T) {
	type response = httptest.ResponseRecorder
	setStatus := func(status int) func(*response) { return func(r *response) { r.Code = status } }
	truncateBody := func(r *response) { r.Body.Truncate(r.Body.Len() - 1) }
	for name, test := range map[string]struct {
		mode    Mode
		alter   func(*response)
		isWrong bool
	}{
		"flipped last bit":     {ModeRead, func(r *response) { r.Body.Bytes()[r.Body.Len()-1] ^= 1 }, true},
		"flipped bit in range": {ModeRange, func(r *response) { r.Body.Bytes()[0] ^= 1 }, true},
		"404 for live object":  {ModeRead, setStatus(http.StatusNotFound), true},
		"416 for valid range":  {ModeRange, setStatus(http.StatusRequestedRangeNotSatisfiable), true},
		"200 for range":        {ModeRange, setStatus(http.StatusOK), true},
		"other content type":   {ModeRead, func(r *response) { r.Header().Set("Content-Type", "text/html") }, true},
		"other content range":  {ModeRange, func(r *response) { r.Header().Set("Content-Range", "bytes 0-0/1") }, true},
		"other length in HEAD": {ModeHead, func(r *response) { r.Header().Set("Content-Length", "1") }, true},
		"short complete body": {ModeRead, func(r *response) {
			truncateBody(r)
			r.Header().Set("Content-Length", strconv.Itoa(r.Body.Len()))
		}, true},
		"broken connection": {ModeRead, truncateBody, false},
		"503":               {ModeRead, setStatus(http.StatusServiceUnavailable), false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := fakegateway.Start(t, 1)
			generator := startGenerator(t, cluster, func(config *Config) { config.Mode, config.ObjectSize = test.mode, 10_000 })
			cluster.SetInterceptor(fakegateway.AlterResponse(test.alter))
			result := runGenerator(t, generator, 100)
			summary := result.ComputeSummary()
			require.Zero(t, summary.Goodput)
			require.Equal(t, summary.MissCount, cluster.Gateways[0].ReadCount.Load(), "no request is retried")
			if test.isWrong {
				require.ErrorIs(t, result.CheckAnswers(), ErrWrongAnswer)
				require.Equal(t, summary.MissCount, result.WrongAnswerCount)
			} else {
				require.NoError(t, result.CheckAnswers())
				require.Len(t, result.ErrorCounts, 1)
			}
		})
	}
}

func TestDeletedObjectMayBeServedOnlyWithinTheLimit(t *testing.T) {
	generator := startGenerator(t, fakegateway.Start(t, 1), setSmallReads)
	deleted := generator.workload.images.objects[0]
	read := operation{class: DeletedRead, object: deleted, length: deleted.payload.Size}
	deleted.isDeleteStarted.Store(true)
	deleted.deleteTime.Store(new(time.Now()))
	require.NoError(t, generator.executeOperation(read).err)
	deleted.deleteTime.Store(new(time.Now().Add(-deleteVisibilityLimit - time.Second)))
	require.ErrorIs(t, generator.executeOperation(read).err, ErrWrongAnswer)
	require.NoError(t, generator.deleteObject(generator.router, deleted))
	require.NoError(t, generator.executeOperation(read).err)

	deleted.Path = "/v1/objects/forgotten"
	require.ErrorIs(t, generator.deleteObject(generator.router, deleted), ErrWrongAnswer)
}

func TestOnlyADeleteMayBreakADownload(t *testing.T) {
	cluster := fakegateway.Start(t, 1)
	generator := startGenerator(t, cluster, setSmallReads)
	mayBreakByObject := map[*object]bool{}
	for size, mayBreak := range map[int64]bool{10_000: false, 6 << 20: false, 6<<20 + 1: true} {
		uploaded, err := generator.uploadObject(generator.router, size)
		require.NoError(t, err)
		mayBreakByObject[uploaded] = mayBreak
	}
	cluster.SetInterceptor(fakegateway.AlterResponse(func(r *httptest.ResponseRecorder) { r.Body.Truncate(1) }))
	for uploaded, mayBreak := range mayBreakByObject {
		read := operation{class: ClipRead, object: uploaded, length: uploaded.payload.Size}
		require.Error(t, generator.executeOperation(read).err)
		uploaded.isDeleteStarted.Store(true)
		require.Equal(t, mayBreak, generator.executeOperation(read).err == nil, "size %d", read.length)
	}
}

func TestDeleteMayBreakTheDownloadOfAnObjectInParts(t *testing.T) {
	cluster := fakegateway.Start(t, 1)
	generator := startGenerator(t, cluster, func(config *Config) {
		config.Mode, config.ObjectSize, config.PreloadCount = ModeRead, manifest.PartSize+1, 1
	})
	cluster.SetInterceptor(fakegateway.AlterResponse(func(r *httptest.ResponseRecorder) { r.Body.Truncate(1) }))
	read := operation{class: ClipRead, object: generator.workload.clips.objects[0], length: manifest.PartSize + 1}
	require.Error(t, generator.executeOperation(read).err)
	read.object.isDeleteStarted.Store(true)
	require.NoError(t, generator.executeOperation(read).err)
}

func TestPickHolderIgnoresTheRoute(t *testing.T) {
	cluster := fakegateway.Start(t, 2)
	generator := startGenerator(t, cluster, func(config *Config) {
		setSmallReads(config)
		config.Route = RouteNonHolder
	})
	holder, err := generator.router.PickHolder(generator.workload.images.objects[0].Reference)
	require.NoError(t, err)
	require.Equal(t, cluster.Gateways[0].URL, holder.URL)
}

func TestOpenLoopKeepsItsScheduleDuringAStall(t *testing.T) {
	cluster := fakegateway.Start(t, 1)
	generator := startGenerator(t, cluster, func(config *Config) {
		setSmallReads(config)
		config.MaxInFlight = 5
	})
	cluster.SetInterceptor(fakegateway.AlterResponse(func(*httptest.ResponseRecorder) { time.Sleep(time.Second) }))
	result := runGenerator(t, generator, 200)
	reads := result.ComputeSummary().Classes[ImageRead]
	require.Greater(t, reads.Count, int64(30))
	require.Equal(t, reads.MissCount, result.ErrorCounts[errInFlightLimit.Error()])
	require.Equal(t, "miss", reads.P50.String())
	require.GreaterOrEqual(t, result.Classes[ImageRead].Latency.GetQuantile(0.01, 0), 1000.0)
}

func TestRoutesChooseTheirServers(t *testing.T) {
	for name, test := range map[string]struct {
		route            Route
		isHolderExcluded bool
		expectedUse      []bool
	}{
		"direct":          {RouteDirect, false, []bool{true, false}},
		"any":             {RouteAny, false, []bool{true, true}},
		"non-holder":      {RouteNonHolder, false, []bool{false, true}},
		"excluded holder": {RouteDirect, true, []bool{false, true}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			cluster := fakegateway.Start(t, 2)
			runGenerator(t, startGenerator(t, cluster, func(config *Config) {
				setSmallReads(config)
				config.Route = test.route
				if test.isHolderExcluded {
					config.ExcludedURLs = []string{cluster.Gateways[0].URL}
				}
			}), 300)
			for index, gateway := range cluster.Gateways {
				require.Equal(t, test.expectedUse[index], gateway.ReadCount.Load() > 0, "gateway %d", index)
			}
		})
	}
}

func TestHealthChecksAvoidAndReadmitAGateway(t *testing.T) {
	cluster := fakegateway.Start(t, 2)
	generator := startGenerator(t, cluster, func(config *Config) {
		setSmallReads(config)
		config.HealthInterval = 500 * time.Millisecond
	})
	isAvoided := generator.router.gateways[0].isAvoided.Load
	cluster.Gateways[0].SetInterceptor(func(_ http.ResponseWriter, r *http.Request, _ http.Handler) { <-r.Context().Done() })
	waittest.WaitUntil(t, "the server is avoided", isAvoided)
	require.Empty(t, runGenerator(t, generator, 100).Errors)
	cluster.Gateways[0].SetInterceptor(nil)
	waittest.WaitUntil(t, "the server is used again", func() bool { return !isAvoided() })
}

func TestMetricsMeterReadsChunkedExposition(t *testing.T) {
	cluster := fakegateway.Start(t, 1)
	var scrapeCount atomic.Int64
	cluster.SetInterceptor(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) {
		fmt.Fprint(w, "# TYPE process_cpu_seconds_total counter\n")
		w.(http.Flusher).Flush()
		fmt.Fprintf(w, "process_cpu_seconds_total %d.5\n", 2*scrapeCount.Add(1))
	})
	meters := append(NewClusterMeters(&clusterfile.Cluster{Sites: []clusterfile.Site{cluster.GetSite()}}),
		CPUMeter{"ended", func() (float64, error) { return 0, os.ErrProcessDone }})
	usage := measureCPU(t.Context(), meters, time.Now(), time.Now())
	require.Equal(t, map[string]float64{cluster.Gateways[0].URL: 2}, usage.ProcessSeconds)
	require.Equal(t, []string{"ended"}, usage.UnmeasuredProcesses)
}
