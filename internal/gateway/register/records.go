package register

import (
	"bytes"
	"encoding/binary"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/protocol"
)

// A record is the key, ballot, expiry and value length, followed by the value and a checksum.
const recordHeaderSize = 16 + 8 + 8 + 4

// An extension record has the zero key and expiry, and its kind as the ballot.
const (
	// kindHeader begins every write, and ends a snapshot. So all bytes before one have been synced.
	kindHeader = iota + 1
	kindEntry
	kindLayout
	kindTransferredEntry
	_ // only in logs of cluster version 3
	kindUncheckedPositions
	kindVersion2Time
)

var (
	endian = binary.LittleEndian
	// checksumSeed makes the records of another format version invalid.
	checksumSeed = needle.UpdateChecksum(0, []byte("haystore registers 2"))
)

func appendRecord(encoded []byte, accepted entry) []byte {
	start := len(encoded)
	encoded = endian.AppendUint64(append(encoded, accepted.key[:]...), accepted.state.Accepted)
	encoded = endian.AppendUint32(endian.AppendUint64(encoded, uint64(accepted.expiresUnix)), uint32(len(accepted.state.Value)))
	encoded = append(encoded, accepted.state.Value...)
	return endian.AppendUint32(encoded, needle.UpdateChecksum(checksumSeed, encoded[start:]))
}

// parseRecords visits the records before the first invalid one, and returns their length.
func parseRecords(encoded []byte, visit func(entry)) (validBytes int) {
	for rest := encoded; len(rest) >= recordHeaderSize; rest = encoded[validBytes:] {
		end := recordHeaderSize + int(endian.Uint32(rest[32:]))
		if len(rest) < end+needle.SumSize || needle.UpdateChecksum(checksumSeed, rest[:end]) != endian.Uint32(rest[end:]) {
			break
		}
		ballot := endian.Uint64(rest[16:])
		state := protocol.RegisterState{Promised: ballot, Accepted: ballot, Value: bytes.Clone(rest[recordHeaderSize:end])}
		visit(entry{key: protocol.RegisterKey(rest), state: state, expiresUnix: int64(endian.Uint64(rest[24:]))})
		validBytes += end + needle.SumSize
	}
	return validBytes
}

// appendExtension appends a record whose value is fields followed by tail.
func appendExtension(encoded []byte, kind uint64, tail []byte, fields ...uint64) []byte {
	value := make([]byte, 0, 8*len(fields)+len(tail))
	for _, field := range fields {
		value = endian.AppendUint64(value, field)
	}
	return appendRecord(encoded, entry{state: protocol.RegisterState{Accepted: kind, Value: append(value, tail...)}})
}

func appendEntry(encoded []byte, saved entry) []byte {
	state, kind := saved.state, uint64(kindEntry)
	if state.IsTransferred {
		kind = kindTransferredEntry
	}
	return appendExtension(encoded, kind, append(saved.key[:], state.Value...), state.Promised, state.Accepted, state.AcceptedEpoch, uint64(saved.expiresUnix))
}

// getWallLeadSeconds converts the table's time to the wall time, in which records of cluster version 2 expire.
func (t *Table) getWallLeadSeconds() int64 { return t.startWallUnix - t.startUnix }

func appendLayout(encoded []byte, layout *metadata.RegisterLayout) []byte {
	value, _ := cbor.Marshal(layout) // it holds only strings and integers
	return appendExtension(encoded, kindLayout, value)
}

func (t *Table) appendUncheckedPositions(encoded []byte) []byte {
	return appendExtension(encoded, kindUncheckedPositions, nil, uint64(t.uncheckedUnix[0].Load()), uint64(t.uncheckedUnix[1].Load()))
}

func (t *Table) encodeHeaderLocked() []byte {
	return appendExtension(nil, kindHeader, nil, t.logID.Load(), t.epoch, uint64(t.getUnixTime()))
}

// loadRecordLocked applies a record of the log.
func (t *Table) loadRecordLocked(record entry) {
	kind, value := record.state.Accepted, record.state.Value
	getField := func(index int) uint64 { return endian.Uint64(value[8*index:]) }
	switch {
	case record.expiresUnix != 0 && t.epoch > 0: // redundant, or from a build of cluster version 2, which has no vote
	case record.expiresUnix != 0:
		if previous := t.entries[record.key]; previous != nil && previous.state.Accepted == record.state.Accepted {
			record.state.Promised = previous.state.Promised
		}
		record.expiresUnix -= t.getWallLeadSeconds()
		t.putEntryLocked(record)
	case kind == kindHeader && len(value) == 24:
		t.logID.Store(getField(0))
		t.epoch, t.startUnix = getField(1), int64(getField(2))
	case (kind == kindEntry || kind == kindTransferredEntry) && len(value) >= 48:
		state := protocol.RegisterState{Promised: getField(0), Accepted: getField(1), AcceptedEpoch: getField(2), Value: bytes.Clone(value[48:]), IsTransferred: kind != kindEntry}
		t.putEntryLocked(entry{key: protocol.RegisterKey(value[32:]), state: state, expiresUnix: int64(getField(3))})
	case kind == kindUncheckedPositions && len(value) == 8*len(t.uncheckedUnix):
		for index := range t.uncheckedUnix {
			t.uncheckedUnix[index].Store(int64(getField(index)))
		}
	case kind == kindVersion2Time && len(value) == 8:
		t.version2Unix.Store(int64(getField(0)))
	case kind == kindLayout:
		if layout := new(metadata.RegisterLayout); codec.DecodeRecord(value, layout) == nil && len(layout.Epochs) > 0 {
			t.storePlacementLocked(layout)
		}
	}
}

// hasHeaderRecord reports whether a header record follows the invalid record at the start of encoded. That record
// was then damaged after its sync, not torn by a crash.
func hasHeaderRecord(encoded []byte) bool {
	return len(encoded) > 0 && bytes.Contains(encoded[1:], appendExtension(nil, kindHeader, nil, 0, 0, 0)[:recordHeaderSize])
}
