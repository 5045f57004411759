package consensus

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// Status is one member's view of the group.
type Status struct {
	// GroupID is chosen at random by the group's first leader. It is zero until then.
	GroupID uint64
	// Leader is a member's name, or empty if none is known.
	Leader string
	// IsLeader is set while the context from AwaitLeadership is live.
	IsLeader bool
	// Recovering is set until enough other members have reported to this one after its start.
	Recovering   bool
	Term         uint64
	AppliedIndex uint64
	Members      []MemberStatus
}

// MemberStatus describes one member. A name appears twice while a new disk replaces the old one.
type MemberStatus struct {
	Member
	ID    uint64
	Voter bool
	// Live is set if the member was heard from within three election timeouts.
	Live         bool
	AppliedIndex uint64
}

func (c *core) getStatus() Status {
	status := Status{
		IsLeader: c.leaderTerm != 0, Recovering: c.node == nil, Term: c.hard.Term, AppliedIndex: c.applied.Entry.Index,
		GroupID: c.applied.Membership.Group.Nonce, Members: make([]MemberStatus, 0, len(c.applied.Membership.Members)),
	}
	for _, record := range c.applied.Membership.Members {
		member := MemberStatus{Member: record.Member, ID: record.ID, Voter: record.Voter}
		if record.ID == c.id {
			member.Live, member.AppliedIndex = true, status.AppliedIndex
		} else if known := c.findPeer(record.ID); known != nil {
			member.Live = true
			if known.report != nil {
				member.AppliedIndex = known.report.AppliedIndex
			}
		}
		status.Members = append(status.Members, member)
	}
	if c.node != nil {
		leader, _ := c.applied.Membership.findByID(c.node.BasicStatus().Lead)
		status.Leader = leader.Name
	}
	return status
}

type metrics struct {
	proposalSeconds prometheus.Histogram
	snapshots       *prometheus.CounterVec
}

// newMetrics registers nothing if registerer is nil.
func newMetrics(registerer prometheus.Registerer, getStatus func() Status) metrics {
	factory := promauto.With(registerer)
	addGauge := func(name, help string, read func(Status) uint64) {
		factory.NewGaugeFunc(prometheus.GaugeOpts{Name: "haystore_consensus_" + name, Help: help},
			func() float64 { return float64(read(getStatus())) })
	}
	addGauge("term", "Current Raft term.", func(status Status) uint64 { return status.Term })
	addGauge("applied_index", "Index of the last applied entry.", func(status Status) uint64 { return status.AppliedIndex })
	addGauge("is_leader", "1 if this member leads.", func(status Status) uint64 { return countIf(status.IsLeader) })
	addGauge("has_leader", "1 if this member knows a leader.", func(status Status) uint64 { return countIf(status.Leader != "") })
	addGauge("recovering", "1 while this member waits for reports.", func(status Status) uint64 { return countIf(status.Recovering) })
	addGauge("live_voters", "Voters that this member hears, itself included.", func(status Status) (count uint64) {
		for _, member := range status.Members {
			count += countIf(member.Voter && member.Live)
		}
		return count
	})
	return metrics{
		proposalSeconds: factory.NewHistogram(prometheus.HistogramOpts{
			Name: "haystore_consensus_proposal_seconds", Help: "Time from a successful proposal to its application.",
			Buckets: prometheus.ExponentialBuckets(0.0005, 2, 14),
		}),
		snapshots: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "haystore_consensus_snapshots_total", Help: "Snapshot transfers that were sent, received or failed.",
		}, []string{"outcome"}),
	}
}

func countIf(condition bool) uint64 {
	if condition {
		return 1
	}
	return 0
}
