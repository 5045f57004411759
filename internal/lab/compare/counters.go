package compare

import (
	"context"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/prometheus/procfs"
)

// ReadCoreSeconds returns the time of cores since boot, by state: user, kernel, idle, iowait and steal.
func ReadCoreSeconds(cores []int) (map[string]float64, error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return nil, err
	}
	status, err := system.Stat()
	if err != nil {
		return nil, err
	}
	seconds := map[string]float64{}
	for _, core := range cores {
		times := status.CPU[int64(core)]
		seconds["user"] += times.User + times.Nice
		seconds["kernel"] += times.System + times.IRQ + times.SoftIRQ
		seconds["idle"] += times.Idle
		seconds["iowait"] += times.Iowait
		seconds["steal"] += times.Steal
	}
	return seconds, nil
}

// ReadThreadSeconds returns how long the threads of a process have run, and have waited for a core.
func ReadThreadSeconds(pid int) (running, runnable float64, err error) {
	threads, err := procfs.AllThreads(pid)
	for _, thread := range threads {
		times, _ := thread.Schedstat() // a thread that has ended counts as 0
		running += float64(times.RunningNanoseconds) / 1e9
		runnable += float64(times.WaitingNanoseconds) / 1e9
	}
	return running, runnable, err
}

// AddMetrics adds each series of the process at url to sums.
func AddMetrics(ctx context.Context, url string, sums map[string]float64) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url+"/metrics", nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	for line := range strings.Lines(string(text)) {
		if fields := strings.Fields(line); len(fields) == 2 {
			value, _ := strconv.ParseFloat(fields[1], 64)
			sums[fields[0]] += value
		}
	}
	return nil
}
