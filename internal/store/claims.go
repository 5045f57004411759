package store

import (
	"sync"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/rpc"
)

// claimTable orders the creation of each copy against fences and removal orders, so that a copy is created at
// most once and never after either. Requests to create a copy name one process, so the table need not outlive
// the process. It cannot be trimmed before then; an entry takes about 50 bytes.
type claimTable struct {
	mutex    sync.Mutex
	claims   map[cluster.CopyID]claim
	isClosed bool
	// writers counts the claims that have a writer.
	writers sync.WaitGroup
}

type claim struct {
	// writer is set from before the copy's file is created until the last write to it has returned.
	writer copyWriter
	// acknowledgedCount is the final result of stopWrites, once writer is nil.
	acknowledgedCount cluster.Sequence
}

// copyWriter is an append stream or a build.
type copyWriter interface {
	// stopWrites does not wait for the disk. It returns the number of needles that were acknowledged, which
	// never rises afterwards. It may be repeated.
	stopWrites(cause error) (acknowledgedCount cluster.Sequence)
}

var errStoreClosed = rpc.Errorf(rpc.CodeUnavailable, "store is shutting down")

// beginClaim admits the only writer of a copy, which must call endClaim.
func (t *claimTable) beginClaim(id cluster.CopyID, writer copyWriter) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.isClosed {
		return errStoreClosed
	}
	if _, exists := t.claims[id]; exists {
		return rpc.Errorf(rpc.CodeConflict, "copy %s was already created, fenced or removed", id)
	}
	t.claims[id] = claim{writer: writer}
	t.writers.Add(1)
	return nil
}

func (t *claimTable) endClaim(id cluster.CopyID, acknowledgedCount cluster.Sequence) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.claims[id] = claim{acknowledgedCount: acknowledgedCount}
	t.writers.Done()
}

// revokeClaim stops the copy's writer, or prevents it if there has been none. isWriting means that a write may
// still be in progress.
func (t *claimTable) revokeClaim(id cluster.CopyID, cause error) (acknowledgedCount cluster.Sequence, isWriting bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current := t.claims[id]
	t.claims[id] = current
	if current.writer == nil {
		return current.acknowledgedCount, false
	}
	return current.writer.stopWrites(cause), true
}

// closeClaims stops every writer, admits no more, and waits until they have ended.
func (t *claimTable) closeClaims() {
	t.mutex.Lock()
	t.isClosed = true
	for _, current := range t.claims {
		if current.writer != nil {
			current.writer.stopWrites(errStoreClosed)
		}
	}
	t.mutex.Unlock()
	t.writers.Wait()
}
