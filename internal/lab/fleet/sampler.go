package fleet

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"

	"github.com/mipic/haystore/internal/lab/compare"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// scrapeInterval is longer than a second, because a scrape costs a node as much CPU time as several requests.
const scrapeInterval = 5 * time.Second

// The counters of a machineSample, beside the states of compare.ReadCoreSeconds. Times are in seconds.
const (
	programUser    = "program_user"
	programKernel  = "program_kernel"
	programWait    = "program_runnable"
	handshakeCount = "handshakes"
)

var coreStates = []string{"user", "kernel", "iowait", "idle", "steal"}

// machineSample is the state of a machine at one instant. "Program" means its nodes, members or generator.
type machineSample struct {
	Host        string             `json:"host"`
	UnixMillis  int64              `json:"time"`
	Counters    map[string]float64 `json:"counters"`
	SocketCount int                `json:"sockets"`
	// ReadySeconds is how long after their start all of the machine's nodes took uploads, and 0 before then.
	ReadySeconds float64 `json:"ready,omitempty"`
}

// sampler appends a machineSample to a file in each second.
type sampler struct {
	host string
	pids []int
	// urls are the processes whose handshakes are counted.
	urls      []string
	readyTime atomic.Int64 // a time.Duration

	// processCounters holds the last reading of each process, so that no sum falls when one ends or does not answer.
	processCounters []map[string]float64
}

// sampleMachine returns when ctx has ended, after one more sample.
func (o *options) sampleMachine(ctx context.Context, m machine, s *sampler) error {
	cores, err := compare.ListAvailableCores()
	if err != nil {
		return err
	}
	file, err := o.createResultFile(fmt.Sprint(m.getName(), ".", time.Now().UnixMilli(), samplesSuffix))
	if err != nil {
		return err
	}
	s.host = m.Host
	for range s.pids {
		s.processCounters = append(s.processCounters, map[string]float64{})
	}
	for isLast := false; err == nil && !isLast; wakeup.Sleep(ctx, time.Until(time.Now().Truncate(time.Second).Add(time.Second))) {
		isLast = ctx.Err() != nil
		var sample machineSample
		if sample, err = s.takeSample(cores, isLast); err == nil {
			err = file.appendRecord(sample)
		}
	}
	return errors.Join(err, file.Close())
}

func (s *sampler) takeSample(cores []int, isLast bool) (sample machineSample, err error) {
	now := time.Now()
	sample = machineSample{Host: s.host, UnixMillis: now.UnixMilli(), ReadySeconds: time.Duration(s.readyTime.Load()).Seconds()}
	if sample.Counters, err = compare.ReadCoreSeconds(cores); err != nil {
		return sample, err
	}
	for index, pid := range s.pids {
		counters := s.processCounters[index]
		if process, err := procfs.NewProc(pid); err == nil {
			const ticksPerSecond = 100
			status, _ := process.Stat() // a process that has just ended reads as 0
			_, runnable, _ := compare.ReadThreadSeconds(pid)
			counters[programUser] = max(counters[programUser], float64(status.UTime)/ticksPerSecond)
			counters[programKernel] = max(counters[programKernel], float64(status.STime)/ticksPerSecond)
			counters[programWait] = max(counters[programWait], runnable)
		}
	}
	isScraped := isLast || now.Unix()%int64(scrapeInterval.Seconds()) == 0
	if isScraped {
		s.scrapeHandshakes()
	}
	for _, counters := range s.processCounters {
		for name, value := range counters {
			sample.Counters[name] += value
		}
	}
	maps.DeleteFunc(sample.Counters, func(name string, _ float64) bool { return name == handshakeCount && !isScraped })
	for name, value := range sample.Counters {
		sample.Counters[name] = math.Round(100*value) / 100 // for a shorter file
	}
	sample.SocketCount, err = countSockets()
	return sample, err
}

func (s *sampler) scrapeHandshakes() {
	ctx, cancel := context.WithTimeout(context.Background(), 800*time.Millisecond)
	defer cancel()
	var scrapes sync.WaitGroup
	for index, url := range s.urls {
		scrapes.Go(func() {
			if metrics := map[string]float64{}; compare.AddMetrics(ctx, url, metrics) == nil {
				s.processCounters[index][handshakeCount] = metrics["haystore_rpc_handshakes_total"]
			}
		})
	}
	scrapes.Wait()
}

// countSockets returns the number of sockets in this network namespace.
func countSockets() (int, error) {
	system, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	status, err := system.NetSockstat()
	if err != nil || status.Used == nil {
		return 0, err
	}
	return *status.Used, nil
}

// timeline holds the samples of one process of serve or load, in order.
type timeline []machineSample

// interpolateCounter returns a counter's value at instant. It is constant before the first sample and after the last.
func (t timeline) interpolateCounter(name string, instant time.Time) (value float64) {
	var previousMillis int64
	for _, sample := range t {
		next, exists := sample.Counters[name]
		switch millis := instant.UnixMilli(); {
		case !exists:
		case sample.UnixMillis < millis:
			value, previousMillis = next, sample.UnixMillis
		case previousMillis == 0:
			return next
		default:
			return value + (next-value)*float64(millis-previousMillis)/float64(sample.UnixMillis-previousMillis)
		}
	}
	return value
}
