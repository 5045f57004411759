package sitetime

import (
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/mipic/haystore/internal/sys/clock"
)

// model runs two sites of ElapsedTimeTrackers and Clocks in a synctest bubble, whose time is the true time. It makes the calls
// that package timekeeping makes.
type model struct {
	sites [2]*modelSite
	isCut bool
	// keepsMachinesRunning makes restartAfter stop only the processes.
	keepsMachinesRunning bool
	// editReading, if set, changes each reading that a node gets.
	editReading func(*Reading)
}

type modelSite struct {
	// members and nodes have nil for a stopped process.
	members    [3]*ElapsedTimeTracker
	nodes      [3]*Clock
	leader     int
	record     Record
	wallOffset time.Duration
	// bootedAt is zero while the machines are off.
	bootedAt time.Time
}

const (
	modelRoundTrip = 20 * time.Millisecond
	day            = 24 * time.Hour
)

// newModel returns a cluster that has started with right clocks.
func newModel() *model {
	m := &model{sites: [2]*modelSite{{}, {}}}
	m.startProcesses()
	m.runFor(3 * time.Second)
	m.sites[0].getLeader().StartCount()
	m.runFor(3 * time.Second)
	return m
}

// newLocalClock gives the machines of a site monotonic clocks that are 100 ppm slow, right, and 100 ppm fast.
func (s *modelSite) newLocalClock(index int) clock.Clock {
	startedAt := s.bootedAt
	getUptime := func() time.Duration {
		return time.Since(startedAt) + time.Since(startedAt)/10_000*time.Duration(index-1)
	}
	return clock.Clock{
		ReadWallTime:      func() time.Time { return time.Now().Add(s.wallOffset) },
		ReadMonotonicTime: func() time.Time { return startedAt.Add(getUptime()) },
		ReadInstant:       func() clock.Instant { return clock.Instant(getUptime()) },
		ReadBootID:        func() string { return fmt.Sprint(index, startedAt.UnixNano()) },
	}
}

func (s *modelSite) startProcesses() {
	if s.bootedAt.IsZero() {
		s.bootedAt = time.Now()
	}
	for index := range s.members {
		if s.members[index] == nil {
			s.members[index] = &ElapsedTimeTracker{Local: s.newLocalClock(index)}
			s.members[index].RestoreRecord(s.record)
		}
		if s.nodes[index] == nil {
			s.nodes[index] = &Clock{Local: s.newLocalClock(index)}
		}
	}
}

func (s *modelSite) stopMembers() { s.members = [3]*ElapsedTimeTracker{} }

func (s *modelSite) stopProcesses() {
	s.stopMembers()
	s.nodes = [3]*Clock{}
}

func (s *modelSite) electLeader(index int) { s.leader = index }

func (s *modelSite) getLeader() *ElapsedTimeTracker { return s.members[s.leader] }

func (m *model) startProcesses() {
	for _, site := range m.sites {
		site.startProcesses()
	}
}

func (m *model) setWallOffset(offset time.Duration) {
	m.sites[0].wallOffset, m.sites[1].wallOffset = offset, offset
}

func (m *model) restartAfter(outage, wallOffset time.Duration) {
	for _, site := range m.sites {
		site.stopProcesses()
		if !m.keepsMachinesRunning {
			site.bootedAt = time.Time{}
		}
	}
	time.Sleep(outage)
	m.setWallOffset(wallOffset)
	m.startProcesses()
	m.runFor(4 * time.Second)
}

func (m *model) runFor(duration time.Duration) {
	for range duration / time.Second {
		for index, site := range m.sites {
			time.Sleep(time.Second/2 - modelRoundTrip/2)
			m.runRound(site, m.sites[1-index])
		}
	}
}

func (m *model) runRound(site, peer *modelSite) {
	leader := site.getLeader()
	if leader == nil {
		time.Sleep(modelRoundTrip / 2)
		return
	}
	var readings [3]Reading
	for index, member := range site.members {
		var peerReading Reading
		if !m.isCut && peer.getLeader() != nil {
			peerReading = peer.getLeader().ExchangeCount(Count{})
		}
		member.RecordPeer(peerReading)
		member.RestoreRecord(site.record)
		readings[index] = leader.ExchangeCount(member.GetCount())
	}
	time.Sleep(modelRoundTrip / 2)
	for index, member := range site.members {
		member.FollowLeader(readings[index], modelRoundTrip)
	}
	for index, node := range site.nodes {
		leader.RecordWallClock(strconv.Itoa(index), node.Local.GetWallTime().UnixMilli())
		reading := leader.ExchangeCount(node.GetCount())
		if m.editReading != nil {
			m.editReading(&reading)
		}
		node.FollowLeader(reading)
	}
	site.commitTime()
}

func (s *modelSite) commitTime() {
	if count := s.getLeader().GetCount(); s.record.IsStale(count) {
		s.record = s.record.AddCount(count)
		s.record.Anchor = NewAnchor(s.getLeader().Local)
	}
}

func (s *modelSite) getGap() time.Duration { return s.getLeader().GetReading().GetGap() }

func (s *modelSite) confirmTime() error {
	s.commitTime()
	defer s.commitTime()
	return s.getLeader().ConfirmWallClocks(s.getGap())
}

// dateDelete returns the date of a tombstone that the site commits now.
func (s *modelSite) dateDelete() time.Time {
	date := s.record.GetDeleteUnixMilli(s.getLeader().GetReading(), s.getLeader().Local.GetWallTime())
	s.record = s.record.AddDelete(date)
	return time.UnixMilli(date)
}

// isTrash assumes a retention of one hour.
func (s *modelSite) isTrash(date time.Time) bool {
	return !date.Before(s.record.GetTrashStart(s.getLeader().GetReading(), time.Hour))
}

// readStatus returns the HTTP status of an object that expires at expiry.
func readStatus(node *Clock, expiry time.Time) int {
	switch now, err := node.GetTime(); {
	case err == nil && now.Unix() < expiry.Unix():
		return 200
	case err == nil && node.ConfirmExpiry(expiry.Unix()) == nil:
		return 404
	}
	return 503
}

// listStatuses returns the distinct results of readStatus at the running nodes, for an object with that true lifetime.
func (m *model) listStatuses(lifetime time.Duration) (statuses []int) {
	for _, node := range slices.Concat(m.sites[0].nodes[:], m.sites[1].nodes[:]) {
		if node != nil {
			statuses = append(statuses, readStatus(node, time.Now().Add(lifetime)))
		}
	}
	slices.Sort(statuses)
	return slices.Compact(statuses)
}
