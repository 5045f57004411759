package state

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/panics"
)

// RecordTypes lists the values that a member stores as CBOR, for the tests that pin their format.
var RecordTypes = map[string]reflect.Type{
	"Command": reflect.TypeFor[Command](),
	"Meta":    reflect.TypeFor[Meta](),
	"Receipt": reflect.TypeFor[protocol.WriteOutcome](),
	"Row":     reflect.TypeFor[protocol.TableRow](),
}

// EncodeCommand returns a log entry: the committed cluster version, and command.
func EncodeCommand(command Command, version cluster.Version) ([]byte, error) {
	encoded, err := cbor.Marshal(command)
	return append([]byte{byte(version)}, encoded...), err
}

// Machine implements consensus.StateMachine.
type Machine struct {
	// NotifyCommit is called on the Raft goroutine, once GetMeta and views include new commands.
	NotifyCommit func()
	// CreateFork, unless nil, is called on the Raft goroutine for each Split. editState turns a copy of batch into the upper half.
	CreateFork func(batch *pebble.Batch, split Split, editState func(*pebble.Batch) error) error
	// pending includes the commands of the open batch.
	pending   Meta
	committed atomic.Pointer[Meta]
	// lastViewed saves ReadMeta the decoding while no command is applied.
	lastViewed atomic.Pointer[decodedMeta]
}

type decodedMeta struct {
	encoded []byte
	meta    Meta
}

// ReadMeta is view.GetMeta, which may be ahead of GetMeta.
func (m *Machine) ReadMeta(view View) (Meta, error) {
	encoded, closer, err := view.Reader.Get([]byte{prefixMeta})
	if err != nil {
		return view.GetMeta()
	}
	viewed := m.lastViewed.Load()
	if viewed == nil || !bytes.Equal(viewed.encoded, encoded) {
		viewed = &decodedMeta{encoded: bytes.Clone(encoded)}
		if err = codec.DecodeRecord(encoded, &viewed.meta); err == nil {
			m.lastViewed.Store(viewed)
		}
	}
	return viewed.meta, errors.Join(err, closer.Close())
}

// GetMeta returns the applied Meta from memory.
func (m *Machine) GetMeta() Meta { return *m.committed.Load() }

// Apply returns the Meta after the command, or an error value as the result if the command was rejected.
func (m *Machine) Apply(batch *pebble.Batch, index uint64, entry []byte) (result any, err error) {
	defer panics.Recover("table command", &err)
	var command Command
	if err := errors.Join(cluster.GetBuild().CheckVersion(cluster.Version(entry[0])), codec.DecodeCommand(entry[1:], &command)); err != nil {
		return nil, fmt.Errorf("table command at index %d: %w", index, err)
	}
	t := transaction{batch: batch, meta: m.pending, createFork: m.CreateFork}
	if version := cluster.Version(entry[0]); version >= cluster.Version5 {
		t.meta.ClusterVersion = max(t.meta.ClusterVersion, version)
	}
	if !t.applyCommand(command) {
		return ErrEpochEnded, nil
	}
	if t.meta.hasTenantIndex() && !m.pending.hasTenantIndex() {
		t.buildTenantIndex()
	}
	t.meta.Mark.Index = index
	t.setRecord([]byte{prefixMeta}, t.meta)
	m.pending = t.meta
	return t.meta, t.err
}

// HandleCommit implements consensus.StateMachine.
func (m *Machine) HandleCommit(uint64) {
	m.committed.Store(new(m.pending))
	m.NotifyCommit()
}

// Restore implements consensus.StateMachine.
func (m *Machine) Restore(reader pebble.Reader, index uint64) (err error) {
	m.pending, err = View{reader}.GetMeta()
	m.HandleCommit(index)
	return err
}

// ErrEpochEnded rejects a command or a push that was prepared for an earlier state of either group.
var ErrEpochEnded = errcode.Errorf(errcode.Conflict, "a group of the name table has begun another epoch")

// transaction applies one command. It keeps the first error.
type transaction struct {
	batch *pebble.Batch
	meta  Meta
	err   error
	// createFork is Machine.CreateFork.
	createFork func(*pebble.Batch, Split, func(*pebble.Batch) error) error
}

func (t *transaction) recordError(err error) {
	if t.err == nil {
		t.err = err
	}
}

func (t *transaction) setRecord(key []byte, record any) {
	value, err := cbor.Marshal(record)
	t.recordError(err)
	t.recordError(t.batch.Set(key, value, nil))
}

func (t *transaction) deleteInterval(prefix byte, start, end uint64) {
	if start < end {
		t.recordError(t.batch.DeleteRange(makeNumericKey(prefix, start), makeNumericKey(prefix, end), nil))
	}
}

// storeRow leaves an older tombstone of the key in place.
func (t *transaction) storeRow(row protocol.TableRow) {
	if row.CoveredMark.Epoch != 0 {
		t.setRecord(makeCoverageKey(row.CoveredMark), protocol.TableRow{})
		return
	}
	t.meta.Version, t.meta.RowVersion = max(t.meta.Version, row.Version), max(t.meta.RowVersion, row.Version)
	t.splitVersionGap(row.Version)
	if !t.meta.Bounds.OwnsRow(row) { // from the peer's outbox of before a split
		t.storeRowVersion()
		return
	}
	if t.meta.hasTenantIndex() && bytes.HasPrefix(row.Key, []byte{protocol.BucketRowPrefix}) {
		t.updateTenantIndex(row)
	}
	key := makeKey(prefixRow, row.Key)
	if !row.IsDeleted {
		row.Key = nil
		t.setRecord(key, row)
		return
	}
	if len(row.Key) > 0 {
		t.recordError(t.batch.Delete(key, nil))
	}
	// Rows that are written once share one tombstone, which carries RowVersion to a merge.
	if t.meta.HasCoverage() && protocol.IsWrittenOnce(row.Key) {
		row.Key, row.Version, row.IsTrimmable = row.Key[:1], t.meta.RowVersion, false
	}
	t.setRecord(makeKey(prefixTombstone, GetKeyDigest(row)), protocol.TableRow{Version: row.Version, HashRange: row.HashRange, IsTrimmable: row.IsTrimmable})
}
