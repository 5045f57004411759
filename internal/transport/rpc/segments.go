package rpc

import (
	"encoding/binary"
	"fmt"
	"io"
	"slices"
	"sync"
	"time"
)

// A multiplexed connection carries each frame in segments, so that a large frame does not delay the others.
// Integers are little-endian.
//
//	call ID (8) | data length (4) | the next bytes of that call's frame
//
// A segment without data aborts the call. No call has keepAliveID.

const (
	segmentHeaderSize = 12
	maxSegmentLength  = 64 << 10
	keepAliveID       = 0
	// maxShortFrameBytes covers most images.
	maxShortFrameBytes = 1 << 20
	// maxIncompleteFrames covers the calls of both ends. An abort may follow the first segment of the next call.
	maxIncompleteFrames = 4 * maxCallsPerPeer

	// unacknowledgedTimeout ends a multiplexed connection whose packets are lost. All calls would otherwise wait for TCP's
	// exponential backoff after a partition has healed. The kernel of a slow or paused peer still acknowledges.
	unacknowledgedTimeout = 3 * time.Second
	// maxUnsentBytes bounds the segments of large frames that a small one waits for in the sender's kernel.
	maxUnsentBytes = 256 << 10
	// maxInlineBytes fit into any socket that is writable.
	maxInlineBytes = 1 << 10
)

// outgoingFrame is an element of a segmentWriter's queue. Without unsent bytes it stands for an abort.
type outgoingFrame struct {
	callID    uint64
	unsent    [3][]byte
	isStarted bool
	// onDone may be nil. It is called once the frame has been written or dropped.
	onDone func()
}

func newOutgoingFrame(callID uint64, f frame, onDone func()) *outgoingFrame {
	return &outgoingFrame{callID: callID, unsent: [3][]byte{f.encodeHeader(), f.message, f.payload.Bytes}, onDone: onDone}
}

func (f *outgoingFrame) isShort() bool {
	return len(f.unsent[1])+len(f.unsent[2]) <= maxShortFrameBytes
}

// appendSegment moves the next segment to pieces.
func (f *outgoingFrame) appendSegment(pieces [][]byte) (_ [][]byte, length int, isLast bool) {
	header := binary.LittleEndian.AppendUint64(make([]byte, 0, segmentHeaderSize), f.callID)[:segmentHeaderSize]
	pieces, f.isStarted, isLast = append(pieces, header), true, true
	for index, piece := range f.unsent {
		count := min(len(piece), maxSegmentLength-length)
		pieces, f.unsent[index] = append(pieces, piece[:count]), piece[count:]
		length, isLast = length+count, isLast && count == len(piece)
	}
	binary.LittleEndian.PutUint32(header[8:], uint32(length))
	return pieces, length, isLast
}

func finishFrames(frames ...*outgoingFrame) {
	for _, finished := range frames {
		if finished.onDone != nil {
			finished.onDone()
		}
	}
}

// segmentWriter writes one segment of each queued frame in turn. While a short frame is queued, the others get only the
// first segment of a write. It has no goroutine while its queue is empty. After a failed write it closes the stream, so
// that the reader reports the failure.
type segmentWriter struct {
	stream *Stream

	mutex               sync.Mutex
	queue               []*outgoingFrame
	keepAlive           *time.Timer
	isWriting, isClosed bool
	// isKeepAliveScheduled is cleared if needsKeepAlive has returned false.
	isKeepAliveScheduled bool
}

func newSegmentWriter(stream *Stream, needsKeepAlive func() bool) *segmentWriter {
	stream.socket.SetUnacknowledgedTimeout(unacknowledgedTimeout)
	stream.socket.LimitUnsentBytes(maxUnsentBytes)
	w := &segmentWriter{stream: stream, isKeepAliveScheduled: true}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.keepAlive = time.AfterFunc(keepAliveInterval, func() {
		w.mutex.Lock()
		w.isKeepAliveScheduled = false
		w.mutex.Unlock()
		if needsKeepAlive() {
			w.sendFrame(&outgoingFrame{callID: keepAliveID})
		}
	})
	return w
}

// scheduleKeepAlive must be called after needsKeepAlive has become true.
func (w *segmentWriter) scheduleKeepAlive() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if !w.isKeepAliveScheduled {
		w.resetKeepAliveLocked()
	}
}

func (w *segmentWriter) resetKeepAliveLocked() {
	if w.isKeepAliveScheduled = true; !w.isClosed {
		w.keepAlive.Reset(keepAliveInterval)
	}
}

// sendFrame does not block. It writes small frames on the caller's goroutine while the socket has room.
func (w *segmentWriter) sendFrame(outgoing *outgoingFrame) {
	if !w.enqueueFrame(outgoing) {
		return
	}
	for pieces, finished := w.takeBatch(); len(pieces) > 0; pieces, finished = w.takeBatch() {
		byteCount := 0
		for _, piece := range pieces {
			byteCount += len(piece)
		}
		if byteCount > maxInlineBytes || !w.stream.socket.IsWritable() {
			go w.drainQueueAfter(pieces, finished)
			return
		}
		w.writeBatch(pieces, finished)
	}
}

// enqueueFrame reports whether the caller has to run drainQueue.
func (w *segmentWriter) enqueueFrame(outgoing *outgoingFrame) (mustDrain bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	mustDrain = !w.isWriting
	w.queue, w.isWriting = append(w.queue, outgoing), true
	return mustDrain
}

func (w *segmentWriter) drainQueue() { w.drainQueueAfter(w.takeBatch()) }

func (w *segmentWriter) drainQueueAfter(pieces [][]byte, finished []*outgoingFrame) {
	for ; len(pieces) > 0; pieces, finished = w.takeBatch() {
		w.writeBatch(pieces, finished)
	}
}

func (w *segmentWriter) writeBatch(pieces [][]byte, finished []*outgoingFrame) {
	_ = w.stream.socket.SetWriteDeadline(time.Now().Add(replyTimeout))
	if w.stream.WriteBuffers(pieces...) != nil {
		w.close()
	}
	finishFrames(finished...)
}

// takeBatch returns the bytes of the next write, and the frames that end in it.
func (w *segmentWriter) takeBatch() (pieces [][]byte, finished []*outgoingFrame) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if len(w.queue) == 0 {
		w.queue, w.isWriting = nil, false
		w.resetKeepAliveLocked()
		return nil, nil
	}
	pieces = make([][]byte, 0, 4)
	for byteCount := 0; len(w.queue) > 0 && byteCount < batchSize-maxSegmentLength; {
		if index := slices.IndexFunc(w.queue, (*outgoingFrame).isShort); index > 0 && byteCount > 0 {
			short := w.queue[index]
			copy(w.queue[1:], w.queue[:index])
			w.queue[0] = short
		}
		next := w.queue[0]
		var length int
		var isLast bool
		pieces, length, isLast = next.appendSegment(pieces)
		if w.queue, byteCount = w.queue[1:], byteCount+segmentHeaderSize+length; isLast {
			finished = append(finished, next)
		} else {
			w.queue = append(w.queue, next)
		}
	}
	return pieces, finished
}

// withdrawFrame drops what is queued of a call's frame, and reports whether there was any. If the peer has received a
// part of the frame, it gets an abort.
func (w *segmentWriter) withdrawFrame(callID uint64) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	index := slices.IndexFunc(w.queue, func(queued *outgoingFrame) bool { return queued.callID == callID })
	switch {
	case index < 0:
		return false
	case w.queue[index].isStarted:
		w.queue[index].unsent = [3][]byte{} // its previous segment may still be in a write
	default:
		finishFrames(w.queue[index])
		w.queue = slices.Delete(w.queue, index, index+1)
	}
	return true
}

// close makes all writes fail, which empties the queue.
func (w *segmentWriter) close() {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.isClosed = true
	w.keepAlive.Stop()
	_ = w.stream.Close()
}

// incomingFrame is a frame of which some segments have arrived.
type incomingFrame struct {
	frameBuffers
	// unfilled are the ends of the body and the payload.
	unfilled [2][]byte
}

// segmentReader assembles frames.
type segmentReader struct {
	source     io.Reader
	header     [segmentHeaderSize]byte
	incomplete map[uint64]*incomingFrame
	// handleFrame has to release the payload.
	handleFrame func(callID uint64, received frame)
	handleAbort func(callID uint64)
}

func (r *segmentReader) releaseIncomplete() {
	for _, incoming := range r.incomplete {
		incoming.payload.Release()
	}
}

func (r *segmentReader) readSegment() error {
	if _, err := io.ReadFull(r.source, r.header[:]); err != nil {
		return err
	}
	callID, length := binary.LittleEndian.Uint64(r.header[:]), int(binary.LittleEndian.Uint32(r.header[8:]))
	incoming := r.incomplete[callID]
	switch {
	case length == 0:
		if delete(r.incomplete, callID); incoming != nil {
			incoming.payload.Release()
		}
		r.handleAbort(callID)
		return nil
	case incoming != nil:
	case length < frameHeaderSize:
		return fmt.Errorf("first segment of call %d has %d bytes, expected at least %d", callID, length, frameHeaderSize)
	case len(r.incomplete) > maxIncompleteFrames:
		return fmt.Errorf("peer has begun %d frames, limit is %d", len(r.incomplete), maxIncompleteFrames)
	default:
		buffers, err := readFrameHeader(r.source)
		if err != nil {
			return err
		}
		incoming = &incomingFrame{frameBuffers: buffers, unfilled: [2][]byte{buffers.body, buffers.payload.Bytes}}
		r.incomplete[callID], length = incoming, length-frameHeaderSize
	}
	return r.readData(callID, incoming, length)
}

func (r *segmentReader) readData(callID uint64, incoming *incomingFrame, length int) error {
	missingLength := len(incoming.unfilled[0]) + len(incoming.unfilled[1]) - length
	if missingLength < 0 {
		return fmt.Errorf("segment of call %d exceeds its frame by %d bytes", callID, -missingLength)
	}
	for index, piece := range incoming.unfilled {
		count, err := io.ReadFull(r.source, piece[:min(len(piece), length)])
		if err != nil {
			return err
		}
		incoming.unfilled[index], length = piece[count:], length-count
	}
	if missingLength == 0 {
		delete(r.incomplete, callID)
		r.handleFrame(callID, incoming.getFrame())
	}
	return nil
}
