package consensus

import "time"

// A leader whose disk is slow, but not hung, still sends heartbeats in time. No election would replace it, although every
// commit waits for it.
const (
	// A leader hands over after maxSlowAppends consecutive appends of at least slowAppendTicks each.
	slowAppendTicks = electionTicks / 2
	maxSlowAppends  = 3
	// minHandoverInterval keeps a group whose disks are all slow from changing its leader continuously.
	minHandoverInterval = 10 * time.Minute
)

// appendMeter decides when a leader is too slow.
type appendMeter struct {
	slowCount    int
	handedOverAt time.Time
}

// recordAppend reports whether to hand over.
func (m *appendMeter) recordAppend(isSlow bool, now time.Time) bool {
	if m.slowCount++; !isSlow {
		m.slowCount = 0
	}
	if m.slowCount < maxSlowAppends || now.Sub(m.handedOverAt) < minHandoverInterval {
		return false
	}
	m.slowCount = 0
	return true
}

// flushCore is core.flush, followed by a handover if the leader is too slow. One that fails is repeated.
func (g *Group) flushCore() error {
	startedAt, lastIndex := time.Now(), g.storage.lastIndex
	if err := g.core.flush(); err != nil {
		return err
	}
	if !g.core.isRaftLeader() && g.isHandingOver {
		g.isHandingOver, g.appendMeter.handedOverAt = false, startedAt
	}
	duration := time.Since(startedAt)
	if !g.core.isRaftLeader() || g.storage.lastIndex == lastIndex || !g.appendMeter.recordAppend(duration >= slowAppendTicks*g.getTickInterval(), startedAt) {
		return nil
	}
	if g.isHandingOver = g.core.transferLeadership(); g.isHandingOver {
		g.logger.Warn("handing over the leadership, because this member's appends are slow", "duration", duration)
	}
	return g.core.flush()
}
