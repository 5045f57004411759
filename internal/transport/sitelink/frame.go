package sitelink

import (
	"encoding/binary"
	"fmt"
)

const (
	// MaxMessageBytes exceeds the largest needle record.
	MaxMessageBytes = 17 << 20
	// MaxStatusBytes bounds a status.
	MaxStatusBytes = 255
	// maxPiecesPerFrame bounds the memory that one connection holds at the receiver.
	maxPiecesPerFrame = 16

	frameHeaderSize  = 18
	statusHeaderSize = 5
)

type frameKind uint8

const (
	// framePing makes the receiver repeat the last status of each stream.
	framePing frameKind = iota
	frameData
	// frameDetach ends a stream on this session only, and frameFinish for good.
	frameDetach
	frameFinish
)

// The first byte of a reply.
const (
	// replyRefused means that the receiver had no memory for the frame's message, and has discarded the frame.
	replyRefused byte = iota
	replyAccepted
	replyStatus
)

// pieceRange is a run of data pieces, or one parity piece.
type pieceRange struct{ first, count int }

type frameHeader struct {
	kind         frameKind
	streamID     uint32
	messageIndex uint32
	layout       layout
	pieces       pieceRange
}

func (h frameHeader) encode() []byte {
	encoded := append(make([]byte, 0, frameHeaderSize), byte(h.kind), 0)
	if h.layout.hasParity {
		encoded[1] = 1
	}
	encoded = binary.LittleEndian.AppendUint32(encoded, h.streamID)
	encoded = binary.LittleEndian.AppendUint32(encoded, h.messageIndex)
	encoded = binary.LittleEndian.AppendUint32(encoded, uint32(h.layout.length))
	encoded = binary.LittleEndian.AppendUint16(encoded, uint16(h.pieces.first))
	return binary.LittleEndian.AppendUint16(encoded, uint16(h.pieces.count))
}

func parseFrameHeader(encoded *[frameHeaderSize]byte) (frameHeader, error) {
	h := frameHeader{
		kind:         frameKind(encoded[0]),
		streamID:     binary.LittleEndian.Uint32(encoded[2:]),
		messageIndex: binary.LittleEndian.Uint32(encoded[6:]),
		layout:       layout{length: int(binary.LittleEndian.Uint32(encoded[10:])), hasParity: encoded[1] != 0},
		pieces:       pieceRange{int(binary.LittleEndian.Uint16(encoded[14:])), int(binary.LittleEndian.Uint16(encoded[16:]))},
	}
	if h.kind > frameFinish || h.kind == frameData && !h.layout.isValidRange(h.pieces) {
		return frameHeader{}, fmt.Errorf("invalid frame header %+v", h)
	}
	return h, nil
}

func encodeStatus(streamID uint32, status []byte) []byte {
	encoded := binary.LittleEndian.AppendUint32([]byte{replyStatus}, streamID)
	return append(append(encoded, byte(len(status))), status...)
}
