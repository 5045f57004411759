package state

import (
	"cmp"
	"errors"
	"fmt"
	"reflect"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/codec"
)

// Command is one change of the state.
type Command interface {
	// applyTo returns an error only to reject the command, and then has written nothing.
	applyTo(t *transaction) error
}

// Result goes to the proposer of a command.
type Result struct {
	// Rejection is an *errcode.Error if the command changed nothing because a precondition failed.
	Rejection error
	// OutboxEnd is Meta.OutboxEnd after the command. Its sync records are confirmed once all earlier entries are.
	OutboxEnd uint64
	// Volume is the ID that CreateVolume issued.
	Volume cluster.VolumeID
}

// envelope is a command in the Raft log, after one byte with the cluster version under which it was proposed.
type envelope struct {
	_        struct{} `cbor:",toarray"`
	Kind     string
	TimeUnix int64
	Body     cbor.RawMessage
}

// EncodeCommand is EncodeCommandAt for the newest cluster version.
func EncodeCommand(command Command, now time.Time) ([]byte, error) {
	return EncodeCommandAt(cluster.NewestVersion, command, now)
}

// EncodeCommandAt returns a log entry that every build which supports version can apply: it omits newer fields, and
// refuses a newer kind of command. now drives policy and display, never safety.
func EncodeCommandAt(version cluster.Version, command Command, now time.Time) ([]byte, error) {
	kind, isListed := kindsByType[reflect.TypeOf(command)]
	if !isListed {
		return nil, fmt.Errorf("command %T is missing from CommandTypes", command)
	}
	if required := GetKindVersion(kind); version < required {
		return nil, errcode.Errorf(errcode.Unavailable, "command %s needs cluster version %d, the committed one is %d", kind, required, version)
	}
	body, err := codec.EncodeAtVersion(command, version)
	if err != nil {
		return nil, fmt.Errorf("encode %T: %w", command, err)
	}
	encoded, err := cbor.Marshal(envelope{Kind: kind, TimeUnix: now.Unix(), Body: body})
	return append([]byte{byte(version)}, encoded...), err
}

func decodeCommand(entry []byte) (command Command, timeUnix int64, err error) {
	if len(entry) == 0 {
		return nil, 0, errors.New("command is empty")
	}
	if err := cluster.GetBuild().CheckVersion(cluster.Version(entry[0])); err != nil {
		return nil, 0, fmt.Errorf("command: %w", err)
	}
	wrapped, err := decodeValue[envelope](entry[1:])
	if err != nil {
		return nil, 0, err
	}
	commandType, isKnown := CommandTypes[wrapped.Kind]
	if !isKnown {
		return nil, 0, fmt.Errorf("command has the unknown kind %q", wrapped.Kind)
	}
	decoded := reflect.New(commandType)
	if err := codec.DecodeCommand(wrapped.Body, decoded.Interface()); err != nil {
		return nil, 0, fmt.Errorf("decode command %s: %w", wrapped.Kind, err)
	}
	return decoded.Elem().Interface().(Command), wrapped.TimeUnix, nil
}

// ApplyCommand executes a log entry on an indexed batch. After an error the batch must not be committed.
func ApplyCommand(batch *pebble.Batch, entry []byte) (Result, Changes, error) {
	command, timeUnix, decodeErr := decodeCommand(entry)
	view := View{Reader: batch}
	meta, metaErr := view.GetMeta()
	if err := errors.Join(decodeErr, metaErr); err != nil {
		return Result{}, Changes{}, err
	}
	meta.ClusterVersion = cmp.Or(meta.ClusterVersion, cluster.Version(entry[0]))
	t := transaction{view: view, batch: batch, proposedVersion: cluster.Version(entry[0]), nowUnix: timeUnix, meta: meta, disks: map[cluster.DiskID]*Disk{}}
	if rejection := command.applyTo(&t); rejection != nil {
		return Result{Rejection: rejection}, Changes{Meta: meta, PreviousVersion: meta.Version}, t.err
	}
	t.flushRecords()
	t.result.OutboxEnd = t.meta.OutboxEnd
	t.changes.Meta, t.changes.PreviousVersion = t.meta, meta.Version
	return t.result, t.changes, t.err
}

// ErrNotImported refuses what needs every acknowledged sync record.
var ErrNotImported = errcode.Errorf(errcode.Unavailable, "directory has not imported the other site's state yet")

func newConflict(format string, arguments ...any) error {
	return errcode.Errorf(errcode.Conflict, format, arguments...)
}
