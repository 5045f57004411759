package locations

import (
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
)

const (
	maxLookupCount = 16
	// failureLifetime spaces out the lookups for a volume while they fail.
	failureLifetime = time.Second
)

// Cache remembers the holders in one site. Locations are hints, so Get never waits for a lookup, and an expired
// entry is used until its replacement arrives. It is safe for concurrent use.
type Cache struct {
	lookUp   func(id string) (Response, error)
	lifetime time.Duration
	table    *Table

	mutex   sync.Mutex
	pending map[cluster.VolumeID]bool
}

// NewCache returns a cache that calls lookUp, which must have a timeout, for missing and expired entries.
func NewCache(lifetime time.Duration, lookUp func(id string) (Response, error)) *Cache {
	return &Cache{
		lookUp:   lookUp,
		lifetime: lifetime,
		table:    NewTable(),
		pending:  map[cluster.VolumeID]bool{},
	}
}

// Get returns the known holders of the object with the given key and ID, or nil. The caller must not modify them.
func (c *Cache) Get(key cluster.NeedleKey, id string) []string {
	found := c.table.findEntry(key)
	if time.Until(found.expiry) <= 0 && c.beginLookup(key.Volume) {
		go func() {
			defer c.endLookup(key.Volume)
			c.Load(key, id)
		}()
	}
	return found.URLs
}

// Load looks up the object's holders unless a current entry has them, and waits for the answer.
func (c *Cache) Load(key cluster.NeedleKey, id string) {
	previous := c.table.findEntry(key)
	if time.Until(previous.expiry) > 0 {
		return
	}
	if response, err := c.lookUp(id); err == nil && response.coversSequence(key.Sequence) {
		c.table.StoreHolders(key, response, c.lifetime)
	} else {
		c.table.StoreHolders(key, previous.Response, failureLifetime)
	}
}

func (c *Cache) beginLookup(volume cluster.VolumeID) bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.pending[volume] || len(c.pending) == maxLookupCount {
		return false
	}
	c.pending[volume] = true
	return true
}

func (c *Cache) endLookup(volume cluster.VolumeID) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	delete(c.pending, volume)
}
