package packetlink

import (
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/lab/devcluster/link"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// maxPacketsInFlight is 150 ms of one direction at 10 Gbit/s.
	maxPacketsInFlight = 1 << 17
	minQueueBytes      = 64 * mtu
	// minSleep delivers packets in groups, which saves a wake-up for each.
	minSleep      = 100 * time.Microsecond
	lateThreshold = 10 * time.Millisecond
)

// Conditions describe the link. All but CutFrom apply to each direction. The zero value forwards at once.
type Conditions struct {
	RoundTrip time.Duration
	// LossPercent of the packets are lost, independently of each other.
	LossPercent float64
	Bandwidth   link.Bandwidth
	// QueueBytes is the size of the drop-tail queue of a link with limited Bandwidth. Zero selects the product of
	// Bandwidth and RoundTrip.
	QueueBytes int
	// CutFrom is indexed by the sending site.
	CutFrom [2]bool
}

// Counters describe one direction.
type Counters struct {
	// Packets and Bytes count all that was sent, with IP headers.
	Packets, Bytes int64
	// LostPackets counts random losses and cuts, and DroppedPackets the overflows of the queue.
	LostPackets, DroppedPackets int64
	// LatePackets were delivered over 10 ms late for lack of CPU. A large share invalidates a measurement.
	LatePackets int64
}

type packet struct {
	data    [mtu]byte
	length  int
	arrival time.Time
}

var freePackets = sync.Pool{New: func() any { return new(packet) }}

// direction carries the packets that one site sends.
type direction struct {
	mutex      sync.Mutex
	conditions Conditions
	isCut      bool
	counters   Counters
	// idleAt is when the queued packets have been transmitted.
	idleAt time.Time
}

func (d *direction) setConditions(conditions Conditions, isCut bool) {
	if conditions.QueueBytes == 0 {
		conditions.QueueBytes = max(int(float64(conditions.Bandwidth)/8*conditions.RoundTrip.Seconds()), minQueueBytes)
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.conditions, d.isCut = conditions, isCut
}

func (d *direction) getCounters() Counters {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return d.counters
}

func (d *direction) getTransmissionTime(byteCount int) time.Duration {
	return time.Duration(float64(byteCount) * 8 / float64(d.conditions.Bandwidth) * float64(time.Second))
}

// schedulePacket returns when a packet of byteCount bytes arrives, if it does.
func (d *direction) schedulePacket(now time.Time, byteCount int) (arrival time.Time, isDelivered bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.counters.Packets++
	d.counters.Bytes += int64(byteCount)
	if d.isCut || rand.Float64()*100 < d.conditions.LossPercent {
		d.counters.LostPackets++
		return time.Time{}, false
	}
	if d.conditions.Bandwidth != 0 {
		queueDelay := max(d.idleAt.Sub(now), 0)
		if queueDelay > d.getTransmissionTime(d.conditions.QueueBytes) {
			d.counters.DroppedPackets++
			return time.Time{}, false
		}
		now = now.Add(queueDelay + d.getTransmissionTime(byteCount))
		d.idleAt = now
	}
	return now.Add(d.conditions.RoundTrip / 2), true
}

// forwardPackets keeps the order of the packets, and returns after source has been closed.
func (d *direction) forwardPackets(source, destination *os.File) {
	inFlight := make(chan *packet, maxPacketsInFlight)
	go d.readPackets(source, inFlight)
	for p := range inFlight {
		if now := time.Now(); now.Before(p.arrival) {
			wakeup.SleepUntil(now.Add(max(p.arrival.Sub(now), minSleep)))
		}
		if time.Since(p.arrival) > lateThreshold {
			d.mutex.Lock()
			d.counters.LatePackets++
			d.mutex.Unlock()
		}
		_, _ = destination.Write(p.data[:p.length]) // fails only while the link is being closed
		freePackets.Put(p)
	}
}

func (d *direction) readPackets(source *os.File, inFlight chan<- *packet) {
	defer close(inFlight)
	for p := freePackets.Get().(*packet); ; {
		var err error
		if p.length, err = source.Read(p.data[:]); err != nil {
			return
		}
		var isDelivered bool
		if p.arrival, isDelivered = d.schedulePacket(time.Now(), p.length); isDelivered {
			inFlight <- p
			p = freePackets.Get().(*packet)
		}
	}
}
