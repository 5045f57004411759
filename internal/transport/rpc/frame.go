package rpc

import (
	"encoding/binary"
	"fmt"
	"io"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/sys/buffer"
)

// Limits of one frame.
const (
	MaxMessageBytes = 64 << 20
	MaxPayloadBytes = 64 << 20

	frameHeaderSize = 10
)

type frame struct {
	code    errcode.Code
	name    string
	message []byte
	payload buffer.Ref
}

// encodeHeader returns all that precedes the message. The frame must have passed checkFrameSize.
func (f frame) encodeHeader() []byte {
	header := make([]byte, 0, frameHeaderSize+len(f.name))
	header = append(header, byte(f.code), byte(len(f.name)))
	header = binary.LittleEndian.AppendUint32(header, uint32(len(f.message)))
	header = binary.LittleEndian.AppendUint32(header, uint32(len(f.payload.Bytes)))
	return append(header, f.name...)
}

func parseFrameLengths(header []byte) (nameLength, messageLength, payloadLength int) {
	return int(header[1]), int(binary.LittleEndian.Uint32(header[2:])), int(binary.LittleEndian.Uint32(header[6:]))
}

func newErrorFrame(err error) frame {
	return frame{code: errcode.GetCode(err), message: []byte(err.Error())}
}

func (f frame) getError() error {
	if f.code == errcode.OK {
		return nil
	}
	return &errcode.Error{Code: f.code, Message: string(f.message)}
}

// writeFrame does not release the payload.
func writeFrame(stream *Stream, f frame) error {
	return stream.WriteBuffers(f.encodeHeader(), f.message, f.payload.Bytes)
}

// frameBuffers receive the bytes that follow a frame's header.
type frameBuffers struct {
	code       errcode.Code
	nameLength int
	// body is for the name and the message.
	body    []byte
	payload buffer.Ref
}

// getFrame requires that the buffers have been filled.
func (b frameBuffers) getFrame() frame {
	return frame{code: b.code, name: string(b.body[:b.nameLength]), message: b.body[b.nameLength:], payload: b.payload}
}

func readFrameHeader(reader io.Reader) (frameBuffers, error) {
	var header [frameHeaderSize]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return frameBuffers{}, err
	}
	nameLength, messageLength, payloadLength := parseFrameLengths(header[:])
	if err := checkFrameSize(messageLength, payloadLength); err != nil {
		return frameBuffers{}, err
	}
	buffers := frameBuffers{code: errcode.Code(header[0]), nameLength: nameLength, body: make([]byte, nameLength+messageLength)}
	if payloadLength > 0 {
		buffers.payload = buffer.Get(payloadLength)
	}
	return buffers, nil
}

func readFrame(reader io.Reader) (frame, error) {
	buffers, err := readFrameHeader(reader)
	if err != nil {
		return frame{}, err
	}
	for _, piece := range [][]byte{buffers.body, buffers.payload.Bytes} {
		if _, err := io.ReadFull(reader, piece); err != nil {
			buffers.payload.Release()
			return frame{}, fmt.Errorf("read frame: %w", err)
		}
	}
	return buffers.getFrame(), nil
}

func checkFrameSize(messageLength, payloadLength int) error {
	if messageLength <= MaxMessageBytes && payloadLength <= MaxPayloadBytes {
		return nil
	}
	return errcode.Errorf(errcode.Invalid, "frame has a message of %d bytes and a payload of %d bytes, limits are %d and %d",
		messageLength, payloadLength, MaxMessageBytes, MaxPayloadBytes)
}

func encodeMessage[Message any](message Message) ([]byte, error) {
	encoded, err := cbor.Marshal(message)
	if err != nil {
		return nil, errcode.Errorf(errcode.Invalid, "encode %T: %v", message, err)
	}
	return encoded, nil
}

func decodeMessage[Message any](encoded []byte) (Message, error) {
	var message Message
	if err := codec.DecodeMessage(encoded, &message); err != nil {
		return message, errcode.Errorf(errcode.Invalid, "%v", err)
	}
	return message, nil
}
