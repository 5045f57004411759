package gateway

import (
	"context"
	"time"

	"github.com/RoaringBitmap/roaring/v2"
	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/cluster/metadata"
	"github.com/mipic/haystore/internal/protocol"
	"github.com/mipic/haystore/internal/transport/rpc"
)

const (
	headerConsistency = "Haystore-Consistency"
	// tombstoneLookupTimeout outlasts an election.
	tombstoneLookupTimeout = 5 * time.Second
)

// checkTombstone serves "Haystore-Consistency: strong" by asking the directory, since stores and caches learn of a
// delete after its acknowledgement. The token keeps anonymous readers from loading the directory.
func (g *Gateway) checkTombstone(request *fasthttp.RequestCtx, idText []byte) error {
	if string(request.Request.Header.Peek(headerConsistency)) != "strong" {
		return nil
	}
	if err := g.checkToken(request, auth.ScopeUpload); err != nil {
		return err
	}
	id, _, err := g.verifyID(idText)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(context.Background(), tombstoneLookupTimeout)
	defer cancel()
	needles := protocol.VolumeNeedles{Volume: id.Needle.Volume, Needles: metadata.NewNeedleSet(roaring.BitmapOf(uint32(id.Needle.Sequence)))}
	response, err := rpc.CallDirectory(ctx, g.options.Directory, protocol.LocateDeleted, needles)
	if err != nil {
		return errUnavailable
	} else if !response.Deleted.ToBitmap().IsEmpty() {
		return errNotFound
	}
	return nil
}
