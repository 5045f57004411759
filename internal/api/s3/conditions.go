package s3

import (
	"bytes"
	"errors"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/auth"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
)

func quoteETag(etag string) string { return `"` + etag + `"` }

// unquoteETag accepts an ETag without quotes too, as S3 does.
func unquoteETag(text string) string { return strings.Trim(text, "\" \t") }

func matchETag(list, etag string, allowWeak bool) bool {
	for member := range strings.SplitSeq(list, ",") {
		if member = strings.TrimSpace(member); allowWeak {
			member = strings.TrimPrefix(member, "W/")
		}
		if member == "*" || unquoteETag(member) == etag {
			return true
		}
	}
	return false
}

// evaluateReadConditions returns 200, 304 or 412 for the conditions whose names follow prefix, in the order of RFC 9110.
func (r *request) evaluateReadConditions(prefix string, object names.Object) int {
	if list := r.header[prefix+"if-match"]; list != "" {
		if !matchETag(list, object.ETag, false) {
			return fasthttp.StatusPreconditionFailed
		}
	} else if date, isValid := parseHTTPDate(r.header[prefix+"if-unmodified-since"]); isValid && object.ModifiedAt.Unix() > date.Unix() {
		return fasthttp.StatusPreconditionFailed
	}
	if list := r.header[prefix+"if-none-match"]; list != "" {
		if matchETag(list, object.ETag, true) {
			return fasthttp.StatusNotModified
		}
	} else if date, isValid := parseHTTPDate(r.header[prefix+"if-modified-since"]); isValid && object.ModifiedAt.Unix() <= date.Unix() {
		return fasthttp.StatusNotModified
	}
	return fasthttp.StatusOK
}

func parseHTTPDate(text string) (date time.Time, isValid bool) {
	if text == "" {
		return date, false
	}
	date, err := http.ParseTime(text)
	return date, err == nil
}

func formatHTTPDate(date time.Time) string { return date.UTC().Format(http.TimeFormat) }

// parseIfMatch returns the condition of a write that needs one ETag, or with "*" any object.
func parseIfMatch(text string) (names.Condition, error) {
	switch etag := unquoteETag(text); {
	case text == "*":
		return names.Condition{IfPresent: true}, nil
	case etag == "" || strings.Contains(etag, ","):
		return names.Condition{}, newInvalidArgument("the ETag of a conditional write is %q, expected one ETag or *", text)
	default:
		return names.Condition{IfETag: etag}, nil
	}
}

var errReplaceDenied = newAccessDenied("replacing an object needs a key with the scope delete")

// parseWriteCondition also keeps a key without the scope delete from replacing an object.
func (r *request) parseWriteCondition() (condition names.Condition, err error) {
	mayReplace := r.credential.Permits(auth.ScopeDelete)
	switch {
	case r.hasHeader("if-none-match") && (r.header["if-none-match"] != "*" || r.hasHeader("if-match")):
		return condition, newNotImplemented("a write with If-None-Match other than *, or together with If-Match,")
	case r.hasHeader("if-match") && !mayReplace:
		return condition, errReplaceDenied
	case r.hasHeader("if-match"):
		return parseIfMatch(r.header["if-match"])
	}
	return names.Condition{IfAbsent: r.hasHeader("if-none-match") || !mayReplace}, nil
}

// explainWriteError tells the condition that parseWriteCondition has added from the client's own.
func (r *request) explainWriteError(err error) error {
	if errors.Is(err, names.ErrPreconditionFailed) && !r.hasHeader("if-none-match") && !r.credential.Permits(auth.ScopeDelete) {
		return r.checkRepeatedWrite()
	}
	return err
}

// repeatWindow bounds the time in which a key without the scope read can confirm a guess of an object's content.
const repeatWindow = time.Hour

// checkRepeatedWrite returns nil if the object that has refused the request's own is an earlier attempt of it, and
// otherwise errReplaceDenied. The refusal has waited until both sites have that object's row.
func (r *request) checkRepeatedWrite() error {
	own := r.upload.object
	if own == nil {
		return errReplaceDenied
	}
	bucket, current, err := r.named.GetObject(r.ctx, r.bucketName, r.key)
	if errors.Is(err, names.ErrObjectNotFound) || err == nil && bucket.ID != r.bucket.ID {
		return errReplaceDenied
	} else if err != nil {
		return err
	}
	hasSameChecksum := func(first, second objectid.ID) bool { return first.Checksum == second.Checksum }
	if current.ETag != own.ETag || current.Size != own.Size || !slices.EqualFunc(current.IDs, own.IDs, hasSameChecksum) ||
		!bytes.Equal(current.Attributes, own.Attributes) || !current.HasProperties(own.Properties) || own.ModifiedAt.Sub(current.ModifiedAt) > repeatWindow {
		return errReplaceDenied
	}
	if err = r.named.CheckContent(r.ctx, r.bucketName, current); errors.Is(err, names.ErrObjectNotFound) { // taken down
		return errReplaceDenied
	}
	r.loggedIDs, r.upload.storedAt = current.IDs, current.ModifiedAt
	return err
}
