package native

import (
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/gateway/objects"
)

// parseTTL returns zero if the query lacks the parameter.
func parseTTL(query *fasthttp.Args, name string) (time.Duration, error) {
	if !query.Has(name) {
		return 0, nil
	}
	const limit = int(objects.MaxTTL / time.Second)
	seconds, err := query.GetUint(name)
	if err != nil || seconds < 1 || seconds > limit || len(query.PeekMulti(name)) > 1 {
		return 0, frontend.NewBadRequest("invalid_ttl", "%s must be one number of seconds from 1 to %d", name, limit)
	}
	return time.Duration(seconds) * time.Second, nil
}
