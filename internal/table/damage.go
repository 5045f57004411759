package table

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

// A member discards a copy that it cannot open or read, but only while the other members form a quorum. A fault that
// all of them share therefore costs no copy.

const (
	// Reads fail persistently once they have done so for minReadFailureSpan, without a gap of maxReadFailureGap.
	minReadFailureSpan = 2 * time.Second
	maxReadFailureGap  = time.Minute
)

var errDamagedState = errors.New("this member's copy is damaged, and the other members form a quorum")

// readFailures has the times of the first and the last of a series of reads that have failed with EIO.
type readFailures struct {
	mutex           sync.Mutex
	firstAt, lastAt time.Time
}

func (f *readFailures) recordResult(err error) {
	if !errors.Is(err, syscall.EIO) {
		return
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	now := time.Now()
	if now.Sub(f.lastAt) > maxReadFailureGap {
		f.firstAt = now
	}
	f.lastAt = now
}

func (f *readFailures) isPersistent() bool {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.lastAt.Sub(f.firstAt) >= minReadFailureSpan && time.Since(f.lastAt) <= maxReadFailureGap
}

// stopIfUnreadable runs only on the leader, so that the members discard their copies one at a time.
func (l *leader) stopIfUnreadable() {
	status, voterCount, otherLiveCount := l.group.GetStatus(), 0, 0
	for _, member := range status.Members {
		if member.Voter {
			if voterCount++; member.Live && member.Name != status.Name {
				otherLiveCount++
			}
		}
	}
	if l.readFailures.isPersistent() && otherLiveCount > voterCount/2 {
		l.stop(fmt.Errorf("%w: reads fail with %w", errDamagedState, syscall.EIO))
	}
}

// classifyOpenFailure adds errDamagedState to cause if another member leads the group.
func (r *replica) classifyOpenFailure(ctx context.Context, name string, cause error) error {
	ctx, cancel := context.WithTimeout(ctx, restartDelay)
	defer cancel()
	if _, err := callOwnGroup(ctx, r.Table, r.firstKey, protocol.AttestTable, protocol.TableAttestation{FirstKey: r.firstKey, Name: name}); err != nil {
		return cause
	}
	return fmt.Errorf("%w: %w", errDamagedState, cause)
}
