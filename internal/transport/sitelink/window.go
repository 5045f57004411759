package sitelink

import (
	"math"
	"time"
)

const (
	packetBytes = 1448
	// initialWindowBytes lets a clip leave at once. The connections' own windows bound the first burst.
	initialWindowBytes = 6 << 20
	// burstWindowBytes is what a window returns to while it is not in use, and the least that a mere queue reduces it to.
	burstWindowBytes = initialWindowBytes / 8
	// cubicScale and cubicDecrease are C and beta of RFC 9438.
	cubicScale    = 0.4 * packetBytes
	cubicDecrease = 0.7
	// A share of lost packets above maxRandomLoss is congestion even if the link's queue is too short to measure.
	maxRandomLoss     = 0.05
	lossSamplePackets = 10_000
	// minOverflowPackets is how many packets a full queue usually drops at least, since a piece arrives as a burst of ten.
	minOverflowPackets = 4
	// maxQueueDelay is congestion even without loss. A longer queue would make the link seem down.
	maxQueueDelay = 250 * time.Millisecond
	// A window grows by up to maxGrowth per round, which it reaches after growthRampRounds without a queue.
	maxGrowth        = 0.25
	growthRampRounds = 24
	minRaisedReplies = 16
	minTargetDelay   = 10 * time.Millisecond
	// pacedShare is the part of a round trip over which a window is sent. It halves with each initialWindowBytes of clearBytes.
	pacedShare = 0.8
	// epochLength is how long a base round trip stays valid.
	epochLength = 5 * time.Second

	noRoundTrip = time.Duration(math.MaxInt64 / 2)
)

// baseRoundTrip is the round trip of the link with an empty queue, which changes with its route. It is the minimum
// within an epoch, but rises only in steps, in case the queue has not drained.
// Epochs follow the wall clock, so that all nodes let the queue drain at the same moment.
type baseRoundTrip struct {
	value time.Duration
	epoch int64
}

// recordSample reports whether the sample has begun an epoch.
func (b *baseRoundTrip) recordSample(roundTrip time.Duration, now time.Time) (isNewEpoch bool) {
	epoch := now.UnixNano() / int64(epochLength)
	if isNewEpoch = epoch != b.epoch; isNewEpoch {
		b.value += maxQueueDelay / 4
	}
	b.value, b.epoch = min(b.value, roundTrip), epoch
	return isNewEpoch
}

// isRaised reports whether roundTrip shows a queue.
func (b *baseRoundTrip) isRaised(roundTrip time.Duration) bool {
	return roundTrip > b.value+b.value/8+2*time.Millisecond
}

// getTargetDelay returns the queue that reads and repairs may keep.
func (b *baseRoundTrip) getTargetDelay() time.Duration { return max(b.value/5, minTargetDelay) }

// getTolerableRoundTrip includes the queue that a burst of uploads may build, and within which that of the repairs varies.
func (b *baseRoundTrip) getTolerableRoundTrip() time.Duration { return b.value + 2*b.getTargetDelay() }

// round collects the replies of one round trip.
type round struct {
	startedAt            time.Time
	minRoundTrip         time.Duration
	byteCount, lossCount int
}

// congestionWindow bounds the bytes in flight on all connections of a Sender. While the link has a queue, it behaves as
// one CUBIC flow. Without a queue it ignores losses, which are then random, and grows exponentially.
type congestionWindow struct {
	size float64
	// peakSize was the size before the decrease at decreasedAt.
	peakSize    float64
	decreasedAt time.Time
	congestedAt time.Time
	// sizeAfterDrain is zero except during a drain.
	sizeAfterDrain float64
	// limitedAt is when the window last held back a frame.
	limitedAt time.Time
	// limitedShare is the share of the recent time in which it did.
	limitedShare float64

	base baseRoundTrip
	// randomLossShare is the share of lost packets in recent rounds without a queue.
	randomLossShare float64
	// bufferDelay estimates the queue at which the link drops packets.
	bufferDelay        time.Duration
	current, previous  round
	roundsWithoutQueue int
	// largeReplyAt is the time of the latest reply to at least minLargeFrameBytes.
	largeReplyAt time.Time
	// clearBytes have been sent in bursts since the last reply that showed a queue or a loss.
	clearBytes float64
	// raisedReplyCount replies in a row have shown a queue.
	raisedReplyCount int
	// smoothedRoundTrip and deviation follow RFC 6298.
	smoothedRoundTrip, deviation time.Duration
}

func newCongestionWindow() congestionWindow {
	return congestionWindow{size: initialWindowBytes, bufferDelay: maxQueueDelay, base: baseRoundTrip{value: noRoundTrip}, current: round{minRoundTrip: noRoundTrip}}
}

// getReplyTimeout returns the time after which the reply to a frame is overdue.
func (w *congestionWindow) getReplyTimeout() time.Duration {
	return w.smoothedRoundTrip + max(4*w.deviation, w.smoothedRoundTrip/4) + 5*time.Millisecond
}

// getPacingTime spreads a window over most of a round trip, so that it builds no queue in front of other traffic. The pacing
// fades on a link that shows none. It does not end at once, because an unpaced clip would overflow a link that was just fast enough.
func (w *congestionWindow) getPacingTime(byteCount int) time.Duration {
	share := pacedShare * math.Exp2(-w.clearBytes/initialWindowBytes)
	return time.Duration(share * float64(min(w.smoothedRoundTrip, w.previous.minRoundTrip)) * float64(byteCount) / max(w.size, maxPieceBytes))
}

// recordBurstReply updates clearBytes. It takes the arguments of limitBurst, and the size of the frame.
func (w *congestionWindow) recordBurstReply(roundTrip time.Duration, inFlightBytes, byteCount int) {
	if roundTrip > w.base.value+w.base.getTargetDelay() || w.isSaturated() {
		w.clearBytes = 0
	} else if inFlightBytes > burstWindowBytes {
		w.clearBytes += float64(byteCount)
	}
}

// hasQueue overlooks the queue that Budgets keep, since they give way, unless the link's buffer is hardly longer.
func (w *congestionWindow) hasQueue(roundTrip time.Duration) bool {
	return w.base.isRaised(roundTrip) && roundTrip-w.base.value > min(2*w.base.getTargetDelay(), w.bufferDelay/3)
}

// isSaturated tells a full link from one that limits only the bursts.
func (w *congestionWindow) isSaturated() bool { return w.limitedShare > 0.5 }

// limitBurst keeps the queue that a clip builds short, since images wait behind it. It takes the round trip of a frame
// and the bytes that were in flight when it left, whose ratio is the rate of the link.
func (w *congestionWindow) limitBurst(roundTrip time.Duration, inFlightBytes int) {
	if !w.hasQueue(roundTrip) {
		w.raisedReplyCount = 0
		return
	}
	if w.raisedReplyCount++; w.raisedReplyCount%minRaisedReplies == 0 && inFlightBytes > burstWindowBytes && !w.isSaturated() {
		fittingBytes := float64(inFlightBytes) * float64(w.base.getTolerableRoundTrip()) / float64(roundTrip)
		w.size = min(w.size, max(fittingBytes, burstWindowBytes))
		w.peakSize, w.decreasedAt, w.roundsWithoutQueue = w.size, w.current.startedAt, 0
	}
}

// canMeasureQueue is false for a small frame beside large ones. A link that serves each connection in turn lets it pass their queue.
func (w *congestionWindow) canMeasureQueue(byteCount int, now time.Time) bool {
	return byteCount >= minLargeFrameBytes || now.Sub(w.largeReplyAt) > sessionTimeout
}

// getLinkRoundTrip returns roundTrip without its waits for a CPU. The base keeps them, since an error would lower it.
func (w *congestionWindow) getLinkRoundTrip(roundTrip, hostDelay time.Duration) time.Duration {
	return max(roundTrip-hostDelay, min(roundTrip, w.base.value))
}

// recordReply takes the reply to a frame of byteCount bytes, of which lossCount packets were retransmitted.
func (w *congestionWindow) recordReply(sentAt, now time.Time, hostDelay time.Duration, byteCount, lossCount int) {
	if byteCount >= minLargeFrameBytes {
		w.largeReplyAt = now
	}
	if lossCount == 0 {
		w.recordBaseSample(now.Sub(sentAt), now)
	} else {
		w.clearBytes = 0
	}
	if w.current.byteCount += byteCount; sentAt.After(w.decreasedAt) {
		w.current.lossCount += lossCount
	}
	if !w.canMeasureQueue(byteCount, now) {
		return
	}
	if lossCount == 0 {
		w.current.minRoundTrip = min(w.current.minRoundTrip, w.getLinkRoundTrip(now.Sub(sentAt), hostDelay))
	}
	if !sentAt.Before(w.current.startedAt) && (w.current.minRoundTrip != noRoundTrip || w.isLossHigh()) {
		w.adjustSize(now)
		w.previous, w.current = w.current, round{startedAt: now, minRoundTrip: noRoundTrip}
	}
}

func (w *congestionWindow) smoothRoundTrip(roundTrip time.Duration) {
	if w.smoothedRoundTrip == 0 {
		w.smoothedRoundTrip = roundTrip
	}
	w.deviation += ((roundTrip - w.smoothedRoundTrip).Abs() - w.deviation) / 16
	w.smoothedRoundTrip += (roundTrip - w.smoothedRoundTrip) / 16
}

func (w *congestionWindow) recordBaseSample(roundTrip time.Duration, now time.Time) {
	switch {
	case !w.base.recordSample(roundTrip, now):
	case w.isSaturated():
		// The queue drains for one round. A link that has dropped packets also gets a decrease, since the burst after the
		// drain is at other flows' expense.
		if now.Sub(w.congestedAt) < epochLength {
			w.decreaseSize(w.size, now)
		}
		w.sizeAfterDrain, w.size, w.current.startedAt = w.size, w.size/2, now
	default:
		w.size = max(w.size, min(2*w.size, burstWindowBytes))
	}
}

// isLossHigh allows for one piece, so that a single burst of losses does not count as a high rate.
func (w *congestionWindow) isLossHigh() bool {
	lostBytes := (w.current.lossCount+w.previous.lossCount)*packetBytes - maxPieceBytes
	return float64(lostBytes) > maxRandomLoss*float64(w.current.byteCount+w.previous.byteCount)
}

// isLossRandom reports whether the round's losses are within three standard deviations of those without a queue.
func (w *congestionWindow) isLossRandom() bool {
	expected := w.randomLossShare * float64(w.current.byteCount) / packetBytes
	limit := expected + 3*math.Sqrt(expected)
	// Repairs keep a short queue all the time, which leaves few rounds from which to learn the random losses.
	if min(w.current.minRoundTrip, w.previous.minRoundTrip) <= w.base.getTolerableRoundTrip() {
		limit += minOverflowPackets
	}
	return float64(w.current.lossCount) < limit
}

// isCongested looks at two rounds, because all frames of a short one may have been delayed by random losses.
func (w *congestionWindow) isCongested() bool {
	roundTrip := min(w.current.minRoundTrip, w.previous.minRoundTrip)
	return w.current.lossCount > 0 && (w.isLossHigh() || w.base.isRaised(roundTrip) && !w.isLossRandom()) ||
		w.current.startedAt.After(w.decreasedAt) && roundTrip > w.base.value+maxQueueDelay
}

func (w *congestionWindow) adjustSize(now time.Time) {
	isLimited := !w.limitedAt.IsZero() && !w.limitedAt.Before(w.current.startedAt)
	weight := min(2*now.Sub(w.current.startedAt).Seconds()/epochLength.Seconds(), 1)
	if w.limitedShare *= 1 - weight; isLimited {
		w.limitedShare += min(weight, 4*w.smoothedRoundTrip.Seconds()/epochLength.Seconds())
	}
	if w.roundsWithoutQueue = min(w.roundsWithoutQueue+1, growthRampRounds); w.hasQueue(w.current.minRoundTrip) {
		w.roundsWithoutQueue = 0
	}
	if !w.base.isRaised(max(w.current.minRoundTrip, w.previous.minRoundTrip)) && !w.isLossHigh() {
		packetCount := float64(w.current.byteCount) / packetBytes
		w.randomLossShare = (w.randomLossShare*lossSamplePackets + float64(w.current.lossCount)) / (lossSamplePackets + packetCount)
	}
	w.size, w.sizeAfterDrain = max(w.size, w.sizeAfterDrain), 0
	switch {
	case w.isCongested():
		w.congestedAt = now
		w.bufferDelay = (w.bufferDelay + min(w.current.minRoundTrip-w.base.value, maxQueueDelay)) / 2
		if w.decreaseSize(w.getUsedSize(now), now); w.isLossHigh() {
			w.limitedShare += (1 - w.limitedShare) / 3 // one overflow may be a burst, but two mean a full link
		}
	case !isLimited:
	case !w.isSaturated():
		// The first replies to a burst show no queue, however large it is.
		if w.raisedReplyCount == 0 && float64(w.current.byteCount) > w.size/2 {
			w.size *= min(max(float64(w.base.getTolerableRoundTrip())/float64(w.smoothedRoundTrip), 1), 1+maxGrowth)
		}
	default:
		// The curve is far above the window if the last decrease is old, or if there was none.
		w.size = max(w.size*w.getGrowthFactor()+packetBytes/2, min(w.getCubicSize(now), (1+maxGrowth)*w.size))
	}
}

// getGrowthFactor rises slowly, because fast growth would take other flows' share after each drain.
func (w *congestionWindow) getGrowthFactor() float64 {
	if w.hasQueue(w.current.minRoundTrip) {
		return 1
	}
	return 1 + maxGrowth*math.Pow(float64(w.roundsWithoutQueue)/growthRampRounds, 3)
}

// getUsedSize returns the size from which a decrease starts. It is lower for a window that was not in use, or that is
// far above what the link has delivered.
func (w *congestionWindow) getUsedSize(now time.Time) float64 {
	switch {
	case w.isLossHigh():
		bytesPerSecond := float64(w.current.byteCount+w.previous.byteCount) / now.Sub(w.previous.startedAt).Seconds()
		return min(w.size, max(2*bytesPerSecond*w.smoothedRoundTrip.Seconds(), w.size/8, min(w.size*cubicDecrease, burstWindowBytes/2)))
	case w.limitedAt.Before(w.previous.startedAt):
		return w.size / 2
	}
	return w.size
}

func (w *congestionWindow) decreaseSize(peakSize float64, now time.Time) {
	w.peakSize, w.size, w.decreasedAt, w.roundsWithoutQueue = peakSize, max(cubicDecrease*peakSize, maxPieceBytes), now, 0
}

func (w *congestionWindow) getCubicSize(now time.Time) float64 {
	secondsPastPeak := now.Sub(w.decreasedAt).Seconds() - math.Cbrt(w.peakSize*(1-cubicDecrease)/cubicScale)
	return w.peakSize + cubicScale*secondsPastPeak*secondsPastPeak*secondsPastPeak
}
