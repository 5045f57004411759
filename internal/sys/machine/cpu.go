package machine

import (
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// cpuSampleInterval spans enough of the kernel's 10 ms ticks for a usable ratio.
const cpuSampleInterval = 500 * time.Millisecond

// CPUMeter measures the load on the cores that this process may use. The zero value is ready to use.
type CPUMeter struct {
	mutex                    sync.Mutex
	sampledAt                time.Time
	busySeconds, idleSeconds float64
	load                     float64
}

// GetLoad returns the share of time for which any process kept those cores busy between the last two samples, or 0
// without /proc. Only calls take samples.
func (m *CPUMeter) GetLoad() float64 {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if time.Since(m.sampledAt) >= cpuSampleInterval {
		busySeconds, idleSeconds := readCPUTimes()
		busy, idle := max(busySeconds-m.busySeconds, 0), max(idleSeconds-m.idleSeconds, 0)
		m.sampledAt, m.busySeconds, m.idleSeconds = time.Now(), busySeconds, idleSeconds
		m.load = busy / max(busy+idle, 1e-9)
	}
	return m.load
}

func readCPUTimes() (busySeconds, idleSeconds float64) {
	var allowed unix.CPUSet
	proc, err := procfs.NewDefaultFS()
	if err != nil || unix.SchedGetaffinity(0, &allowed) != nil {
		return 0, 0
	}
	stat, _ := proc.Stat() // has no cores after an error
	for core, times := range stat.CPU {
		if allowed.IsSet(int(core)) {
			busySeconds += times.User + times.Nice + times.System + times.IRQ + times.SoftIRQ + times.Steal
			idleSeconds += times.Idle + times.Iowait
		}
	}
	return busySeconds, idleSeconds
}
