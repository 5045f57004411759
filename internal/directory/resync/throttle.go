package resync

import (
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/mipic/haystore/internal/protocol"
)

const (
	// wireBitsPerByte includes the headers of TLS, TCP and IP, which the budget covers too.
	wireBitsPerByte = 8 * 1.05
	// A grant covers grantDuration of the budget, within these bounds. At 800 Gbit/s the leader serves 1,400 a second.
	grantDuration = 5 * time.Millisecond
	minGrantBytes = 512 << 10
	maxGrantBytes = 64 << 20
	// burstDuration of unused budget can be used later.
	burstDuration = 250 * time.Millisecond
)

// Throttle is the token bucket from which all stores of a site take their resync jobs' bytes. It is safe for concurrent use.
type Throttle struct {
	limiter      *rate.Limiter
	grantedBytes atomic.Int64
}

func newThrottle() *Throttle {
	return &Throttle{limiter: rate.NewLimiter(MinLinkBitsPerSecond/wireBitsPerByte, minGrantBytes)}
}

func (t *Throttle) setBudget(bitsPerSecond int64, now time.Time) {
	bytesPerSecond := float64(bitsPerSecond) / wireBitsPerByte
	t.limiter.SetLimitAt(now, rate.Limit(bytesPerSecond))
	t.limiter.SetBurstAt(now, max(int(bytesPerSecond*burstDuration.Seconds()), minGrantBytes))
}

func (t *Throttle) getBytesPerSecond() float64 { return float64(t.limiter.Limit()) }

// isUnderused reports whether the jobs take less than the budget.
func (t *Throttle) isUnderused(now time.Time) bool {
	return t.limiter.TokensAt(now) > float64(t.limiter.Burst())/2
}

// GrantBytes returns the next grant for a store. It does not block.
func (t *Throttle) GrantBytes(now time.Time) protocol.LinkGrant {
	return t.ReserveBytes(min(max(int(t.getBytesPerSecond()*grantDuration.Seconds()), minGrantBytes), maxGrantBytes), now)
}

// ReserveBytes returns an empty grant if byteCount exceeds the burst, as after a concurrent change of the budget.
func (t *Throttle) ReserveBytes(byteCount int, now time.Time) protocol.LinkGrant {
	reservation := t.limiter.ReserveN(now, byteCount)
	if !reservation.OK() {
		return protocol.LinkGrant{}
	}
	t.grantedBytes.Add(int64(byteCount))
	return protocol.LinkGrant{ByteCount: int64(byteCount), Delay: reservation.DelayFrom(now)}
}
