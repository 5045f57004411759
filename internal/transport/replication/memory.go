package replication

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/latency/memory"
)

// memoryTimeout exceeds the time after which a writer closes a volume without commits. A stream that waits for
// memory does not read its socket, and would not notice that.
const memoryTimeout = 35 * time.Second

// getDiskMemory returns the pools of one disk's streams, so that a hung disk blocks no other.
func (s *server) getDiskMemory(disk cluster.DiskID) memory.SizeClasses {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if _, isAdded := s.diskMemory[disk]; !isAdded {
		s.diskMemory[disk] = s.Memory.AddSizeClasses(memory.Options{Name: "append_memory", Limit: s.diskMemoryLimit, Reserve: memory.MaxRecordBytes})
	}
	return s.diskMemory[disk]
}

// reservation holds the memory of one stream's records from their arrival until they are durable.
type reservation struct {
	pools memory.SizeClasses

	mutex     sync.Mutex
	usedBytes map[*memory.Pool]int
	// arriving is the memory of the records that have no sequence number yet. records is ordered by that number.
	arriving     []memory.Grant
	records      []reservedRecord
	durableCount cluster.Sequence
}

type reservedRecord struct {
	sequence cluster.Sequence
	grant    memory.Grant
}

func (r *reservation) waitForMemory(ctx context.Context, length int) error {
	grant, err := r.pools.SelectForRecord(length).Acquire(ctx, length, memoryTimeout)
	if err == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.addGrantLocked(grant)
	}
	return err
}

// ReserveMemory implements sitelink.Handler. Beyond its first record a stream leaves as many bytes free as it holds,
// so that the streams to a paused store block no other.
func (r *reservation) ReserveMemory(length int, isRequired bool) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	pool, headroom := r.pools.SelectForRecord(length), 0
	if r.usedBytes[pool] > 0 {
		headroom = r.usedBytes[pool] + length
	}
	grant, isGranted := pool.TryAcquire(length, headroom)
	if !isGranted {
		if !isRequired {
			return false
		}
		grant = pool.ForceAcquire(length)
	}
	r.addGrantLocked(grant)
	return true
}

func (r *reservation) addGrantLocked(grant memory.Grant) {
	if r.usedBytes == nil {
		r.usedBytes = map[*memory.Pool]int{}
	}
	r.usedBytes[r.pools.SelectForRecord(grant.GetSize())] += grant.GetSize()
	r.arriving = append(r.arriving, grant)
}

func (r *reservation) releaseGrantLocked(grant memory.Grant) {
	r.usedBytes[r.pools.SelectForRecord(grant.GetSize())] -= grant.GetSize()
	grant.Release()
}

// assignRecord ties reserved memory to a sequence number.
func (r *reservation) assignRecord(sequence cluster.Sequence, length int) {
	r.mutex.Lock()
	index := slices.IndexFunc(r.arriving, func(grant memory.Grant) bool { return grant.GetSize() == length })
	r.records = append(r.records, reservedRecord{sequence, r.arriving[index]})
	r.arriving = slices.Delete(r.arriving, index, index+1)
	r.mutex.Unlock()
	r.releaseBefore(0) // the record may be durable already, through another relay
}

func (r *reservation) releaseBefore(durableCount cluster.Sequence) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.durableCount = max(r.durableCount, durableCount)
	for ; len(r.records) > 0 && r.records[0].sequence < r.durableCount; r.records = r.records[1:] {
		r.releaseGrantLocked(r.records[0].grant)
	}
}

func (r *reservation) releaseAll() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for _, record := range r.records {
		r.releaseGrantLocked(record.grant)
	}
	for _, grant := range r.arriving {
		r.releaseGrantLocked(grant)
	}
	r.arriving, r.records = nil, nil
}
