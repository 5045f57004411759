package native

import (
	"bytes"
	"errors"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/format/registerkey"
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
	errKeyReused      = frontend.NewError(fasthttp.StatusUnprocessableEntity, "idempotency_key_reused", "Idempotency-Key was used for other content, another Content-Type or another ttl")
	errKeyUnavailable = frontend.NewError(fasthttp.StatusServiceUnavailable, "idempotency_key_unavailable", "the nodes of this Idempotency-Key cannot record it; this request stored nothing")
)

// deriveIdempotencyName lets the key select the site too, so that the gateways of both sites use one idempotency record.
func deriveIdempotencyName(key protocol.RegisterKey) objects.RegisterName {
	return objects.RegisterName{Site: registerkey.GetHomeSite(key), Key: key}
}

// parseIdempotencyKey returns the zero idempotency record for a request without a key.
func (g *Gateway) parseIdempotencyKey(header *fasthttp.RequestHeader, tenant cluster.TenantID) (objects.IdempotencyRecord, error) {
	fields := header.PeekAll(headerIdempotencyKey)
	if len(fields) == 0 {
		return objects.IdempotencyRecord{}, nil
	}
	key := bytes.Trim(fields[0], `"`)
	if len(fields) > 1 || len(key) == 0 || len(key) > maxIdempotencyKeyLength {
		return objects.IdempotencyRecord{}, frontend.NewBadRequest("invalid_idempotency_key", "Idempotency-Key must be one value of 1 to %d bytes", maxIdempotencyKeyLength)
	}
	return objects.IdempotencyRecord{Name: deriveIdempotencyName(registerkey.HashTenantKey(tenant, key)), Lifetime: idempotencyLifetime, IsKey: true}, nil
}

// storeOnce stores the content, unless the idempotency record of terms already has it.
func (g *Gateway) storeOnce(upload *objects.Upload, parsed parsedUpload) (objectid.ID, error) {
	idempotency := parsed.terms.idempotency
	if idempotency == (objects.IdempotencyRecord{}) {
		return upload.StoreObject(parsed.content)
	} else if parsed.terms.isSigned {
		return g.storeForSignedURL(upload, parsed)
	}
	if attempt := parsed.attempt; attempt.HasToken() {
		if id, hasTried, err := upload.TryFirstAttempt(idempotency, attempt, parsed.content); hasTried {
			return id, err
		} else if err := upload.DeclareRetry(attempt, idempotency, parsed.content.TTL); err != nil {
			return objectid.ID{}, err
		}
	}
	id, err := upload.FillIdempotencyRecord(g.Objects.PrepareProposal(idempotency), parsed.content)
	switch {
	case errors.Is(err, objects.ErrOtherContent):
		err = errKeyReused
	case errors.Is(err, objects.ErrNotProposed) && g.Link.GetOutage() == nil:
		err = errors.Join(errKeyUnavailable, err)
	case errors.Is(err, register.ErrNoQuorum) && errcode.GetCode(err) == errcode.Overloaded:
		err = errors.Join(frontend.ErrUnavailable, err) // "overloaded" tells the client that the key has no object of this request
	}
	return id, err
}

// storeForSignedURL refuses before the body if the idempotency record is unreachable, or has an object of another size.
func (g *Gateway) storeForSignedURL(upload *objects.Upload, parsed parsedUpload) (objectid.ID, error) {
	idempotency, size := parsed.terms.idempotency, parsed.body.DeclaredSize
	maxSize := size
	if size < 0 {
		maxSize = parsed.terms.maxSize
	}
	// The idempotency record must outlast this body, even if another upload fills it meanwhile.
	idempotency.Lifetime = max(idempotency.Lifetime, idempotencyLifetime+min(time.Duration(maxSize/slowBodyBytesPerSecond)*time.Second, signedurl.MaxLifetime))
	proposal := g.Objects.PrepareProposal(idempotency)
	first, err := proposal.ReadIdempotencyRecord()
	if err != nil {
		return objectid.ID{}, err
	}
	if first != nil && size >= 0 && size != first.Size {
		return objectid.ID{}, errUploadURLUsed
	}
	return upload.FillIdempotencyRecord(proposal, parsed.content)
}
