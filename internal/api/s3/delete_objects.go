package s3

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/mipic/haystore/internal/gateway/names"
)

const (
	maxDeleteKeys        = 1000
	maxConcurrentDeletes = 64
)

func (r *request) deleteObject() (err error) {
	var condition names.Condition
	if r.hasHeader("if-match") {
		if condition, err = parseIfMatch(r.header["if-match"]); err != nil {
			return err
		}
	}
	if err := r.loadBucket(); err != nil {
		return err
	}
	return r.respondNoContent(r.named.DeleteObject(r.ctx, r.bucket, r.key, condition))
}

type deleteEntry struct {
	Key       string
	VersionID string `xml:"VersionId"`
	ETag      *string
	// Unsupported has conditions such as Size.
	Unsupported *element `xml:",any"`
}

type deleteResult struct {
	Key       keyText
	VersionID string `xml:"VersionId,omitempty"`
	Code      string `xml:",omitempty"`
	Message   string `xml:",omitempty"`
}

func (r *request) deleteObjects() error {
	var document struct {
		Quiet   bool
		Entries []deleteEntry `xml:"Object"`
	}
	if err := r.readXML("Delete", maxListBytes, &document); err != nil {
		return err
	}
	if count := len(document.Entries); count == 0 || count > maxDeleteKeys {
		return newMalformedXML("Delete has %d objects, expected 1 to %d", count, maxDeleteKeys)
	}
	if err := r.loadBucket(); err != nil {
		return err
	}
	failures := make([]error, len(document.Entries))
	deletes, ctx := errgroup.WithContext(r.ctx)
	deletes.SetLimit(maxConcurrentDeletes)
	for index, entry := range document.Entries {
		deletes.Go(func() error {
			err := ctx.Err()
			if err == nil {
				err = r.deleteListedObject(ctx, entry)
			}
			// Clients repeat a request that fails as a whole, but not its failed entries.
			if failures[index] = err; err != nil && r.classifyError(r.operation, err).isRetryable() {
				return err
			}
			return nil
		})
	}
	if err := deletes.Wait(); err != nil {
		return err
	}
	var response struct{ Deleted, Error []deleteResult }
	for index, entry := range document.Entries {
		result := deleteResult{Key: keyText(entry.Key), VersionID: entry.VersionID}
		if failures[index] != nil {
			classified := r.classifyError(r.operation, failures[index])
			result.Code, result.Message = classified.Code, classified.Message
			response.Error = append(response.Error, result)
		} else if !document.Quiet {
			response.Deleted = append(response.Deleted, result)
		}
	}
	return r.respondXML("DeleteResult", response)
}

func (r *request) deleteListedObject(ctx context.Context, entry deleteEntry) (err error) {
	var condition names.Condition
	switch {
	case entry.Unsupported != nil:
		return newNotImplemented("element %s of a delete", entry.Unsupported.XMLName.Local)
	case entry.Key == "":
		return newInvalidArgument("Key is empty")
	case entry.ETag != nil:
		condition, err = parseIfMatch(*entry.ETag)
	}
	if err := cmp.Or(err, checkKeyLength(entry.Key), checkVersionID(entry.VersionID)); err != nil {
		return err
	}
	return r.named.DeleteObject(ctx, r.bucket, entry.Key, condition)
}
