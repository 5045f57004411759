package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"time"

	"github.com/mipic/haystore/internal/api/locations"
	"github.com/mipic/haystore/internal/latency/backlog"
)

// expectContinueSize is the upload size from which the gateway is asked for permission first. That costs a round
// trip, and keeps a refusal from being lost in the reset of a half-written connection.
const expectContinueSize = 1 << 20

var (
	errStalled  = errors.New("no progress within StallTimeout")
	errSiteDown = errors.New("the gateway's site has stopped answering")
)

// request is one attempt's HTTP request.
type request struct {
	method, path string
	byteRange    string
	contentType  string
	body         io.Reader
	size         int64 // of body; -1 if unknown
	isAnonymous  bool
	mayReroute   bool
	header       http.Header
	// cancel, if set, ends the context of the request, which then needs no other.
	cancel context.CancelCauseFunc
}

// sendRequest returns a 2xx response or an error. The stall timer runs only while the client waits for the gateway,
// so a slow source or consumer of bytes does not end the request.
func (c *Client) sendRequest(ctx context.Context, gateway gateway, r request) (*http.Response, error) {
	cancel := r.cancel
	if cancel == nil {
		ctx, cancel = context.WithCancelCause(ctx)
	}
	timer, abort := stallTimer{timeout: c.options.StallTimeout}, func() { cancel(errStalled) }
	if r.size == 0 {
		timer.Timer = time.AfterFunc(timer.timeout, abort)
	} else {
		mayWait := func(idleTime time.Duration) bool { return c.mayBeReplicating(gateway, r.size, idleTime) }
		ctx, timer = startUploadTimer(ctx, timer.timeout, mayWait, abort)
	}
	defer timer.Stop()
	httpRequest, err := http.NewRequestWithContext(ctx, r.method, gateway.url+r.path, nil)
	if err != nil {
		cancel(nil)
		return nil, err
	}
	maps.Copy(httpRequest.Header, r.header)
	httpRequest.Header.Set("Accept-Encoding", "identity") // otherwise a caller's transport may decode a stored Content-Encoding
	if r.byteRange != "" {
		httpRequest.Header.Set("Range", r.byteRange)
	}
	if r.contentType != "" {
		httpRequest.Header.Set("Content-Type", r.contentType)
	}
	if r.mayReroute {
		httpRequest.Header.Set(locations.HeaderRouting, locations.RoutingDirect)
	}
	if hasBatchPriority(ctx) {
		httpRequest.Header.Set("Priority", "u=7")
	}
	if c.options.Token != "" && !r.isAnonymous && (!gateway.isHint || c.direct[gateway.site].needsToken.Load()) {
		httpRequest.Header.Set("Authorization", "Bearer "+c.options.Token)
	}
	if r.size != 0 {
		httpRequest.Body, httpRequest.ContentLength = io.NopCloser(requestBody{r.body, timer}), r.size
		if r.size < 0 || r.size >= expectContinueSize {
			httpRequest.Header.Set("Expect", "100-continue")
		}
	}
	sentAt := time.Now()
	response, err := c.http.Do(httpRequest)
	if gateway.isHint && !errors.Is(err, context.Canceled) {
		c.direct[gateway.site].recordHintOutcome(err == nil)
	}
	if err != nil {
		if urlError, ok := errors.AsType[*url.Error](err); ok {
			err = urlError.Err // the URL holds the ID, which is a secret and should stay out of logs
		}
		if ctx.Err() != nil { // not every transport returns the cause
			err = context.Cause(ctx)
		}
		cancel(nil)
		return nil, fmt.Errorf("%s %s: %w", r.method, gateway.url, err)
	}
	delay := backlog.ParseQueueDelay(response.Header.Get(backlog.HeaderServerTiming))
	if c.getGatewayLimit(gateway.url).recordDelay(delay); gateway.queue != nil {
		gateway.queue.recordResponse(delay, sentAt)
	}
	body := &responseBody{source: response.Body, timer: timer, cancel: cancel}
	if response.Body = body; r.method == http.MethodGet && gateway.site == nearestSite && !r.isAnonymous {
		body.stopWatchingSite = c.sites[nearestSite].callWhenDown(func() { cancel(errSiteDown) })
	}
	if response.StatusCode/100 != 2 {
		if reroute := parseReroute(response); r.mayReroute && reroute != nil {
			discardBody(response)
			return nil, reroute
		}
		defer response.Body.Close()
		return nil, readFailure(gateway, r.method, response)
	}
	return response, nil
}

type stallTimer struct {
	*time.Timer
	timeout time.Duration
}

func (t stallTimer) restart() { t.Reset(t.timeout) }

// requestBody runs the timer between reads, while the transport writes.
type requestBody struct {
	source io.Reader
	timer  stallTimer
}

func (b requestBody) Read(buffer []byte) (int, error) {
	b.timer.Stop()
	defer b.timer.restart()
	return b.source.Read(buffer)
}

// responseBody runs the timer during reads.
type responseBody struct {
	source io.ReadCloser
	timer  stallTimer
	cancel context.CancelCauseFunc
	// stopWatchingSite is nil unless the download could continue in the other site.
	stopWatchingSite func() bool
}

func (b *responseBody) Read(buffer []byte) (int, error) {
	b.timer.restart()
	defer b.timer.Stop()
	return b.source.Read(buffer)
}

func (b *responseBody) Close() error {
	defer b.cancel(nil)
	if b.stopWatchingSite != nil {
		b.stopWatchingSite()
	}
	return b.source.Close()
}
