package replication

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/buffer"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/needle"
	"github.com/mipic/haystore/internal/rpc"
)

// openTimeout bounds the creation of the copy and of its relay.
const openTimeout = 5 * time.Second

// RegisterHandlers makes server accept append streams for store. client reaches the relay.
func RegisterHandlers(server *rpc.Server, store rpc.LocalStore, client *rpc.Client, logger *slog.Logger) {
	rpc.HandleStream(server, openAppend, func(ctx context.Context, request openRequest) (func(*rpc.Stream), error) {
		r := &receiver{salt: request.Replica.Salt, logger: logger.With("volume", request.Replica.Volume)}
		if err := r.openSinks(ctx, request, store, client); err != nil {
			r.closeSinks()
			return nil, err
		}
		return r.receiveRecords, nil
	})
}

// receiver is the store's end of a stream.
type receiver struct {
	salt   uint32
	logger *slog.Logger
	sinks  [2]rpc.AppendSink // the relay's may be nil

	mutex    sync.Mutex
	stream   *rpc.Stream // nil before and after receiveRecords
	progress progress
}

func (r *receiver) openSinks(ctx context.Context, request openRequest, store rpc.LocalStore, client *rpc.Client) error {
	ctx, cancel := context.WithTimeout(ctx, openTimeout)
	defer cancel()
	var group errgroup.Group
	group.Go(func() (err error) {
		r.sinks[receiverIndex], err = store.OpenAppend(ctx, request.Replica, r.newObserver(receiverIndex))
		return err
	})
	if request.Relay != nil {
		group.Go(func() (err error) {
			r.sinks[relayIndex], err = OpenStream(ctx, client, Replica{*request.Relay, r.newObserver(relayIndex)}, nil)
			return err
		})
	}
	return group.Wait()
}

func (r *receiver) closeSinks() {
	for _, sink := range r.sinks {
		if sink != nil {
			sink.Close()
		}
	}
}

func (r *receiver) newObserver(index int) rpc.AppendObserver {
	return func(durableCount cluster.Sequence, err error) {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		switch {
		case r.progress.fault != 0:
			return
		case err != nil:
			r.progress.fault = uint8(index + 1)
			if r.stream != nil {
				r.logger.Info("replica stopped taking appends", "is_relay", index == relayIndex, "error", err)
			}
		default:
			r.progress.counts[index] = durableCount
		}
		r.sendProgressLocked()
	}
}

func (r *receiver) sendProgressLocked() {
	if r.stream != nil {
		frame := r.progress.encode()
		_, _ = r.stream.Write(frame[:]) // a broken stream also fails the read in receiveRecords
	}
}

func (r *receiver) setStream(stream *rpc.Stream) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.stream = stream
	if r.progress.fault != 0 {
		r.sendProgressLocked()
	}
}

func (r *receiver) receiveRecords(stream *rpc.Stream) {
	r.setStream(stream)
	defer r.closeSinks()
	defer r.setStream(nil)
	defer stream.Close() // unblocks an observer that holds the mutex
	header := make([]byte, needle.HeaderSize)
	var batch []buffer.Ref
	for {
		var err error
		if batch, err = readBatch(stream, batch[:0], header, r.salt); err != nil {
			buffer.ReleaseAll(batch)
			r.logger.Debug("append stream ended", "error", err)
			return
		}
		// Each store verifies the records for itself.
		if relay := r.sinks[relayIndex]; relay != nil {
			relay.Append(buffer.RetainAll(batch)...)
		}
		r.sinks[receiverIndex].Append(batch...)
		clear(batch)
	}
}

// readBatch appends the records that it has read to batch, also if it fails. header is scratch space.
func readBatch(reader io.Reader, batch []buffer.Ref, header []byte, salt uint32) ([]buffer.Ref, error) {
	if _, err := io.ReadFull(reader, header[:1]); err != nil {
		return batch, err
	}
	byteCount := 0
	for range header[0] {
		if byteCount >= maxBatchBytes {
			return batch, fmt.Errorf("batch continues after %d bytes, the limit is %d", byteCount, maxBatchBytes)
		}
		record, err := readRecord(reader, header, salt)
		if err != nil {
			return batch, err
		}
		batch, byteCount = append(batch, record), byteCount+len(record.Bytes)
	}
	return batch, nil
}

func readRecord(reader io.Reader, header []byte, salt uint32) (buffer.Ref, error) {
	if _, err := io.ReadFull(reader, header); err != nil {
		return buffer.Ref{}, err
	}
	parsed, err := needle.ParseHeader(header, salt)
	if err != nil {
		return buffer.Ref{}, err
	}
	record := buffer.Get(parsed.Layout.GetRecordLength())
	if _, err := io.ReadFull(reader, record.Bytes[copy(record.Bytes, header):]); err != nil {
		record.Release()
		return buffer.Ref{}, fmt.Errorf("read needle %s: %w", parsed.Key, err)
	}
	return record, nil
}
