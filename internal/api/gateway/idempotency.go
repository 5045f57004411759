package gateway

import (
	"bytes"
	"errors"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/objects"
)

const (
	headerIdempotencyKey = "Idempotency-Key"
	// headerIdempotency is set on a 201 whose repeat may store another object.
	headerIdempotency       = "Haystore-Idempotency"
	maxIdempotencyKeyLength = 255
	// idempotencyLifetime exceeds the promised hour by the time for a slow repeat's body.
	idempotencyLifetime = 75 * time.Minute
)

var errKeyReused = &apiError{fasthttp.StatusUnprocessableEntity, "idempotency_key_reused", "Idempotency-Key was used for other content, another Content-Type or another ttl"}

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
	name := objects.RegisterName{Site: g.options.Node.Endpoint.Site, Key: objects.DeriveRegisterKey("idempotency key", key)}
	return objects.Slot{Name: name, Lifetime: idempotencyLifetime}, nil
}

// storeOnce stores the content, unless the slot of terms already has it.
func (g *Gateway) storeOnce(request *fasthttp.RequestCtx, upload *objects.Upload, parsed parsedUpload) (objectid.ID, error) {
	slot := parsed.terms.slot
	if parsed.terms.isSigned {
		// Unlike a key, a signed URL is a limit on its holder, so it must not work while its slot is unreachable.
		first, err := g.objects.ReadSlot(&parsed.body.conn.Trace, slot)
		if err != nil {
			return objectid.ID{}, err
		}
		if size := parsed.body.declaredSize; first != nil && size >= 0 && size != first.Size {
			return objectid.ID{}, errUploadURLUsed
		}
	}
	id, err := upload.StoreObject(parsed.content)
	if err != nil || slot == (objects.Slot{}) {
		return id, err
	}
	id, isRecorded, err := upload.FillSlot(slot, id)
	if err == nil && !isRecorded {
		request.Response.Header.Set(headerIdempotency, "unrecorded")
	} else if errors.Is(err, objects.ErrOtherContent) && !parsed.terms.isSigned {
		err = errKeyReused
	}
	return id, err
}
