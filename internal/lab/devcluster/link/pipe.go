package link

import (
	"context"
	"errors"
	"io"
	"net"
	"sync"
	"syscall"
	"time"

	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// windowBytes bounds the memory of one connection's segments in one direction, as a TCP window would.
const windowBytes = 32 << 20

// segment is bytes in transit, or the end of the stream if isLast is set.
type segment struct {
	payload buffer.Ref
	isLast  bool
	arrival time.Time
}

// pipe delays one direction of one connection. An idle pipe holds no buffer.
type pipe struct {
	direction *direction

	mutex   sync.Mutex
	changed sync.Cond
	queue   []segment
	// queuedBytes counts the capacity of the buffers in queue and of those being written.
	queuedBytes int
}

// forwardBytes copies from source to destination until the end of source's stream has arrived.
func (d *direction) forwardBytes(ctx context.Context, source, destination *net.TCPConn) {
	pipe := &pipe{direction: d}
	pipe.changed.L = &pipe.mutex
	go pipe.readSegments(ctx, source)
	pipe.writeSegments(ctx, destination)
}

func (p *pipe) readSegments(ctx context.Context, source *net.TCPConn) {
	socket, err := source.SyscallConn()
	for isFinished := false; !isFinished; isFinished = err != nil {
		var payload buffer.Ref
		if err == nil {
			payload, err = readAvailable(socket, p.direction.getSegmentLimit())
		}
		// During a cut, further bytes stay in the sender's socket. The writer notices the end of ctx.
		_ = p.direction.waitUntilHealed(ctx)
		transmitted, arrival := p.direction.scheduleSegment(time.Now(), len(payload.Bytes))
		p.pushSegment(segment{payload, err != nil, arrival})
		// Each connection reserves little more than one segment, so connections share the bandwidth fairly.
		wakeup.SleepUntil(transmitted.Add(-pacingInterval))
	}
}

// readAvailable waits for bytes before it takes a buffer.
func readAvailable(socket syscall.RawConn, limit int) (buffer.Ref, error) {
	var payload buffer.Ref
	var byteCount int
	var readErr error
	err := socket.Read(func(descriptor uintptr) bool {
		payload = buffer.Get(limit)
		for readErr = syscall.EINTR; errors.Is(readErr, syscall.EINTR); {
			byteCount, readErr = syscall.Read(int(descriptor), payload.Bytes)
		}
		if byteCount <= 0 {
			payload.Release()
		}
		return !errors.Is(readErr, syscall.EAGAIN)
	})
	switch {
	case err != nil:
		return buffer.Ref{}, err
	case readErr != nil:
		return buffer.Ref{}, readErr
	case byteCount == 0:
		return buffer.Ref{}, io.EOF
	case byteCount < limit/8:
		// A small message must not occupy a large buffer for the whole delay.
		defer payload.Release()
		compact := buffer.Get(byteCount)
		copy(compact.Bytes, payload.Bytes)
		return compact, nil
	default:
		return payload.Slice(0, byteCount), nil
	}
}

func (p *pipe) pushSegment(next segment) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.queuedBytes >= windowBytes {
		p.changed.Wait()
	}
	p.queue = append(p.queue, next)
	p.queuedBytes += cap(next.payload.Bytes)
	p.changed.Broadcast()
}

// popArrivedSegments waits for the oldest segment to arrive, and returns it with its successors that have too.
func (p *pipe) popArrivedSegments() []segment {
	p.mutex.Lock()
	for len(p.queue) == 0 {
		p.changed.Wait()
	}
	arrival := p.queue[0].arrival
	p.mutex.Unlock()
	wakeup.SleepUntil(arrival)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	now, count := time.Now(), 1
	for count < len(p.queue) && !p.queue[count].arrival.After(now) {
		count++
	}
	arrived := p.queue[:count]
	p.queue = p.queue[count:]
	return arrived
}

func (p *pipe) releaseSegments(segments []segment) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for index := range segments {
		p.queuedBytes -= cap(segments[index].payload.Bytes)
		segments[index].payload.Release()
		segments[index].payload = buffer.Ref{}
	}
	p.changed.Broadcast()
}

// writeSegments discards the bytes that destination refuses. The opposite pipe reports that failure to the
// source, with the delay of its own direction.
func (p *pipe) writeSegments(ctx context.Context, destination *net.TCPConn) {
	for {
		segments := p.popArrivedSegments()
		if p.direction.waitUntilHealed(ctx) == nil {
			vector := make(net.Buffers, len(segments))
			for index := range segments {
				vector[index] = segments[index].payload.Bytes
			}
			byteCount, _ := vector.WriteTo(destination)
			p.direction.deliveredBytes.Add(byteCount)
		}
		p.releaseSegments(segments)
		if segments[len(segments)-1].isLast {
			return
		}
	}
}
