package s3

import (
	"fmt"
	"sync"

	"github.com/mipic/haystore/internal/latency/limiter"
	"github.com/mipic/haystore/internal/latency/memory"
)

var errTenantShareExhausted = fmt.Errorf("the spool is unavailable, and the tenant's share of the memory for unread responses is %w", limiter.ErrOverloaded)

// shareKey identifies one tenant's use of one pool. All anonymous requests have the empty tenant.
type shareKey struct {
	pool   *memory.Pool
	tenant string
}

// responseUsage sums the responses in memory. failedSpillCount counts those that the spool has refused.
type responseUsage struct{ byteCount, failedSpillCount int }

// responseShares keeps one tenant's unread responses from filling a pool. The zero value is ready for concurrent use.
type responseShares struct {
	mutex  sync.Mutex
	usages map[shareKey]responseUsage
}

// addUsage takes negative values for a release.
func (s *responseShares) addUsage(key shareKey, byteCount, failedSpillCount int) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.usages == nil {
		s.usages = map[shareKey]responseUsage{}
	}
	usage := s.usages[key]
	s.usages[key] = responseUsage{usage.byteCount + byteCount, usage.failedSpillCount + failedSpillCount}
	if s.usages[key] == (responseUsage{}) {
		delete(s.usages, key)
	}
}

// checkShare fails if the spool has refused one of the tenant's responses, and these hold more of the pool than all
// responses leave free. Requests in progress do not count, since they end without their clients.
func (s *responseShares) checkShare(key shareKey) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	own := s.usages[key]
	if own.failedSpillCount == 0 {
		return nil
	}
	freeBytes := int(key.pool.GetStatus().Limit)
	for other, usage := range s.usages {
		if other.pool == key.pool {
			freeBytes -= usage.byteCount
		}
	}
	if own.byteCount > freeBytes {
		return errTenantShareExhausted
	}
	return nil
}
