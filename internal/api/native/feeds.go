package native

import (
	"context"
	"unicode/utf8"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/cluster/errcode"
)

var errInvalidCursor = frontend.NewBadRequest("invalid_cursor", "cursor is neither \"now\" nor one that this cluster has issued")

func (g *Gateway) serveDeleteFeed(request *fasthttp.RequestCtx, _ []byte) error {
	return serveFeed(g, request, g.ReadDeleteFeed)
}

func (g *Gateway) serveUploadFeed(request *fasthttp.RequestCtx, _ []byte) error {
	return serveFeed(g, request, g.ReadUploadFeed)
}

func serveFeed[Page any](g *Gateway, request *fasthttp.RequestCtx, readPage func(ctx context.Context, grant auth.Grant, cursor string) (Page, error)) error {
	grant, err := g.authorizeToken(request, auth.ScopeRead)
	if err != nil {
		return err
	}
	cursor := request.QueryArgs().Peek("cursor")
	if !utf8.Valid(cursor) {
		return errInvalidCursor
	}
	page, err := readPage(context.Background(), grant, string(cursor))
	switch errcode.GetCode(err) {
	case errcode.OK:
		respondJSON(request, fasthttp.StatusOK, page)
		return nil
	case errcode.Invalid:
		return errInvalidCursor
	case errcode.Conflict:
		return frontend.NewError(fasthttp.StatusGone, "feed_gap", err.Error())
	case errcode.UpgradePending:
		return frontend.NewError(fasthttp.StatusServiceUnavailable, "unavailable", err.Error())
	default:
		return err
	}
}
