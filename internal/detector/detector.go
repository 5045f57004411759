// Package detector judges the health of one site's nodes and disks. It is a pure state machine of reports and
// time: it performs no I/O and is not safe for concurrent use.
package detector

import (
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
	"github.com/mipic/haystore/internal/units"
)

// EvaluationInterval is how often the caller runs Evaluate.
const EvaluationInterval = 250 * time.Millisecond

// Config holds the detector's settings.
type Config struct {
	// RepairGrace is how long a node or disk is down before its copies are rebuilt elsewhere.
	RepairGrace units.Duration `toml:"repair_grace"`
}

// DefaultConfig returns the production settings.
func DefaultConfig() Config { return Config{RepairGrace: units.Duration(10 * time.Minute)} }

// Validate reports the first unusable setting.
func (c Config) Validate() error { return nil }

// Verdict is the state of a node or disk. A disk's verdict covers only the disk's own faults, so a disk is
// usable if both it and its node are healthy, and due for repair if either is.
type Verdict struct {
	Health cluster.Health
	// RepairDue is set once the node or disk has been down for the repair grace.
	RepairDue bool
	// Evidence explains the latest change to an operator.
	Evidence string
	Since    time.Time
}

// Change is a new Health or RepairDue. Disk is zero for the verdict on the node itself.
type Change struct {
	Node string
	Disk cluster.DiskID
	Verdict
}

// Detector is the state of one term of a directory's leader.
type Detector struct{}

// New returns a detector for the stores of site.
func New(config Config, site cluster.Site, now time.Time) *Detector { return &Detector{} }

// RestoreNode adds a node with its committed health and a fresh grace period.
func (d *Detector) RestoreNode(name string, health cluster.Health, now time.Time) {}

// RestoreDisk adds a disk of a restored node with its committed health.
func (d *Detector) RestoreDisk(node string, disk cluster.DiskID, health cluster.Health, now time.Time) {
}

// RemoveNode forgets a node and its disks.
func (d *Detector) RemoveNode(name string) {}

// RemoveDisk forgets a disk. Until then, a disk that its node no longer reports is down.
func (d *Detector) RemoveDisk(disk cluster.DiskID) {}

// ObserveHeartbeat records an accepted heartbeat, including its reports on this site's stores.
// Unknown nodes and disks start healthy.
func (d *Detector) ObserveHeartbeat(heartbeat rpc.HeartbeatRequest, now time.Time) {}

// ObservePeerReports records the reports of one node of the other site. Those on its own site are ignored.
func (d *Detector) ObservePeerReports(site cluster.Site, reporter string, reports []rpc.PeerReport, now time.Time) {
}

// Evaluate advances time and returns the changes since its previous call, each once.
func (d *Detector) Evaluate(now time.Time) []Change { return nil }

// GetNodeVerdict returns the verdict on a node, if it is known.
func (d *Detector) GetNodeVerdict(name string) (Verdict, bool) { return Verdict{}, false }

// GetDiskVerdict returns the verdict on a disk, if it is known.
func (d *Detector) GetDiskVerdict(disk cluster.DiskID) (Verdict, bool) { return Verdict{}, false }

// IsMassFailure reports whether so many nodes are failing that repair is paused.
func (d *Detector) IsMassFailure() bool { return false }
