package remotesite

import (
	"context"
	"sync"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

// peerTimeout bounds a dial and the wait for a reply. It is long, because a handshake with a busy peer takes several
// times as long as a reply. It is finite, because TCP's retransmissions back off during a cut.
const peerTimeout = 4 * time.Second

// prober keeps a connection to one peer, also while the gateway is idle, so that no link state depends on a handshake.
type prober struct {
	monitor         *Monitor
	peer            cluster.Node
	stop            context.CancelFunc
	needsConnection wakeup.Signal

	mutex  sync.Mutex
	stream *rpc.PingStream // nil without a connection
	// sentAt holds the times of the unanswered probes on stream, oldest first.
	sentAt []time.Duration
}

// maintainConnection dials at once, and again whenever a poll finds no connection, until ctx ends.
func (p *prober) maintainConnection(ctx context.Context) {
	defer p.replaceStream(nil)
	for ; ctx.Err() == nil; p.needsConnection.WaitIndefinitely(ctx) {
		if p.isConnected() {
			continue
		}
		sentAt := p.monitor.getTimestamp()
		dialCtx, cancel := context.WithTimeout(ctx, peerTimeout)
		stream, err := rpc.OpenPingStream(dialCtx, p.monitor.directory.Client, p.peer.Endpoint)
		cancel()
		if err != nil {
			p.monitor.ReportPeerFailure(p.peer.Name)
			continue
		}
		p.monitor.recordReply(sentAt)
		p.replaceStream(stream)
	}
}

func (p *prober) isConnected() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.stream != nil
}

func (p *prober) replaceStream(stream *rpc.PingStream) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.replaceStreamLocked(stream)
}

func (p *prober) replaceStreamLocked(stream *rpc.PingStream) {
	if p.stream != nil {
		p.stream.Close()
	}
	p.stream, p.sentAt = stream, nil
}

// collectReplies records the replies that have arrived. Like pollPeer, it does nothing if an earlier poll is still running.
func (p *prober) collectReplies() {
	if !p.mutex.TryLock() {
		return
	}
	defer p.mutex.Unlock()
	if p.collectRepliesLocked() != nil {
		p.replaceStreamLocked(nil)
	}
}

// pollPeer records the replies that have arrived, and sends a probe or else asks for a new connection.
func (p *prober) pollPeer(now time.Duration) {
	if !p.mutex.TryLock() {
		return
	}
	defer p.mutex.Unlock()
	switch {
	case p.stream == nil:
	case p.collectRepliesLocked() != nil: // the next dial shows whether the peer has failed
	case len(p.sentAt) > 0 && now-p.sentAt[0] > peerTimeout:
		p.monitor.ReportPeerFailure(p.peer.Name)
	case p.stream.SendPing() == nil:
		p.sentAt = append(p.sentAt, now)
		return
	}
	p.replaceStreamLocked(nil)
	p.needsConnection.Notify()
}

func (p *prober) collectRepliesLocked() error {
	for len(p.sentAt) > 0 {
		if hasReply, err := p.stream.PollReply(); !hasReply {
			return err
		}
		p.monitor.recordReply(p.sentAt[0])
		p.sentAt = p.sentAt[1:]
	}
	return nil
}
