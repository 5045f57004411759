package bench

import (
	"context"
	"fmt"
	"math"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const metricsTimeout = 2 * time.Second

// CPUMeter reads the CPU time that one server process has used.
type CPUMeter struct {
	Name        string
	ReadSeconds func() (float64, error)
}

// NewProcessMeter measures a process on this machine, to the nanosecond.
func NewProcessMeter(name string, pid int) CPUMeter {
	return CPUMeter{Name: name, ReadSeconds: func() (float64, error) {
		const schedulerClock = 2 // CPUCLOCK_SCHED; the ID below is what clock_getcpuclockid(3) returns
		var used unix.Timespec
		err := unix.ClockGettime(int32(^pid<<3|schedulerClock), &used)
		return float64(used.Nano()) / 1e9, err
	}}
}

func newMetricsMeter(name, url, token string) CPUMeter {
	return CPUMeter{Name: name, ReadSeconds: func() (float64, error) { return ReadMetric(url, token, "process_cpu_seconds_total") }}
}

// ReadMetric returns a sample of the process at url. series is its name, with its labels as that process prints them.
func ReadMetric(url, token, series string) (float64, error) {
	server, err := newServer(url, metricsTimeout)
	if err != nil {
		return 0, err
	}
	defer server.closeConnections()
	body, err := server.fetchBody(Request{Method: http.MethodGet, Path: "/metrics", Header: formatAuthorization(token)})
	if err != nil {
		return 0, err
	}
	for line := range strings.Lines(string(body)) {
		if value, found := strings.CutPrefix(line, series+" "); found {
			return strconv.ParseFloat(strings.TrimSpace(value), 64)
		}
	}
	return 0, fmt.Errorf("%s/metrics lacks %s", url, series)
}

// NewClusterMeters measures every node and directory member: by PID if it has one, otherwise through /metrics.
// The link process stands in for a network and is left out.
func NewClusterMeters(cluster *clusterfile.Cluster) (meters []CPUMeter) {
	for _, site := range cluster.Sites {
		for _, process := range slices.Concat(site.Nodes, site.Directory) {
			if process.PID > 0 {
				meters = append(meters, NewProcessMeter(process.Name, process.PID))
			} else {
				meters = append(meters, newMetricsMeter(process.Name, process.URL, cluster.AdminToken))
			}
		}
	}
	return meters
}

// CPUUsage is the CPU time used during a run.
type CPUUsage struct {
	ProcessSeconds map[string]float64 `json:"process_seconds"`
	// UnmeasuredProcesses did not answer, or ended during the run.
	UnmeasuredProcesses []string `json:"unmeasured_processes,omitempty"`
	GeneratorSeconds    float64  `json:"generator_seconds"`
}

func (u *CPUUsage) getServerSeconds() (total float64) {
	for _, seconds := range u.ProcessSeconds {
		total += seconds
	}
	return total
}

// addUsage counts a server once, however many generators measured it.
func (u *CPUUsage) addUsage(other CPUUsage) {
	u.GeneratorSeconds += other.GeneratorSeconds
	for name, seconds := range other.ProcessSeconds {
		u.ProcessSeconds[name] = max(u.ProcessSeconds[name], seconds)
	}
	names := slices.Compact(slices.Sorted(slices.Values(slices.Concat(u.UnmeasuredProcesses, other.UnmeasuredProcesses))))
	u.UnmeasuredProcesses = slices.DeleteFunc(names, func(name string) bool {
		_, isMeasured := u.ProcessSeconds[name]
		return isMeasured
	})
}

// measureCPU returns, at end, the usage since start.
func measureCPU(ctx context.Context, servers []CPUMeter, start, end time.Time) CPUUsage {
	meters := append(slices.Clone(servers), NewProcessMeter("generator", os.Getpid()))
	before, after := readMeters(ctx, meters, start), readMeters(ctx, meters, end)
	usage := CPUUsage{ProcessSeconds: map[string]float64{}, GeneratorSeconds: after[len(servers)] - before[len(servers)]}
	for index, meter := range servers {
		if used := after[index] - before[index]; used >= 0 {
			usage.ProcessSeconds[meter.Name] = used
		} else {
			usage.UnmeasuredProcesses = append(usage.UnmeasuredProcesses, meter.Name)
		}
	}
	return usage
}

// readMeters reads all meters at the given instant. A failed reading is NaN.
func readMeters(ctx context.Context, meters []CPUMeter, instant time.Time) []float64 {
	readings := make([]float64, len(meters))
	if wakeup.Sleep(ctx, time.Until(instant)); ctx.Err() != nil {
		return readings
	}
	var tasks sync.WaitGroup
	for index, meter := range meters {
		tasks.Go(func() {
			var err error
			if readings[index], err = meter.ReadSeconds(); err != nil {
				readings[index] = math.NaN()
			}
		})
	}
	tasks.Wait()
	return readings
}
