package bench

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// catalogCapacity bounds a catalog. Beyond it, a new object replaces the oldest.
	catalogCapacity = 1 << 22
	// recencyShare of skewed reads rank objects by age. The rest use a fixed rank, so some objects stay popular.
	recencyShare = 0.7
	// zipfOffset flattens the head of the distribution: the first of 10,000 objects gets 1.7% of the picks.
	zipfOffset = 8
)

// object is an acknowledged upload.
type object struct {
	Reference
	payload Payload
	// isDeleteStarted is set before a delete is sent. From then on, not-found is a right answer.
	isDeleteStarted atomic.Bool
	// deleteTime is when a delete was acknowledged.
	deleteTime atomic.Pointer[time.Time]
}

// catalog holds objects in upload order. It is safe for concurrent use.
type catalog struct {
	mutex      sync.RWMutex
	objects    []*object // a ring once it is full
	addedCount int
}

func (c *catalog) addObject(added *object) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if len(c.objects) < catalogCapacity {
		c.objects = append(c.objects, added)
	} else {
		c.objects[c.addedCount%catalogCapacity] = added
	}
	c.addedCount++
}

func (c *catalog) countAdded() int {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.addedCount
}

// pickObject returns nil if the catalog is empty. It considers only the first and the newest rankLimit objects.
func (c *catalog) pickObject(random *rand.Rand, keys Keys, rankLimit int) *object {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	count := min(len(c.objects), rankLimit)
	switch {
	case count == 0:
		return nil
	case keys == KeysViral:
		return c.objects[0]
	case keys == KeysUniform:
		return c.objects[(c.addedCount-1-random.IntN(count))%catalogCapacity]
	case random.Float64() < recencyShare:
		return c.objects[(c.addedCount-1-drawZipfRank(random, count))%catalogCapacity]
	default:
		return c.objects[drawZipfRank(random, count)]
	}
}

// drawZipfRank returns a rank below count with probability proportional to 1/(rank+zipfOffset).
// Unlike rand.Zipf, it needs no setup when count changes.
func drawZipfRank(random *rand.Rand, count int) int {
	rank := zipfOffset * math.Expm1(random.Float64()*math.Log1p(float64(count)/zipfOffset))
	return min(int(rank), count-1)
}
