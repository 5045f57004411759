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

// Keeper is a directory member's elapsed time. It is safe for concurrent use.
type Keeper struct {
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
func (k *Keeper) RestoreRecord(record Record) {
	k.RestoreCount(record.getPresentCount(k.Local))
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.isAnchored = k.isAnchored || record.Anchor != Anchor{}
}

// RestoreCount takes a count from a disk.
func (k *Keeper) RestoreCount(saved Count) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if saved.Certainty = Interrupted; k.count.Certainty == Interrupted || saved.Generation > k.count.Generation {
		k.mergeCount(k.Local, saved)
	}
}

// StartCount starts an unknown count at the wall clocks, if those of both sites agree. It is only for a new cluster,
// where no wrong time can end a lifetime.
func (k *Keeper) StartCount() {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if wall := k.walls.getMedian(time.Now()); k.sample == nil && isNear(wall, k.getPeerReading().WallUnixMilli) {
		k.setCount(k.Local, Count{UnixMilli: wall, Certainty: Exact})
	}
}

// GetCount returns the elapsed time.
func (k *Keeper) GetCount() Count {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.getCount()
}

// FollowLeader takes the answer of this site's leader, which took roundTrip.
func (k *Keeper) FollowLeader(reading Reading, roundTrip time.Duration) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.followLeader(k.Local, reading, roundTrip)
}

// RecordPeer takes the answer of the other site's leader, or zero if the call has failed.
func (k *Keeper) RecordPeer(reading Reading) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if k.hasPolledPeer = true; reading == (Reading{}) {
		return
	}
	k.peer, k.peerReadAt = reading, time.Now()
	own, peer, wall := k.getCount(), reading.Count, k.walls.getMedian(time.Now())
	if peer.Certainty == Resumed { // by the other site's wall clocks
		peer.Certainty = Interrupted
	}
	switch {
	case peer.Generation == own.Generation && peer.Certainty == Exact && isNear(peer.UnixMilli, wall) && !isNear(own.UnixMilli, wall):
		k.setCount(k.Local, peer) // this site has drifted, or lost time
	case peer.Generation != own.Generation || own.Certainty != Exact:
		k.mergeCount(k.Local, peer)
	}
}

// RecordWallClock takes the wall clock of a node's machine.
func (k *Keeper) RecordWallClock(machine string, unixMilli int64) {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	k.walls.recordSample(machine, unixMilli, time.Now())
}

// ExchangeCount is the leader's answer to a follower or node. Their count covers an outage of the leader, but one
// machine's monotonic clock must not move the time beyond the wall clocks.
func (k *Keeper) ExchangeCount(witnessed Count) Reading {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	if wall := k.walls.getMedian(time.Now()); wall != 0 {
		if getLead(witnessed.UnixMilli, wall) <= Tolerance {
			k.mergeWitnessedCount(witnessed)
		}
		if k.hasPolledPeer && k.sample != nil {
			k.closeShortGap(wall, k.getPeerReading().WallUnixMilli)
		}
	}
	return k.getReading()
}

// mergeWitnessedCount takes even a small lead during witnessPeriod, because the first counts that a restarted directory
// receives have waited for its election.
func (k *Keeper) mergeWitnessedCount(witnessed Count) {
	if k.firstLedAt.IsZero() {
		k.firstLedAt = time.Now()
	}
	previous := k.getCount()
	k.mergeCount(k.Local, witnessed)
	merged := k.getCount()
	if latest := max(previous.UnixMilli, witnessed.UnixMilli); time.Since(k.firstLedAt) < witnessPeriod && previous.Generation == witnessed.Generation && latest > merged.UnixMilli {
		merged.UnixMilli = latest
		k.setCount(k.Local, merged)
	}
}

// closeShortGap moves the count towards the wall clocks, as far as both sites' go, and no faster than a drift: after an
// outage they may be ahead. An interrupted count that agrees with them resumes.
func (k *Keeper) closeShortGap(wall, peerWall int64) {
	now, maxSlew := k.sample.GetTime(), min(time.Since(k.adjustedAt), sampleLifetime)/slewDivisor
	k.adjustedAt = time.Now()
	gap, peerGap := time.UnixMilli(wall).Sub(now), time.UnixMilli(cmp.Or(peerWall, wall)).Sub(now)
	least, greatest := min(gap, peerGap), max(gap, peerGap)
	maxStep := MaxShortGap
	if k.isAnchored {
		maxStep = Tolerance
	}
	switch common := min(max(0, least), greatest); {
	case k.count.Certainty == Interrupted && least >= -Tolerance && greatest <= maxStep:
		k.sample, k.count.Certainty = k.Local.NewSample(now.Add(max(common, 0))), Resumed
	case common.Abs() <= MaxShortGap, k.count.Certainty == Interrupted && common.Abs() <= maxRestartGap:
		k.sample = k.sample.AddOffset(min(max(common, -maxSlew), maxSlew))
	}
	if k.count.Certainty == Resumed && isNear(wall, peerWall) && isNear(wall, k.getCount().UnixMilli) {
		k.count.Certainty = Exact
	}
}

// getPeerReading returns zero while the other site is dark.
func (k *Keeper) getPeerReading() Reading {
	now, peer := time.Now(), k.peer
	if now.Sub(k.peerReadAt) > sampleLifetime {
		return Reading{}
	}
	for _, unixMilli := range []*int64{&peer.Count.UnixMilli, &peer.WallUnixMilli, &peer.SiteUnixMilli} {
		*unixMilli = wallSample{*unixMilli, k.peerReadAt}.getUnixMilli(now)
	}
	return peer
}

// GetReading returns the times of a leader.
func (k *Keeper) GetReading() Reading {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.getReading()
}

func (k *Keeper) getReading() Reading {
	count, wall, peer := k.getCount(), k.walls.getMedian(time.Now()), k.getPeerReading()
	reading := Reading{Count: count, WallUnixMilli: wall, PeerUnixMilli: peer.SiteUnixMilli, ExpiredUnixMilli: count.UnixMilli}
	switch {
	case count.Certainty != Interrupted:
		reading.SiteUnixMilli = count.UnixMilli
	case k.hasPolledPeer && wall > count.UnixMilli: // wall clocks before the count are wrong, so the time has no upper bound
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
func (k *Keeper) CheckWallClocks() error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.checkWallClocks(k.walls.getMedian(time.Now()))
}

func (k *Keeper) checkWallClocks(wall int64) error {
	if wall == 0 {
		return errcode.Errorf(errcode.Conflict, "the site has no wall time: more than half of its machines, and at least two, must agree within %s", Tolerance)
	}
	if peerWall := k.getPeerReading().WallUnixMilli; peerWall != 0 && !isNear(peerWall, wall) {
		return errcode.Errorf(errcode.Conflict, "the wall clocks show %s in this site and %s in the other: correct them first",
			time.UnixMilli(wall).UTC().Format(time.RFC3339), time.UnixMilli(peerWall).UTC().Format(time.RFC3339))
	}
	return nil
}

// ConfirmWallClocks sets the count to the wall clocks, for an operator who has seen them expectedGap ahead of it.
func (k *Keeper) ConfirmWallClocks(expectedGap time.Duration) error {
	k.mutex.Lock()
	defer k.mutex.Unlock()
	reading := k.getReading()
	confirmed := Count{Generation: reading.Count.Generation, UnixMilli: reading.WallUnixMilli, Certainty: Exact}
	switch gap, err := reading.GetGap(), k.checkWallClocks(reading.WallUnixMilli); {
	case err != nil || gap == 0:
		return err
	case (gap - expectedGap).Abs() > MaxShortGap:
		return errcode.Errorf(errcode.Conflict, "the gap is %s, expected %s", gap.Round(time.Second), expectedGap.Round(time.Second))
	case gap < 0:
		confirmed.Generation++
	}
	k.setCount(k.Local, confirmed)
	return nil
}
