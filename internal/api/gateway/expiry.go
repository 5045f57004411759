package gateway

import (
	"context"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
	"github.com/mipic/haystore/internal/transport/rpc"
)

var (
	errClockUnconfirmed    = &apiError{fasthttp.StatusServiceUnavailable, "clock_unconfirmed", objects.ErrClockUnconfirmed.Error()}
	errExpiredDuringUpload = &apiError{fasthttp.StatusBadRequest, "invalid_ttl", objects.ErrExpiredDuringUpload.Error()}
)

// parseTTL returns zero if the query lacks the parameter.
func parseTTL(query *fasthttp.Args, name string) (time.Duration, error) {
	if !query.Has(name) {
		return 0, nil
	}
	const limit = int(objects.MaxTTL / time.Second)
	seconds, err := query.GetUint(name)
	if err != nil || seconds < 1 || seconds > limit || len(query.PeekMulti(name)) > 1 {
		return 0, newBadRequest("invalid_ttl", "%s must be one number of seconds from 1 to %d", name, limit)
	}
	return time.Duration(seconds) * time.Second, nil
}

// peerTimeInterval leaves the gateway's own directory time to answer first.
const peerTimeInterval = 3 * protocol.HeartbeatInterval

// fetchPeerTime asks the other site for the time until the gateway has one, so that reads need only either directory.
func (g *Gateway) fetchPeerTime(ctx context.Context) {
	for wakeup.Sleep(ctx, peerTimeInterval); ctx.Err() == nil && !g.objects.ExpiryClock.HasSiteTime(); wakeup.Sleep(ctx, peerTimeInterval) {
		sentAt := time.Now()
		callCtx, cancel := context.WithTimeout(ctx, peerTimeInterval)
		unixMilli, err := rpc.CallDirectory(callCtx, g.options.PeerDirectory, protocol.GetSiteTime, protocol.Empty{})
		if cancel(); err == nil && time.Since(sentAt) < peerTimeInterval { // a paused process may receive a response after the timeout
			g.objects.ExpiryClock.RecordSiteTime(unixMilli, 0)
		}
	}
}
