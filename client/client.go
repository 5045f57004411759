package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/config/validation"
	"github.com/mipic/haystore/internal/format/storedheaders"
	"github.com/mipic/haystore/internal/latency/hedge"
)

const (
	objectsPath  = "/v1/objects"
	maxReplySize = MaxDeleteBatch << 10
)

// Options configures a Client. Only URLs is required.
type Options struct {
	// URLs are gateways of the nearest site, or a load balancer in front of them.
	URLs []string
	// FallbackURLs are gateways of the other site.
	FallbackURLs []string
	// RouteReadsFromSite names the site of URLs, "a" or "b", and sends each read first to the site that its ID names. That
	// takes about a quarter of the image reads off hard disks, but half of all reads go to FallbackURLs. So set it only
	// if both sites are about equally far away. See docs/operate/flash.md and journal/decisions/store/routing-by-id.md.
	RouteReadsFromSite string
	// Token authorizes uploads and deletes.
	Token string
	// MaxAttempts bounds the attempts of one call, and the resumptions of a download that makes no progress.
	// The default is 8.
	MaxAttempts int
	// StallTimeout ends an attempt during which the server neither takes nor sends a byte. The default is 10 s.
	// To bound a whole call, use its context.
	StallTimeout time.Duration
	// DisableDirectReads sends reads to URLs and FallbackURLs only. Set it if the application cannot reach the individual nodes.
	DisableDirectReads bool
	// DisableHedging never has two reads in flight for one call, and never repeats a write only because it is slow.
	DisableHedging bool
	// MaxRequestsInFlight bounds the reads that wait for a response, and separately the deletes, and the uploads of
	// up to 1 MiB. Further ones are queued. The default is 4,096 for reads, and 1,024 for each kind of write.
	MaxRequestsInFlight int
	// TLSConfig configures HTTPS, for example to trust a private certificate authority. It excludes Transport.
	TLSConfig *tls.Config
	// Transport replaces the default, whose reads need less CPU time than an http.Transport's.
	Transport http.RoundTripper
}

// Info describes an object.
type Info struct {
	ID          ID
	Size        int64
	ContentType string
	ETag        string

	storedHeaders storedheaders.Fields
}

// Client calls one cluster. It is safe for concurrent use, and learns from its calls, so share one.
type Client struct {
	options  Options
	http     *http.Client
	gateways *gatewaySet
	direct   [siteCount]*directReads
	reads    *callQueue
	hedges   hedge.Policy
	sites    [siteCount]siteHealth
	link     linkHealth
	// site and otherSiteClient are set with Options.RouteReadsFromSite.
	site            cluster.Site
	otherSiteClient *Client

	gatewayLimits              sync.Map // URL to *gatewayLimit
	uploadHedges, deleteHedges *writeHedges
	tokens                     tokenPools
	// retries is the budget of retries in an overload, and answerCount counts the requests that got a final answer.
	retries     hedge.Policy
	answerCount atomic.Uint64
}

// New returns a client. It does not contact the cluster.
func New(options Options) (*Client, error) {
	if len(options.URLs) == 0 {
		return nil, errors.New("client option URLs is empty")
	}
	if options.MaxAttempts < 0 || options.StallTimeout < 0 || options.MaxRequestsInFlight < 0 {
		return nil, fmt.Errorf("client options MaxAttempts (%d), StallTimeout (%v) and MaxRequestsInFlight (%d) must not be negative",
			options.MaxAttempts, options.StallTimeout, options.MaxRequestsInFlight)
	}
	if options.TLSConfig != nil && options.Transport != nil {
		return nil, errors.New("client options TLSConfig and Transport are both set, expected at most one")
	}
	options.MaxAttempts = cmp.Or(options.MaxAttempts, 8)
	options.StallTimeout = cmp.Or(options.StallTimeout, 10*time.Second)
	if options.Transport == nil {
		options.Transport = newDefaultTransport(options)
	}
	c := &Client{options: options, http: &http.Client{Transport: options.Transport, CheckRedirect: checkRedirect}}
	c.gateways = &gatewaySet{isConfigured: map[string]bool{}, health: newGatewayHealth(c.sendProbe), getCost: c.getGatewayCost}
	maxWriteCount := cmp.Or(options.MaxRequestsInFlight, defaultMaxWriteCount)
	c.uploadHedges, c.deleteHedges = newWriteHedges(maxWriteCount), newWriteHedges(maxWriteCount)
	c.hedges = hedge.Policy{Quantile: hedge.ReadQuantile, MinDelay: minHedgeDelay / 2, Percent: hedgePercent, Burst: hedgeBurst}
	c.retries = hedge.Policy{Percent: retryPercent, Burst: retryBurst}
	for site, urls := range [siteCount][]string{options.URLs, options.FallbackURLs} {
		for _, text := range urls {
			parsed, err := validation.ParseServerURL(text)
			if err != nil {
				return nil, err
			}
			c.gateways.urls[site] = append(c.gateways.urls[site], parsed.String())
			c.gateways.isConfigured[parsed.String()] = true
		}
		c.direct[site] = newDirectReads()
	}
	c.gateways.sortURLs()
	c.reads = newCallQueue(cmp.Or(options.MaxRequestsInFlight, defaultMaxReadCount))
	if err := c.addReadRouting(); err != nil {
		return nil, err
	}
	return c, nil
}

// Close closes the idle connections.
func (c *Client) Close() { c.http.CloseIdleConnections() }

// Delete removes an object from both sites. Repeating it succeeds. After an error other than ErrNotFound the object
// may or may not be deleted.
func (c *Client) Delete(ctx context.Context, id ID) error {
	if _, err := id.decode(); err != nil {
		return err
	}
	call := &call{client: c, isWrite: true, writeHedges: c.deleteHedges}
	return call.retry(ctx, func(ctx context.Context, gateway gateway) error {
		response, err := c.sendRequest(ctx, gateway, request{method: http.MethodDelete, path: id.getPath()})
		if err == nil {
			response.Body.Close()
			if response.StatusCode != http.StatusNoContent {
				err = fmt.Errorf("%s answered a delete with status %d, expected 204; is it a haystore gateway?", gateway.url, response.StatusCode)
			}
		}
		return call.recordOutcome(gateway, err)
	})
}

func (c *Client) fetchJSON(ctx context.Context, gateway gateway, request request, reply any) error {
	response, err := c.sendRequest(ctx, gateway, request)
	if err != nil {
		return err
	}
	return decodeReply(gateway, response, reply)
}

func decodeReply(gateway gateway, response *http.Response, reply any) error {
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxReplySize))
	if err == nil {
		err = json.Unmarshal(body, reply)
	}
	if err != nil {
		return fmt.Errorf("read reply of %s: %w", gateway.url, err)
	}
	return nil
}

// discardBody reads a short body to its end, which keeps the connection.
func discardBody(response *http.Response) {
	_, _ = io.CopyN(io.Discard, response.Body, maxReplySize)
	response.Body.Close()
}
