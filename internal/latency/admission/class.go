package admission

import "time"

// Class is a kind of work that has a reserved share of the CPU.
type Class uint8

// The classes. Probes, heartbeats, leases and health checks have none, because they never pass the scheduler.
const (
	// ImageReads also has the other cheap requests, such as HEAD.
	ImageReads Class = iota
	ClipReads
	// Writes are deletes, and the uploads that are not known to be clips.
	Writes
	ClipWrites
	Batch
	// PeerReads complete requests that another node has admitted.
	PeerReads
	// Connections is the setup of clients' connections, with their TLS handshakes.
	Connections
	classCount
)

func (c Class) isRead() bool { return c == ImageReads || c == ClipReads }

func (c Class) isClientRequest() bool { return c != PeerReads && c != Connections }

// classes has the weights by which the classes that have waiters divide the CPU. A node serves at most about as many reads
// for peers as for clients, so PeerReads leaves most of its weight unused, and Batch gets over a tenth of the clients' work.
var classes = [classCount]struct {
	name   string
	weight float64
}{
	ImageReads:  {"image_reads", 44},
	ClipReads:   {"clip_reads", 14},
	Writes:      {"writes", 30},
	ClipWrites:  {"clip_writes", 16},
	Batch:       {"batch", 12},
	PeerReads:   {"peer_reads", 150},
	Connections: {"connections", 30},
}

// Cost estimates CPU time, in reads of a small image. An error in it shifts the shares, but not the throughput.
type Cost int

// The costs of starting a request. Ticket.ChargeBytes adds that of a large body.
const (
	ReadCost       Cost = 1
	WriteCost      Cost = 8
	DeleteCost     Cost = 2
	ConnectionCost Cost = 1
	// HandshakeCost leaves out the signature, whose cost depends on the key.
	HandshakeCost Cost = 5

	// unitTime is the CPU time of ReadCost.
	unitTime = 64 * time.Microsecond
	// bytesPerRequest bytes of a body cost as much as the start of their request.
	bytesPerRequest = 256 << 10
	// minChargedBytes keeps most images from taking the scheduler's mutex a second time.
	minChargedBytes = 512 << 10
)

// ConvertCPUTime returns the cost of work that takes cpuTime.
func ConvertCPUTime(cpuTime time.Duration) Cost { return Cost(cpuTime / unitTime) }
