package replication

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
	"github.com/mipic/haystore/internal/latency/memory"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/buffer"
	"github.com/mipic/haystore/internal/transport/rpc"
	"github.com/mipic/haystore/internal/transport/sitelink"
)

// recordTimeout is how long a sender that stops in the middle of a record can hold its memory.
const recordTimeout = 10 * time.Second

// Options are a node's means to reach the replicas of its site.
type Options struct {
	Node cluster.Node
	// Store is nil if the process has no store.
	Store  protocol.LocalStore
	Client *rpc.Client
	Logger *slog.Logger
	Memory *memory.Budget
	// IsCutOff reports whether the node reaches no node of the other site. Only RegisterHandlers needs it.
	IsCutOff func() bool
	// IsIsolated is sitelink.Receiver.IsIsolated.
	IsIsolated func() bool
}

// server holds the replicas that other processes append to, and relays for the other site.
type server struct {
	Options
	// Records wait at a relay for a store's memory, so the two must not share it.
	relayMemory     memory.SizeClasses
	diskMemoryLimit int64
	unreachable     unreachableStores

	mutex      sync.Mutex
	replicas   map[cluster.ShardID]*replica
	diskMemory map[cluster.DiskID]memory.SizeClasses
}

// RegisterHandlers makes the node accept appends and act as a relay. The records that it has received but not yet seen
// confirmed take at most half of memoryBytes in the relay, and a quarter for each disk.
func RegisterHandlers(rpcServer *rpc.Server, options Options, memoryBytes int) {
	s := &server{
		Options: options, diskMemoryLimit: int64(memoryBytes / 4), diskMemory: map[cluster.DiskID]memory.SizeClasses{},
		relayMemory: options.Memory.AddSizeClasses(memory.Options{Name: "relay_memory", Limit: int64(memoryBytes / 2), Reserve: memory.MaxRecordBytes}),
		replicas:    map[cluster.ShardID]*replica{},
	}
	receiver := sitelink.NewReceiver(s.acceptRelay, options.Logger)
	receiver.IsIsolated = func() bool { return s.unreachable.isIsolated() || options.IsIsolated != nil && options.IsIsolated() }
	receiver.RegisterHandlers(rpcServer)
	if options.Store != nil {
		rpc.HandleStream(rpcServer, openAppend, s.acceptStream)
	}
}

// inboundStream is the store's end of a stream.
type inboundStream struct {
	ctx    context.Context
	cancel context.CancelFunc
	memory reservation

	mutex    sync.Mutex
	stream   *rpc.Stream // nil until the replica is open
	progress progress
	// receipts is nil unless the sender has asked for them.
	receipts *receiptPolicy
}

func (s *server) acceptStream(ctx context.Context, request openRequest) (func(*rpc.Stream), error) {
	in := &inboundStream{}
	if request.SendsReceipts {
		in.receipts = &receiptPolicy{}
	}
	attached, err := s.newReplicaOpener(request)(ctx, in.reportProgress)
	if err != nil {
		return nil, err
	}
	in.memory.pools = s.getDiskMemory(request.Replica.WriteReplica.Disk)
	return func(stream *rpc.Stream) {
		defer in.memory.releaseAll()
		in.startReports(ctx, stream)
		defer in.cancel()
		err := in.receiveRecords(stream, request.Replica.Salt, attached)
		s.Logger.Debug("append stream ended", "volume", request.Replica.Volume, "error", err)
		_ = stream.Close() // unblocks reportProgress
		if isFinished := errors.Is(err, errFinished); request.SendsReceipts && !isFinished {
			attached.(*attachment).finishWhenDurable()
		} else {
			attached.close(isFinished || !request.IsRelayed)
		}
	}, nil
}

func (in *inboundStream) startReports(ctx context.Context, stream *rpc.Stream) {
	in.mutex.Lock()
	in.stream = stream
	in.ctx, in.cancel = context.WithCancel(ctx)
	in.mutex.Unlock()
	in.reportProgress(0, nil)
}

func (in *inboundStream) reportProgress(durableCount cluster.Sequence, err error) {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	in.progress = in.progress.merge(newProgress(durableCount, err))
	if in.memory.releaseBefore(in.progress.durableCount); in.receipts != nil {
		in.receipts.recordSync(in.progress.durableCount, time.Now())
	}
	if in.stream != nil && (in.stream.WriteBuffers(in.progress.appendFrame(nil)) != nil || in.progress.state == stateFailed) {
		in.cancel()
	}
}

// receiveRecords returns the reason for which the stream has ended. While it waits for memory, TCP holds the sender back.
func (in *inboundStream) receiveRecords(stream io.ReadCloser, salt uint32, replica destination) error {
	for prefix := make([]byte, needle.HeaderSize); ; {
		header, err := readRecordHeader(stream, prefix, salt)
		if err != nil {
			return err
		}
		length := header.Layout.GetRecordLength()
		if err := in.memory.waitForMemory(in.ctx, length); err != nil {
			return err
		}
		record := buffer.Get(length)
		timeout := time.AfterFunc(recordTimeout, func() { _ = stream.Close() })
		_, err = io.ReadFull(stream, record.Bytes[copy(record.Bytes, prefix):])
		if timeout.Stop(); err != nil {
			record.Release()
			return fmt.Errorf("read needle %s: %w", header.Key, err)
		}
		in.memory.assignRecord(header.Key.Sequence, length)
		if replica.writeRecords(record) && in.receipts != nil {
			in.reportArrival()
		}
	}
}

func (in *inboundStream) reportArrival() {
	in.mutex.Lock()
	defer in.mutex.Unlock()
	if in.receipts.recordArrival(time.Now()) && in.stream.WriteBuffers(progress{state: frameReceipt, durableCount: in.receipts.receivedCount}.appendFrame(nil)) != nil {
		in.cancel()
	}
}

// readRecordHeader leaves the header's bytes in prefix.
func readRecordHeader(stream io.Reader, prefix []byte, salt uint32) (needle.Header, error) {
	if _, err := io.ReadFull(stream, prefix[:1]); err != nil {
		return needle.Header{}, err
	}
	if prefix[0] == frameFinish {
		return needle.Header{}, errFinished
	} else if prefix[0] != frameRecord {
		return needle.Header{}, fmt.Errorf("unknown frame kind %d", prefix[0])
	}
	if _, err := io.ReadFull(stream, prefix); err != nil {
		return needle.Header{}, err
	}
	return needle.ParseHeader(prefix, salt)
}
