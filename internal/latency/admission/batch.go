package admission

import "time"

const (
	// batchTargetDelay is the mean wait of ordinary requests for the CPU above which batch traffic slows down.
	batchTargetDelay = 2 * time.Millisecond
	// Each LoadPeriod multiplies the rate by the target over that wait, within these factors.
	maxBatchRateFactor, minBatchRateFactor = 1.05, 0.25
	// minBatchRatePerCore is in Cost per second.
	minBatchRatePerCore = 48
	// batchShareDivisor units of ordinary Cost add one to the balance, which makes a tenth of the work at any delay.
	batchShareDivisor = 9
	// batchBurstTime of the rate may be saved up.
	batchBurstTime = 20 * time.Millisecond
	// batchPacingTimeout after the latest ordinary request, batch traffic is no longer paced.
	batchPacingTimeout = time.Second
	// maxBatchPause bounds one paced wait of an admitted request, so that an upload notices a link cut in time.
	maxBatchPause = 250 * time.Millisecond
)

// batchPacer is a token bucket whose rate keeps the waits of ordinary requests short. Batch traffic that took every idle
// moment would keep the CPU saturated, and most of its work comes later or on other nodes, where it has no lower priority.
type batchPacer struct {
	minRate, rate, balance float64
	refilledAt, pacedUntil time.Time
	// The fields below describe the time since periodStart.
	periodStart time.Time
	delaySum    time.Duration
	sampleCount int
	spentCost   Cost
}

// recordOrdinaryDelay takes the time for which a client's request that is not batch traffic has waited for the CPU.
func (p *batchPacer) recordOrdinaryDelay(now time.Time, delay time.Duration) {
	p.delaySum += delay
	p.sampleCount++
	p.advanceTime(now)
	p.pacedUntil = now.Add(batchPacingTimeout)
}

func (p *batchPacer) recordCost(class Class, cost Cost) {
	if class == Batch {
		p.balance -= float64(cost)
		p.spentCost += cost
	} else if class.isClientRequest() {
		p.balance += float64(cost) / batchShareDivisor
	}
}

// getDebtTime returns the time until the balance is no longer negative.
func (p *batchPacer) getDebtTime(now time.Time) time.Duration {
	p.advanceTime(now)
	return time.Duration(-p.balance / p.rate * float64(time.Second))
}

func (p *batchPacer) advanceTime(now time.Time) {
	p.balance = min(p.balance+p.rate*now.Sub(p.refilledAt).Seconds(), float64(WriteCost)+p.rate*batchBurstTime.Seconds())
	isPaced := now.Before(p.pacedUntil)
	if p.refilledAt = now; !isPaced {
		p.balance = max(p.balance, 0)
	}
	elapsed := now.Sub(p.periodStart)
	if elapsed < LoadPeriod {
		return
	}
	switch usedRate := float64(p.spentCost) / elapsed.Seconds(); {
	case !isPaced:
		p.rate = usedRate
	case p.delaySum > batchTargetDelay*time.Duration(p.sampleCount):
		p.rate *= max(float64(batchTargetDelay)*float64(p.sampleCount)/float64(p.delaySum), minBatchRateFactor)
	case p.balance > 0 && usedRate < p.rate/2: // an unused rate has not been tested
		p.rate /= maxBatchRateFactor
	default:
		p.rate *= maxBatchRateFactor
	}
	p.rate, p.periodStart, p.delaySum, p.sampleCount, p.spentCost = max(p.rate, p.minRate), now, 0, 0, 0
}

// getBatchDelayLocked returns the time until the pacer lets the next batch request run, or at most zero.
func (s *Scheduler) getBatchDelayLocked(now time.Time) time.Duration {
	delay := s.batchPacer.getDebtTime(now)
	if admitted := s.queues[Batch].admitted; len(admitted) > 0 {
		return min(delay, maxBatchPause-now.Sub(admitted[0].enqueuedAt))
	}
	return delay
}
