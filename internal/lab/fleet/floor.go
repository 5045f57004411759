package fleet

import (
	"context"
	"encoding/binary"
	"io"
	"math/rand/v2"
	"net"
	"time"

	"github.com/mipic/haystore/internal/lab/bench"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// floorClass is a bare TCP exchange of an image's bytes with a node machine, during the load.
const floorClass bench.Class = "floor"

const (
	maxEchoSize = 1 << 20
	// floorRate is the number of exchanges per second of one generator.
	floorRate = 200
)

// serveEcho answers each size, a big-endian uint32, with that many bytes, until listener is closed.
func serveEcho(ctx context.Context, listener net.Listener) {
	content := make([]byte, maxEchoSize)
	for ctx.Err() == nil {
		connection, err := listener.Accept()
		if err != nil {
			wakeup.Sleep(ctx, 50*time.Millisecond)
			continue
		}
		go func() {
			defer connection.Close()
			for size := uint32(0); binary.Read(connection, binary.BigEndian, &size) == nil && size <= maxEchoSize; {
				_, _ = connection.Write(content[:size]) // after a failure the next read fails too
			}
		}()
	}
}

// probeFloor records exchanges with address, rate times a second, until ctx ends. It leaves out failed ones.
func (o *options) probeFloor(ctx context.Context, address string, rate float64, record func(bench.Sample)) {
	random, buffer := rand.New(rand.NewPCG(rand.Uint64(), 0)), make([]byte, maxEchoSize/o.sizeDivisor+1)
	for dialer := (net.Dialer{Timeout: o.requestTimeout}); ctx.Err() == nil; wakeup.Sleep(ctx, time.Second) {
		connection, err := dialer.DialContext(ctx, "tcp", address)
		if err != nil {
			continue
		}
		for err == nil && ctx.Err() == nil {
			wakeup.Sleep(ctx, time.Duration(random.ExpFloat64()/rate*float64(time.Second)))
			size, start := max(1, bench.DrawImageSize(random)/o.sizeDivisor), time.Now()
			_ = connection.SetDeadline(start.Add(o.requestTimeout)) // fails only after Close
			if err = binary.Write(connection, binary.BigEndian, uint32(size)); err == nil {
				_, err = io.ReadFull(connection, buffer[:size])
			}
			if err == nil {
				record(bench.Sample{Class: floorClass, DueTime: start, Latency: time.Since(start), ByteCount: size})
			}
		}
		connection.Close()
	}
}
