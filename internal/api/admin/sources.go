package admin

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"github.com/mipic/haystore/internal/protocol"
)

const (
	sourcePath = "/buckets/{bucket}/source"
	// sourceTimeout covers a probe of the source, and the change of the bucket's row.
	sourceTimeout = 45 * time.Second
)

// Sources is a gateway's service for migrations.
type Sources interface {
	SetSource(ctx context.Context, bucket string, settings protocol.SourceSettings) (protocol.SourceStatus, error)
	StartBackfill(ctx context.Context, bucket string) (protocol.SourceStatus, error)
	GetSourceStatus(ctx context.Context, bucket string) (protocol.SourceStatus, error)
	ClearSource(ctx context.Context, bucket string) (protocol.SourceStatus, error)
}

func bindSources(serve func(Sources, context.Context, string) (protocol.SourceStatus, error)) func(*server, *http.Request) (any, error) {
	return func(s *server, r *http.Request) (any, error) {
		if s.Sources == nil {
			return nil, fmt.Errorf("node %s has %w", s.NodeName, errNoGateway)
		}
		return serve(s.Sources, r.Context(), r.PathValue("bucket"))
	}
}

func (s *server) setSource(r *http.Request) (any, error) {
	settings, err := decodeBody[protocol.SourceSettings](r)
	if err != nil {
		return nil, err
	}
	return bindSources(func(sources Sources, ctx context.Context, bucket string) (protocol.SourceStatus, error) {
		return sources.SetSource(ctx, bucket, settings)
	})(s, r)
}

func (c *Client) sendSourceRequest(ctx context.Context, method, bucket, suffix string, body any) (protocol.SourceStatus, error) {
	return send[protocol.SourceStatus](ctx, c, c.groups, request{method, "/buckets/" + url.PathEscape(bucket) + "/source" + suffix, sourceTimeout, body})
}

// SetSource implements Sources.
func (c *Client) SetSource(ctx context.Context, bucket string, settings protocol.SourceSettings) (protocol.SourceStatus, error) {
	return c.sendSourceRequest(ctx, http.MethodPut, bucket, "", settings)
}

// StartBackfill implements Sources.
func (c *Client) StartBackfill(ctx context.Context, bucket string) (protocol.SourceStatus, error) {
	return c.sendSourceRequest(ctx, http.MethodPut, bucket, "/backfill", nil)
}

// GetSourceStatus implements Sources.
func (c *Client) GetSourceStatus(ctx context.Context, bucket string) (protocol.SourceStatus, error) {
	return c.sendSourceRequest(ctx, http.MethodGet, bucket, "", nil)
}

// ClearSource implements Sources.
func (c *Client) ClearSource(ctx context.Context, bucket string) (protocol.SourceStatus, error) {
	return c.sendSourceRequest(ctx, http.MethodDelete, bucket, "", nil)
}
