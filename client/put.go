package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"unicode"

	"github.com/mipic/haystore/internal/sys/contextio"
)

// maxBufferedSize is how much of a stream Put keeps in memory in order to retry.
const maxBufferedSize = 8 << 20

// Put uploads the rest of body, and returns once it is durable in both sites and its ID has the checksum of the bytes
// that were read. An empty contentType means application/octet-stream.
//
// A body that implements io.ReaderAt and io.Seeker, such as a file, is read once for its checksum, is then streamed, and
// can always be retried. Any other body can be retried until more than 8 MiB of it have been read. A retry after a lost
// acknowledgement has the same idempotency key. It gets the first ID, unless the gateway of the first attempt has crashed or is
// unreachable. That attempt's object may then stay, and keeps the erasure of the returned ID pending.
//
// A failed call leaves the offset of a file unchanged, but may have consumed any other body.
// Put returns when ctx ends, even if a Read of body is blocked. Close body to release that Read.
func (c *Client) Put(ctx context.Context, body io.Reader, contentType string, options ...PutOption) (Info, error) {
	settings, err := applyPutOptions(objectsPath, options)
	if err != nil {
		return Info{}, err
	}
	if strings.ContainsFunc(contentType, unicode.IsControl) {
		return Info{}, fmt.Errorf("content type %q contains a control character", contentType)
	}
	source, err := newUploadSource(ctx, body)
	if err != nil {
		return Info{}, fmt.Errorf("read upload body: %w", err)
	}
	u := &upload{
		call: call{client: c, isWrite: true}, settings: settings, source: source,
		info: Info{ContentType: cmp.Or(contentType, "application/octet-stream"), storedHeaders: settings.storedHeaders},
	}
	if source.stream == nil && !settings.hasCallerKey { // no attempt follows one that has sent a whole stream
		u.settings.idempotencyKey = c.gateways.keys.generateKey()
	}
	if source.stream == nil && source.getSize() <= maxHedgedUploadSize {
		u.call.writeHedges = c.uploadHedges
	}
	if err := u.call.retry(ctx, func(attemptCtx context.Context, gateway gateway) error { return u.runAttempt(ctx, attemptCtx, gateway) }); err != nil {
		return Info{}, err
	}
	if !settings.hasCallerKey && !settings.hasUploadURL {
		c.gateways.keys.recordUpload(u.info.ID)
	}
	source.markConsumed()
	return u.info, nil
}

// upload is the state of one Put. Its attempts, hedges included, run one after the other.
type upload struct {
	call     call
	settings putSettings
	source   uploadSource
	info     Info
	keys     keyTracker
	tokens   tokenTracker
}

// buildHeader returns the header of the next attempt.
func (u *upload) buildHeader(gateway gateway) http.Header {
	header := u.settings.header.Clone()
	if u.setTokenHeaders(header, gateway); u.settings.idempotencyKey != "" {
		header.Set("Idempotency-Key", u.settings.idempotencyKey)
	}
	if u.source.stream == nil {
		header.Set("Content-Digest", formatContentDigest(u.source.checksum))
	}
	return header
}

// runAttempt makes one attempt, and decides whether another may follow. attemptCtx ends if it is to be replaced.
func (u *upload) runAttempt(ctx, attemptCtx context.Context, gateway gateway) error {
	call, content := &u.call, u.source.openAttempt()
	isRepeatable := u.settings.idempotencyKey != "" || u.source.stream != nil
	call.monitor.restrictAbandonment(func() bool { return isRepeatable && content.detachStream() })
	err := u.sendAttempt(ctx, attemptCtx, gateway, content)
	sentBytes, _, _ := content.getProgress()
	isBodySent := sentBytes >= u.source.getSize()
	if err != nil {
		call.client.gateways.keys.recordRefusal(u.settings.idempotencyKey, err)
		u.recordTokenFailure(err, !isBodySent && attemptCtx.Err() == nil) // a canceled HTTP/2 stream may still be sending
	}
	if call.hasFreeRetry = u.keys.replaceRefusedKey(&u.settings, err, isBodySent); !call.hasFreeRetry {
		err = call.recordOutcome(gateway, err)
	}
	// Without a key, only the gateway's own refusal, or an incomplete body, proves that nothing was stored.
	status, _ := errors.AsType[*StatusError](err)
	if isOutcomeUnknown := err != nil && (status == nil || status.Code == "") && isBodySent; isOutcomeUnknown {
		if call.pinnedSite = cmp.Or(call.pinnedSite, &gateway.site); !isRepeatable && isRetryable(err) {
			return finalError{fmt.Errorf("%w, and a retry without a key could store a second object: %w", ErrUnavailable, err)}
		}
	}
	if isReplayable := content.detachStream(); err != nil && !isReplayable && isRetryable(err) {
		return finalError{fmt.Errorf("%w, and the stream cannot be replayed: %w", ErrUnavailable, err)}
	}
	return err
}

// sendAttempt sends content, checks the reply, and fills in u.info.
func (u *upload) sendAttempt(ctx, attemptCtx context.Context, gateway gateway, content *uploadAttempt) error {
	// net/http replays a request by itself only if it has no body, since GetBody is unset. So it may replay an empty upload:
	// over HTTP/1.1 if that has an Idempotency-Key, and over HTTP/2 after the server's PROTOCOL_ERROR.
	c, post := u.call.client, request{
		method: http.MethodPost, path: u.settings.path, header: u.buildHeader(gateway), contentType: u.info.ContentType,
		body: contextio.NewReader(attemptCtx, content), size: u.source.getSize(),
	}
	reply, err := c.fetchUploadReply(attemptCtx, gateway, post)
	if err == nil {
		u.tokens.recordToken(reply.token)
	}
	size, checksum, readError := content.getProgress()
	switch status, isStatus := errors.AsType[*StatusError](err); {
	case readError != nil:
		return finalError{fmt.Errorf("read upload body: %w", readError)}
	case isStatus && status.Code == codeDigestMismatch && checksum != u.source.checksum:
		return finalError{errBodyChanged}
	case err != nil:
		return err
	case post.size >= 0:
		size = post.size // so that the acknowledgement of a prefix fails the check
	case !content.isComplete.Load():
		size = -1
	}
	if err := reply.ID.checkContent(size, checksum); err != nil {
		// The gateway had no digest to check: the body is a long stream, or a proxy removed the header.
		u.settings.idempotencyKey = c.gateways.keys.generateKey() // the old one belongs to that object
		return fmt.Errorf("upload to %s: %w", gateway.url, c.discardCorruptObject(ctx, reply.ID, u.settings.hasCallerKey || u.settings.hasUploadURL, err))
	}
	u.info.ID, u.info.Size, u.info.ETag = reply.ID, size, reply.ETag
	return nil
}
