package client

import (
	"cmp"
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/mipic/haystore/internal/format/signedurl"
	"github.com/mipic/haystore/internal/sys/contextio"
	"github.com/mipic/haystore/internal/sys/wakeup"
)

const (
	completionPollInterval = 500 * time.Millisecond
	// completionStallTimeout is how long Haystore-Completion may stay the same before the client sends the last bytes again.
	completionStallTimeout = 5 * time.Second
)

// resumableUpload is the client's side of one tus upload.
type resumableUpload struct {
	client  *Client
	content *io.SectionReader
	// path is empty until the upload is created, and id until it is complete.
	path   string
	offset int64
	id     ID
	// completion is empty unless a gateway is copying the chunks, and changes while that gateway works.
	completion string
}

// PutResumable is Put for an unreliable network: after a failure it continues from the last stored byte, at any gateway.
// Options.MaxAttempts bounds only the attempts without progress. body must be a file or similar, or shorter than 8 MiB.
// WithIdempotencyKey has no effect, since the upload yields one object anyway.
func (c *Client) PutResumable(ctx context.Context, body io.Reader, contentType string, options ...PutOption) (Info, error) {
	settings, err := applyPutOptions(signedurl.UploadsPath, options)
	if err != nil {
		return Info{}, err
	}
	source, err := newUploadSource(ctx, body)
	if err != nil || source.stream != nil {
		return Info{}, fmt.Errorf("read upload body: %w", cmp.Or(err, errors.New("a long stream cannot be resumed")))
	}
	if source.getSize() == 0 && !settings.hasUploadURL {
		// The creation would complete the upload, and its repeat another. Put has a random key.
		return c.Put(ctx, source.replayable, contentType, append(slices.Clip(options), WithIdempotencyKey(""))...)
	}
	info := Info{Size: source.getSize(), ContentType: cmp.Or(contentType, "application/octet-stream"), storedHeaders: settings.storedHeaders}
	creation := request{method: http.MethodPost, path: settings.path, header: http.Header{
		"Upload-Length": {fmt.Sprint(info.Size)}, "Upload-Metadata": {"filetype " + base64.StdEncoding.EncodeToString([]byte(info.ContentType))},
	}}
	maps.Copy(creation.header, settings.header)
	u, call := &resumableUpload{client: c, content: source.replayable}, &call{client: c, isWrite: true}
	err = call.retry(ctx, func(ctx context.Context, gateway gateway) error {
		first, previousOffset := creation, u.offset
		if u.path != "" {
			first = request{method: http.MethodHead, path: u.path, header: http.Header{}}
		}
		err := u.sendRequest(ctx, gateway, first)
		if u.offset > previousOffset {
			call.failureCount = 0
		}
		if err == nil {
			err = u.waitForCompletion(ctx, gateway)
		}
		if err == nil && u.id == "" {
			err = u.sendRest(ctx, call, gateway)
		}
		return call.recordOutcome(gateway, err)
	})
	if settings.hasUploadURL && u.path == "" && errors.Is(err, ErrConflict) {
		// A URL starts few tus uploads, but a plain one returns the first ID if the content is the same.
		if info, err = c.Put(ctx, u.content, contentType, options...); err == nil {
			source.markConsumed()
		}
		return info, err
	} else if err != nil {
		return Info{}, err
	}
	if err := u.confirmID(ctx); err != nil {
		return Info{}, fmt.Errorf("confirm the ID %s: %w", u.id, err)
	}
	if err := u.id.checkContent(info.Size, source.checksum); err != nil {
		return Info{}, fmt.Errorf("verify the upload: %w", c.discardCorruptObject(ctx, u.id, settings.hasUploadURL, err))
	}
	decoded, _ := u.id.decode() // checkContent has decoded it
	info.ID, info.ETag = u.id, string(decoded.AppendETag(nil))
	source.markConsumed()
	return info, nil
}

// confirmID asks for the ID until two responses agree, since its checksum covers only the content.
func (u *resumableUpload) confirmID(ctx context.Context) error {
	call := &call{client: u.client, isWrite: true, mayBeComplete: true}
	return call.retry(ctx, func(ctx context.Context, gateway gateway) error {
		previousID := u.id
		err := call.recordOutcome(gateway, u.sendRequest(ctx, gateway, request{method: http.MethodHead, path: u.path, header: http.Header{}}))
		if err == nil && u.id != previousID {
			return fmt.Errorf("%w: %s returned another ID than the previous response", ErrChecksum, gateway.url)
		}
		return err
	})
}

// waitForCompletion polls until the completion that an earlier attempt started has ended or stalled.
func (u *resumableUpload) waitForCompletion(ctx context.Context, gateway gateway) error {
	for changedAt := time.Now(); u.completion != "" && time.Since(changedAt) < completionStallTimeout; {
		previous := u.completion
		wakeup.Sleep(ctx, completionPollInterval)
		if err := u.sendRequest(ctx, gateway, request{method: http.MethodHead, path: u.path, header: http.Header{}}); err != nil {
			return err
		}
		if u.completion != previous {
			changedAt = time.Now()
		}
	}
	return nil
}

func (u *resumableUpload) sendRest(ctx context.Context, call *call, gateway gateway) error {
	size := u.content.Size() - u.offset
	rest := uploadSource{replayable: io.NewSectionReader(u.content, u.offset, size)}.openAttempt()
	err := u.sendRequest(ctx, gateway, request{
		method: http.MethodPatch, path: u.path, contentType: "application/offset+octet-stream", body: contextio.NewReader(ctx, rest), size: size,
		header: http.Header{"Upload-Offset": {fmt.Sprint(u.offset)}},
	})
	sentBytes, _, readError := rest.getProgress()
	call.mayBeComplete = call.mayBeComplete || sentBytes >= size
	switch {
	case readError != nil:
		return finalError{fmt.Errorf("read upload body: %w", readError)}
	case err == nil && u.id == "":
		return fmt.Errorf("%s took the last byte, but returned no ID", gateway.url)
	}
	if status, isStatus := errors.AsType[*StatusError](err); isStatus && status.Code == "upload_conflict" {
		return errors.New(err.Error()) // retryable: an earlier attempt has moved the offset
	}
	return err
}

// sendRequest records the progress that the response reports.
func (u *resumableUpload) sendRequest(ctx context.Context, gateway gateway, r request) error {
	r.header.Set("Tus-Resumable", "1.0.0")
	response, err := u.client.sendRequest(ctx, gateway, r)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	path := cmp.Or(u.path, response.Header.Get("Location"))
	offset, err := strconv.ParseInt(response.Header.Get("Upload-Offset"), 10, 64)
	if err != nil || offset < 0 || offset > u.content.Size() || !strings.HasPrefix(path, signedurl.UploadsPath+"/") {
		return fmt.Errorf("%s returned no valid Location or Upload-Offset; is it a haystore gateway?", gateway.url)
	}
	u.path, u.offset, u.id = path, offset, ID(response.Header.Get("Haystore-Object-Id"))
	u.completion = response.Header.Get("Haystore-Completion")
	return nil
}
