package direct

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/clock"
)

const (
	// A holder serves one needle at up to bytesPerMillisecond, about 200 images or 8 clips a second.
	bytesPerMillisecond = 32 << 10
	burstMilliseconds   = 1000
	// minChargedBytes accounts for the CPU time of a small read.
	minChargedBytes = 128 << 10
	// rateSlotCount lets a slot outlast several minutes of a gateway's other reads.
	rateSlotCount = 1 << 16
	timeBits      = 40
)

var rateSeed = maphash.MakeSeed()

// rateTable has a leaky bucket for each recently read needle, in fixed memory. A slot holds a fingerprint and the
// millisecond at which its bucket is empty. A collision or a lost update only admits a read. The zero value is ready to use.
type rateTable [rateSlotCount]atomic.Uint64

func (t *rateTable) takeBytes(needle cluster.NeedleKey, byteCount int64, now clock.Instant) (isAdmitted bool) {
	hash, nowMilliseconds := maphash.Comparable(rateSeed, needle), uint64(time.Duration(now).Milliseconds())
	slot, fingerprint, emptyAt := &t[hash%rateSlotCount], hash>>timeBits<<timeBits, nowMilliseconds
	if previous := slot.Load(); previous>>timeBits<<timeBits == fingerprint {
		emptyAt = max(emptyAt, previous-fingerprint)
	}
	if emptyAt > nowMilliseconds+burstMilliseconds {
		return false
	}
	slot.Store(fingerprint | (emptyAt + uint64(byteCount/bytesPerMillisecond)))
	return true
}
