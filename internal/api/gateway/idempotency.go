package gateway

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/gateway/register"
	"github.com/mipic/haystore/internal/protocol"
)

const (
	headerIdempotencyKey    = "Idempotency-Key"
	maxIdempotencyKeyLength = 255
	// idempotencyLifetime exceeds the promised hour by the time for a slow repeat's body.
	idempotencyLifetime = register.KeyLifetime
	// slowBodyBytesPerSecond is the default of Config.MinTransferRate.
	slowBodyBytesPerSecond = 4 << 10
)

var (
	errKeyReused      = &apiError{fasthttp.StatusUnprocessableEntity, "idempotency_key_reused", "Idempotency-Key was used for other content, another Content-Type or another ttl"}
	errKeyUnavailable = &apiError{fasthttp.StatusServiceUnavailable, "idempotency_key_unavailable", "the nodes of this Idempotency-Key cannot record it; this request stored nothing"}
)

// deriveSlotName lets the key select the site too, so that the gateways of both sites use one slot.
func deriveSlotName(key protocol.RegisterKey) objects.RegisterName {
	return objects.RegisterName{Site: cluster.Site(key[len(key)-1] & 1), Key: key}
}

// parseIdempotencyKey returns the zero slot for a request without a key.
func (g *Gateway) parseIdempotencyKey(header *fasthttp.RequestHeader) (objects.Slot, error) {
	fields := header.PeekAll(headerIdempotencyKey)
	if len(fields) == 0 {
		return objects.Slot{}, nil
	}
	key := bytes.Trim(fields[0], `"`)
	if len(fields) > 1 || len(key) == 0 || len(key) > maxIdempotencyKeyLength {
		return objects.Slot{}, newBadRequest("invalid_idempotency_key", "Idempotency-Key must be one value of 1 to %d bytes", maxIdempotencyKeyLength)
	}
	return objects.Slot{Name: deriveSlotName(objects.DeriveRegisterKey("idempotency key", key)), Lifetime: idempotencyLifetime, IsKey: true}, nil
}

// storeOnce stores the content, unless the slot of terms already has it.
func (g *Gateway) storeOnce(upload *objects.Upload, parsed parsedUpload) (objectid.ID, error) {
	slot := parsed.terms.slot
	if slot == (objects.Slot{}) {
		return upload.StoreObject(parsed.content)
	} else if parsed.terms.isSigned {
		return g.storeForSignedURL(upload, parsed)
	}
	id, err := upload.FillSlot(g.objects.PrepareProposal(slot), parsed.content)
	switch {
	case errors.Is(err, objects.ErrOtherContent):
		err = errKeyReused
	case errors.Is(err, objects.ErrNotProposed) && g.link.GetOutage() == nil:
		err = errors.Join(errKeyUnavailable, err)
	case errors.Is(err, register.ErrNoQuorum) && errcode.GetCode(err) == errcode.Overloaded:
		err = errors.Join(errUnavailable, err) // "overloaded" tells the client that the key has no object of this request
	}
	return id, err
}

// storeForSignedURL refuses before the body if the slot is unreachable, or has an object of another size.
func (g *Gateway) storeForSignedURL(upload *objects.Upload, parsed parsedUpload) (objectid.ID, error) {
	slot, size := parsed.terms.slot, parsed.body.declaredSize
	maxSize := size
	if size < 0 {
		maxSize = parsed.terms.maxSize
	}
	// The slot must outlast this body, even if another upload fills it meanwhile.
	slot.Lifetime = max(slot.Lifetime, idempotencyLifetime+min(time.Duration(maxSize/slowBodyBytesPerSecond)*time.Second, signedurl.MaxLifetime))
	proposal := g.objects.PrepareProposal(slot)
	first, err := proposal.ReadSlot()
	if err != nil {
		return objectid.ID{}, err
	}
	if first != nil && size >= 0 && size != first.Size {
		return objectid.ID{}, errUploadURLUsed
	}
	return upload.FillSlot(proposal, parsed.content)
}

// listOrphanVolumes serves protocol.ListOrphanVolumes. The settler hands its needles to the batcher, so it is read first.
func (g *Gateway) listOrphanVolumes(ctx context.Context, request protocol.Empty) (protocol.VolumeIDList, error) {
	unsettled := g.objects.Settler.ListVolumes()
	list, err := g.deletion.ListOrphanVolumes(ctx, request)
	list.Volumes = slices.Compact(slices.Sorted(slices.Values(append(list.Volumes, unsettled...))))
	return list, err
}
