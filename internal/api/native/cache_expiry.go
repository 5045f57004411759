package native

import (
	"fmt"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/format/objectid"
)

// setCacheExpiry gives nginx the last second in which it may serve an expiring object. It would count s-maxage from
// the arrival of the response, however late that is. The field overrides "private", so private responses lack it.
func (g *Gateway) setCacheExpiry(request *fasthttp.RequestCtx, id objectid.ID) {
	if maxAge := g.Config.PurgedCacheMaxAge.Get(); id.ExpiresUnix != 0 && maxAge > 0 && !g.isObjectPrivate(id) {
		lastSecond := min(int64(id.ExpiresUnix), g.Clock.GetWallTime().Add(maxAge).Unix()) - 1
		httpserver.GetConn(request).AddField("X-Accel-Expires", fmt.Appendf(nil, "@%d", lastSecond))
	}
}
