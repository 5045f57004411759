package names

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/latency/requesttrace"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

// minLongRoundTrip is the link's round trip from which saving one is worth further calls within the sites.
const minLongRoundTrip = 5 * time.Millisecond

// ErrOfferDeclined means that no attempt of an offered write has taken effect, or ever will.
var ErrOfferDeclined = errors.New("the name table has not bound the object before its append was confirmed")

type offerKey struct{}

type offer struct {
	id     string
	remote protocol.RemoteAppend
}

// WithOffer returns a context for the writes that bind id while its append to the other site is under way. They take
// effect only if that site has it, and may fail with ErrOfferDeclined. It needs Table.TakesOffers.
func WithOffer(ctx context.Context, id objectid.ID, remote protocol.RemoteAppend) context.Context {
	return context.WithValue(ctx, offerKey{}, &offer{id.String(), remote})
}

// findOfferedAppend returns the protocol.TableWrite.Append for rows.
func findOfferedAppend(ctx context.Context, rows []protocol.TableRow) *protocol.RemoteAppend {
	offered, _ := ctx.Value(offerKey{}).(*offer)
	if offered == nil || !slices.ContainsFunc(rows, func(row protocol.TableRow) bool { return slices.Contains(row.ObjectIDs, offered.id) }) {
		return nil
	}
	return &offered.remote
}

// TakesOffers implements Table.
func (c *Client) TakesOffers() bool {
	return c.getLinkRoundTrip != nil && c.getLinkRoundTrip() >= minLongRoundTrip && c.getClusterVersion() >= cluster.Version6
}

// getExecutedWrite returns request as the group that keeps its receipt gets it.
func getExecutedWrite(request protocol.TableWrite) protocol.TableWrite {
	if request.Append != nil && request.Append.Site != request.Hash.GetHomeSite() {
		request.Hash = request.Hash.GetDelegatedHash()
	}
	return request
}

// newOfferRefusal returns a write under the ID of request, which commits a refusal unless that has a receipt.
func newOfferRefusal(request protocol.TableWrite) protocol.TableWrite {
	request = getExecutedWrite(request)
	request.Append = &protocol.RemoteAppend{Site: request.Append.Site}
	return request
}

// awaitEitherSite returns the result of call, which goes to the other site, or the response that its push brings to this one.
// call then runs on, so that the client learns the leader, and the leader passes the write's mark to its nodes.
func (c *Client) awaitEitherSite(ctx context.Context, request protocol.TableWrite, call func(context.Context) writeResult) writeResult {
	defer requesttrace.RecordStage(ctx, time.Now(), func() string {
		return fmt.Sprintf("name table %s in site %s, awaited in both", protocol.WriteTable.Name, request.Hash.GetHomeSite())
	})
	ctx = requesttrace.WithoutTrace(ctx)
	callCtx, cancelCall := context.WithCancelCause(context.WithoutCancel(ctx))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	detach := context.AfterFunc(ctx, func() { cancelCall(context.Cause(ctx)) })
	results := make(chan writeResult, 2)
	go func() {
		results <- call(callCtx)
		cancelCall(nil)
	}()
	go func() {
		awaited := protocol.AwaitedWrite{Key: request.Key, Nonce: request.ID.Nonce}
		response, _, err := callGroup(ctx, callPlan{key: request.Key, groups: c.groups[c.site]}, protocol.AwaitTableWrite, awaited)
		if err != nil {
			return
		} else if !c.writes.TryAcquire(1) {
			results <- writeResult{response: response}
			return
		}
		defer c.writes.Release(1)
		detach()
		results <- writeResult{response: response}
		wakeup.Sleep(callCtx, callTimeout)
		cancelCall(nil)
	}()
	return <-results
}
