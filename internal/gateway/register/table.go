// Package register keeps small values for hours, each in the memory of three nodes of a site, and changes them
// atomically by single-value Paxos. A register outlasts the loss of any one of its holders, and orderly restarts of all.
// See journal/upload-registers.md.
package register

import (
	"bytes"
	"container/list"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/vfs"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	// entryOverhead approximates the memory of an entry without its value.
	entryOverhead = 200
	snapshotMagic = "haystore registers 1\n"
)

// entry is one register. The snapshot is a list of them.
type entry struct {
	Key         protocol.RegisterKey   `cbor:"Key"`
	State       protocol.RegisterState `cbor:"State"`
	ExpiresUnix int64                  `cbor:"ExpiresUnix"`
}

// Table holds one node's registers. It is safe for concurrent use.
type Table struct {
	capacity  int
	evictions prometheus.Counter
	// The table's time starts as the wall time and then ignores its steps, so that they expire nothing.
	startUnix int64
	startedAt time.Time

	mutex    sync.Mutex
	elements map[protocol.RegisterKey]*list.Element
	// entries is ordered by the time of the last write.
	entries   list.List
	usedBytes int
}

// NewTable returns a table that drops its oldest registers beyond capacity bytes.
func NewTable(capacity int, wallTime time.Time, registerer prometheus.Registerer) *Table {
	return &Table{
		capacity: capacity, startUnix: wallTime.Unix(), startedAt: time.Now(), elements: map[protocol.RegisterKey]*list.Element{},
		evictions: promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "haystore_register_evictions_total", Help: "Idempotency keys and resumable uploads dropped early for lack of memory.",
		}),
	}
}

func (t *Table) getUnixTime() int64 { return t.startUnix + int64(time.Since(t.startedAt)/time.Second) }

// ServeRequest serves protocol.AccessRegister. A new table first lets every operation end in which its predecessor has voted.
func (t *Table) ServeRequest(ctx context.Context, request protocol.RegisterRequest) (protocol.RegisterState, error) {
	if remaining := operationTimeout - time.Since(t.startedAt); remaining > 0 {
		if wakeup.Sleep(ctx, remaining); ctx.Err() != nil {
			return protocol.RegisterState{}, context.Cause(ctx)
		}
	}
	return t.applyRequest(request), nil
}

func (t *Table) applyRequest(request protocol.RegisterRequest) protocol.RegisterState {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	current, now := entry{Key: request.Key}, t.getUnixTime()
	if element := t.elements[request.Key]; element != nil && element.Value.(entry).ExpiresUnix >= now {
		current = element.Value.(entry)
	}
	// Several proposers share firstBallot, so a ballot accepts only one value.
	if request.Ballot < current.State.Promised || request.Ballot <= current.State.Accepted {
		return current.State
	}
	if current.State.Promised = request.Ballot; len(request.Value) > 0 {
		current.State.Accepted, current.State.Value = request.Ballot, request.Value
	}
	current.ExpiresUnix = max(current.ExpiresUnix, now+int64(request.Lifetime/time.Second))
	t.putEntryLocked(current)
	return current.State
}

func (t *Table) putEntryLocked(added entry) {
	if previous := t.elements[added.Key]; previous != nil {
		t.removeElementLocked(previous)
	}
	t.elements[added.Key] = t.entries.PushBack(added)
	t.usedBytes += entryOverhead + len(added.State.Value)
	for oldest := t.entries.Front(); oldest != nil; oldest = t.entries.Front() {
		if oldest.Value.(entry).ExpiresUnix >= t.getUnixTime() {
			if t.usedBytes <= t.capacity {
				return
			}
			t.evictions.Inc()
		}
		t.removeElementLocked(oldest)
	}
}

func (t *Table) removeElementLocked(element *list.Element) {
	removed := t.entries.Remove(element).(entry)
	delete(t.elements, removed.Key)
	t.usedBytes -= entryOverhead + len(removed.State.Value)
}

// SaveSnapshot writes all registers to path: snapshotMagic, a CBOR sequence of entries, and the CRC32C of both.
func (t *Table) SaveSnapshot(fileSystem vfs.FS, path string) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.entries.Len() == 0 {
		return vfs.RemoveIfExists(fileSystem, path)
	}
	encoded := bytes.NewBufferString(snapshotMagic)
	for element := t.entries.Front(); element != nil; element = element.Next() {
		if err := cbor.MarshalToBuffer(element.Value, encoded); err != nil {
			return err
		}
	}
	return vfs.WriteFileAtomically(fileSystem, path, binary.LittleEndian.AppendUint32(encoded.Bytes(), needle.UpdateChecksum(0, encoded.Bytes())))
}

// LoadSnapshot adds the registers in path, if it exists. It must precede the first request.
func (t *Table) LoadSnapshot(fileSystem vfs.FS, path string) error {
	encoded, err := vfs.ReadFile(fileSystem, path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	end := len(encoded) - needle.SumSize
	if end < len(snapshotMagic) || !bytes.HasPrefix(encoded, []byte(snapshotMagic)) || needle.UpdateChecksum(0, encoded[:end]) != binary.LittleEndian.Uint32(encoded[end:]) {
		return fmt.Errorf("%s is damaged or has another format version", path)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for rest := encoded[len(snapshotMagic):end]; len(rest) > 0; {
		var loaded entry
		if rest, err = cbor.UnmarshalFirst(rest, &loaded); err != nil {
			return fmt.Errorf("decode %s: %w", path, err)
		}
		t.putEntryLocked(loaded)
	}
	return nil
}
