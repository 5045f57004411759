package native

import (
	"context"
	"errors"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/locations"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/routes"
)

// probeTimeout bounds the check for a tombstone. Locations are hints, so they are returned without its answer.
const probeTimeout = 250 * time.Millisecond

func (g *Gateway) serveLocations(request *fasthttp.RequestCtx, idText []byte) error {
	id, _, err := g.authorizeRead(request, idText)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	if err := g.Objects.CheckObject(ctx, id); errors.Is(err, errcode.ErrDeleted) {
		return err
	}
	location := g.Routes.LocateNeedle(id.Needle)
	if len(location.Holders) == 0 && location.Stripe == nil {
		if location, err = g.Routes.LookupNeedle(id.Needle); err != nil {
			return err
		}
	}
	respondJSON(request, fasthttp.StatusOK, describeLocation(location, id))
	return nil
}

func describeLocation(location routes.Location, id objectid.ID) locations.Response {
	response := locations.Response{URLs: []string{}}
	for _, holder := range location.Holders {
		if holder.Node.URL != "" && holder.Health != cluster.Down {
			response.URLs = append(response.URLs, holder.Node.URL)
		}
	}
	if stripe := location.Stripe; stripe != nil {
		fragment := stripe.FindFragment(id.Needle.Sequence)
		response.SequenceStart, response.SequenceEnd = stripe.Bounds[fragment], stripe.Bounds[fragment+1]
	}
	return response
}
