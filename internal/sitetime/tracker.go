package sitetime

import (
	"cmp"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/sys/clock"
)

// slewDivisor limits the correction of a drift to that fraction of the elapsed time, which is twice the limit of NTP.
const slewDivisor = 1000

// witnessPeriod covers several heartbeats of each node.
const witnessPeriod = 10 * time.Second

// ElapsedTimeTracker is a directory member's elapsed time. It is safe for concurrent use.
type ElapsedTimeTracker struct {
	Local clock.Clock

	mutex sync.Mutex
	counter
	walls      wallClocks
	adjustedAt time.Time
	// peer is the other site's last reading, from peerReadAt.
	peer          Reading
	peerReadAt    time.Time
	hasPolledPeer bool
	// isAnchored is set once a record has had an Anchor. Without one, only the wall clocks can measure an outage.
	isAnchored bool
	// firstLedAt is when ExchangeCount first had a wall time.
	firstLedAt time.Time
}

// RestoreRecord is RestoreCount for the committed record.
func (t *ElapsedTimeTracker) RestoreRecord(record Record) {
	t.RestoreCount(record.getPresentCount(t.Local))
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isAnchored = t.isAnchored || record.Anchor != Anchor{}
}

// RestoreCount takes a count from a disk.
func (t *ElapsedTimeTracker) RestoreCount(saved Count) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if saved.Certainty = Interrupted; t.count.Certainty == Interrupted || saved.Generation > t.count.Generation {
		t.mergeCount(t.Local, saved)
	}
}

// StartCount starts an unknown count at the wall clocks, if those of both sites agree. It is only for a new cluster,
// where no wrong time can end a lifetime.
func (t *ElapsedTimeTracker) StartCount() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if wall := t.walls.getMedian(time.Now()); t.sample == nil && isNear(wall, t.getPeerReading().WallUnixMilli) {
		t.setCount(t.Local, Count{UnixMilli: wall, Certainty: Exact})
	}
}

// GetCount returns the elapsed time.
func (t *ElapsedTimeTracker) GetCount() Count {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getCount()
}

// FollowLeader takes the answer of this site's leader, which took roundTrip.
func (t *ElapsedTimeTracker) FollowLeader(reading Reading, roundTrip time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.followLeader(t.Local, reading, roundTrip)
}

// RecordPeer takes the answer of the other site's leader, or zero if the call has failed.
func (t *ElapsedTimeTracker) RecordPeer(reading Reading) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.hasPolledPeer = true; reading == (Reading{}) {
		return
	}
	t.peer, t.peerReadAt = reading, time.Now()
	own, peer, wall := t.getCount(), reading.Count, t.walls.getMedian(time.Now())
	if peer.Certainty == Resumed { // by the other site's wall clocks
		peer.Certainty = Interrupted
	}
	switch {
	case peer.Generation == own.Generation && peer.Certainty == Exact && isNear(peer.UnixMilli, wall) && !isNear(own.UnixMilli, wall):
		t.setCount(t.Local, peer) // this site has drifted, or lost time
	case peer.Generation != own.Generation || own.Certainty != Exact:
		t.mergeCount(t.Local, peer)
	}
}

// RecordWallClock takes the wall clock of a node's machine.
func (t *ElapsedTimeTracker) RecordWallClock(machine string, unixMilli int64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.walls.recordSample(machine, unixMilli, time.Now())
}

// ExchangeCount is the leader's answer to a follower or node. Their count covers an outage of the leader, but one
// machine's monotonic clock must not move the time beyond the wall clocks.
func (t *ElapsedTimeTracker) ExchangeCount(witnessed Count) Reading {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if wall := t.walls.getMedian(time.Now()); wall != 0 {
		if getLead(witnessed.UnixMilli, wall) <= Tolerance {
			t.mergeWitnessedCount(witnessed)
		}
		if t.hasPolledPeer && t.sample != nil {
			t.closeShortGap(wall, t.getPeerReading().WallUnixMilli)
		}
	}
	return t.getReading()
}

// mergeWitnessedCount takes even a small lead during witnessPeriod, because the first counts that a restarted directory
// receives have waited for its election.
func (t *ElapsedTimeTracker) mergeWitnessedCount(witnessed Count) {
	if t.firstLedAt.IsZero() {
		t.firstLedAt = time.Now()
	}
	previous := t.getCount()
	t.mergeCount(t.Local, witnessed)
	merged := t.getCount()
	if latest := max(previous.UnixMilli, witnessed.UnixMilli); time.Since(t.firstLedAt) < witnessPeriod && previous.Generation == witnessed.Generation && latest > merged.UnixMilli {
		merged.UnixMilli = latest
		t.setCount(t.Local, merged)
	}
}

// closeShortGap moves the count towards the wall clocks, as far as both sites' go, and no faster than a drift: after an
// outage they may be ahead. An interrupted count that agrees with them resumes.
func (t *ElapsedTimeTracker) closeShortGap(wall, peerWall int64) {
	now, maxSlew := t.sample.GetTime(), min(time.Since(t.adjustedAt), sampleLifetime)/slewDivisor
	t.adjustedAt = time.Now()
	gap, peerGap := time.UnixMilli(wall).Sub(now), time.UnixMilli(cmp.Or(peerWall, wall)).Sub(now)
	least, greatest := min(gap, peerGap), max(gap, peerGap)
	maxStep := MaxShortGap
	if t.isAnchored {
		maxStep = Tolerance
	}
	switch common := min(max(0, least), greatest); {
	case t.count.Certainty == Interrupted && least >= -Tolerance && greatest <= maxStep:
		t.sample, t.count.Certainty = t.Local.NewSample(now.Add(max(common, 0))), Resumed
	case common.Abs() <= MaxShortGap, t.count.Certainty == Interrupted && common.Abs() <= maxRestartGap:
		t.sample = t.sample.AddOffset(min(max(common, -maxSlew), maxSlew))
	}
	if t.count.Certainty == Resumed && isNear(wall, peerWall) && isNear(wall, t.getCount().UnixMilli) {
		t.count.Certainty = Exact
	}
}

// getPeerReading returns zero while the other site is dark.
func (t *ElapsedTimeTracker) getPeerReading() Reading {
	now, peer := time.Now(), t.peer
	if now.Sub(t.peerReadAt) > sampleLifetime {
		return Reading{}
	}
	for _, unixMilli := range []*int64{&peer.Count.UnixMilli, &peer.WallUnixMilli, &peer.SiteUnixMilli} {
		*unixMilli = wallSample{*unixMilli, t.peerReadAt}.getUnixMilli(now)
	}
	return peer
}

// GetReading returns the times of a leader.
func (t *ElapsedTimeTracker) GetReading() Reading {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.getReading()
}

func (t *ElapsedTimeTracker) getReading() Reading {
	count, wall, peer := t.getCount(), t.walls.getMedian(time.Now()), t.getPeerReading()
	reading := Reading{Count: count, WallUnixMilli: wall, PeerUnixMilli: peer.SiteUnixMilli, ExpiredUnixMilli: count.UnixMilli}
	switch {
	case count.Certainty != Interrupted:
		reading.SiteUnixMilli = count.UnixMilli
	case t.hasPolledPeer && wall > count.UnixMilli: // wall clocks before the count are wrong, so the time has no upper bound
		reading.SiteUnixMilli = wall
	}
	// NTP slews the monotonic clocks too, so only the other site shows a gradual error.
	hasDrifted := peer.Count.Certainty == Exact && peer.Count.Generation == count.Generation &&
		isNear(peer.Count.UnixMilli, peer.WallUnixMilli) && !isNear(peer.Count.UnixMilli, count.UnixMilli)
	if hasDrifted {
		reading.ExpiredUnixMilli = min(count.UnixMilli, peer.Count.UnixMilli)
	}
	if count.Certainty == Exact && (!hasDrifted || getLead(peer.Count.UnixMilli, count.UnixMilli).Abs() <= MaxShortGap) {
		reading.PeerUnixMilli = reading.SiteUnixMilli
	}
	return reading
}

// CheckWallClocks fails unless the site has a wall time, which the other site does not contradict.
func (t *ElapsedTimeTracker) CheckWallClocks() error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.checkWallClocks(t.walls.getMedian(time.Now()))
}

func (t *ElapsedTimeTracker) checkWallClocks(wall int64) error {
	if wall == 0 {
		return errcode.Errorf(errcode.Conflict, "the site has no wall time: more than half of its machines, and at least two, must agree within %s", Tolerance)
	}
	if peerWall := t.getPeerReading().WallUnixMilli; peerWall != 0 && !isNear(peerWall, wall) {
		return errcode.Errorf(errcode.Conflict, "the wall clocks show %s in this site and %s in the other: correct them first",
			time.UnixMilli(wall).UTC().Format(time.RFC3339), time.UnixMilli(peerWall).UTC().Format(time.RFC3339))
	}
	return nil
}

// ConfirmWallClocks sets the count to the wall clocks, for an operator who has seen them expectedGap ahead of it.
func (t *ElapsedTimeTracker) ConfirmWallClocks(expectedGap time.Duration) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	reading := t.getReading()
	confirmed := Count{Generation: reading.Count.Generation, UnixMilli: reading.WallUnixMilli, Certainty: Exact}
	switch gap, err := reading.GetGap(), t.checkWallClocks(reading.WallUnixMilli); {
	case err != nil || gap == 0:
		return err
	case (gap - expectedGap).Abs() > MaxShortGap:
		return errcode.Errorf(errcode.Conflict, "the gap is %s, expected %s", gap.Round(time.Second), expectedGap.Round(time.Second))
	case gap < 0:
		confirmed.Generation++
	}
	t.setCount(t.Local, confirmed)
	return nil
}
