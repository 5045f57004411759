package s3

import (
	"cmp"

	"github.com/mipic/haystore/internal/gateway/namedobjects"
	"github.com/mipic/haystore/internal/gateway/names"
)

const maxDeleteKeys = 1000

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
	deletions, failures := make([]names.Deletion, len(document.Entries)), make([]error, len(document.Entries))
	for index, entry := range document.Entries {
		deletions[index], failures[index] = parseDeleteEntry(entry)
	}
	// An unknown outcome fails the whole request, since clients repeat that, but not its failed entries.
	if err := namedobjects.DeleteUnrefused(deletions, failures, func(deletions []names.Deletion) ([]error, error) {
		return r.named.DeleteObjects(r.ctx, r.bucket, deletions)
	}); err != nil {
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

func parseDeleteEntry(entry deleteEntry) (deletion names.Deletion, err error) {
	deletion.Name = entry.Key
	switch {
	case entry.Unsupported != nil:
		return deletion, newNotImplemented("element %s of a delete", entry.Unsupported.XMLName.Local)
	case entry.Key == "":
		return deletion, newInvalidArgument("Key is empty")
	case entry.ETag != nil:
		deletion.Condition, err = parseIfMatch(*entry.ETag)
	}
	return deletion, cmp.Or(err, checkKeyLength(entry.Key), checkVersionID(entry.VersionID))
}
