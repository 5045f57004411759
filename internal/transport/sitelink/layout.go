package sitelink

import (
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/mipic/haystore/internal/sys/buffer"
)

const (
	// maxPieceBytes fits, with its headers, into an initial congestion window of ten packets at an MTU of 1,450.
	maxPieceBytes = 13824
	// maxProtectedPieces covers the record of the largest image. Longer messages get no parity.
	maxProtectedPieces = 80
)

// layout describes the pieces of a message: first the data, and then any parity. All have the same size, except that
// the last data piece may be shorter. Any getDataCount of them restore the message.
type layout struct {
	length    int
	hasParity bool
}

func (l layout) getDataCount() int { return (l.length + maxPieceBytes - 1) / maxPieceBytes }

// getParityCount keeps the share of messages that wait for a retransmission below 0.1% when 0.1% of the packets are lost.
func (l layout) getParityCount() int {
	if !l.hasParity {
		return 0
	}
	return 1 + (l.getDataCount()+12)/16
}

func (l layout) getPieceCount() int { return l.getDataCount() + l.getParityCount() }

func (l layout) getPieceSize() int { return (l.length + l.getDataCount() - 1) / l.getDataCount() }

func (l layout) isValidRange(pieces pieceRange) bool {
	return l.length > 0 && l.length <= MaxMessageBytes && pieces.count > 0 && pieces.count <= maxPiecesPerFrame &&
		pieces.first+pieces.count <= l.getPieceCount() && (!l.hasParity || pieces.count == 1 && l.getDataCount() <= maxProtectedPieces)
}

// getRangeSize returns the number of bytes that pieces occupy in a frame.
func (l layout) getRangeSize(pieces pieceRange) int {
	if pieces.first+pieces.count == l.getDataCount() {
		return l.length - pieces.first*l.getPieceSize()
	}
	return pieces.count * l.getPieceSize()
}

// coders maps a number of data pieces to its reedsolomon.Encoder.
var coders sync.Map

func (l layout) getCoder() reedsolomon.Encoder {
	coder, exists := coders.Load(l.getDataCount())
	if !exists {
		// The counts are valid. A cache of inversions would grow with every new pattern of losses.
		coder, _ = reedsolomon.New(l.getDataCount(), l.getParityCount(),
			reedsolomon.WithCauchyMatrix(), reedsolomon.WithInversionCache(false), reedsolomon.WithMaxGoroutines(1))
		coders.Store(l.getDataCount(), coder)
	}
	return coder.(reedsolomon.Encoder)
}

// computeParity returns the parity pieces of data, one after another.
func (l layout) computeParity(data []byte) buffer.Ref {
	size, lastIndex := l.getPieceSize(), l.getDataCount()-1
	// tail begins with the last data piece, padded with zeros.
	tail := buffer.Get((1 + l.getParityCount()) * size)
	clear(tail.Bytes[copy(tail.Bytes, data[lastIndex*size:]):size])
	pieces := make([][]byte, l.getPieceCount())
	for index := range pieces {
		if index < lastIndex {
			pieces[index] = data[index*size:][:size]
		} else {
			pieces[index] = tail.Bytes[(index-lastIndex)*size:][:size]
		}
	}
	_ = l.getCoder().Encode(pieces) // fails only for pieces of different sizes
	return tail.Slice(size, len(tail.Bytes))
}

// pieceSet records which pieces of a message have arrived.
type pieceSet struct {
	isPresent []bool
	count     int
}

func newPieceSet(l layout) pieceSet { return pieceSet{isPresent: make([]bool, l.getPieceCount())} }

func (s *pieceSet) addRange(pieces pieceRange) {
	for index := pieces.first; index < pieces.first+pieces.count; index++ {
		if !s.isPresent[index] {
			s.isPresent[index] = true
			s.count++
		}
	}
}

// assembly is a message of which pieces are arriving.
type assembly struct {
	layout  layout
	arrived pieceSet
	// memory has room for every piece at its full size.
	memory buffer.Ref
}

func newAssembly(l layout) *assembly {
	a := &assembly{layout: l, arrived: newPieceSet(l), memory: buffer.Get(l.getPieceCount() * l.getPieceSize())}
	clear(a.memory.Bytes[l.length : l.getDataCount()*l.getPieceSize()])
	return a
}

func (a *assembly) addPieces(pieces pieceRange, content []byte) {
	copy(a.memory.Bytes[pieces.first*a.layout.getPieceSize():], content)
	a.arrived.addRange(pieces)
}

func (a *assembly) isComplete() bool { return a.arrived.count >= a.layout.getDataCount() }

// restoreMessage decodes the missing data pieces of a complete assembly, and passes its memory to the caller.
func (a *assembly) restoreMessage() buffer.Ref {
	if a.layout.hasParity {
		size, pieces := a.layout.getPieceSize(), make([][]byte, a.layout.getPieceCount())
		for index, isPresent := range a.arrived.isPresent {
			// The coder decodes a piece of length zero into its capacity.
			if pieces[index] = a.memory.Bytes[index*size:][:0:size]; isPresent {
				pieces[index] = pieces[index][:size]
			}
		}
		_ = a.layout.getCoder().ReconstructData(pieces) // fails only with too few pieces
	}
	return a.memory.Slice(0, a.layout.length)
}
