package s3

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/gateway/namedobjects"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/objects"
	"github.com/mipic/haystore/internal/sys/clock"
)

// overridePrefix starts the query parameters that replace a stored header in one response.
const overridePrefix = "response-"

// loadObject looks up the request's key and its bucket.
func (r *request) loadObject() (names.Object, error) { return r.findObject(false) }

// findObject is loadObject with the argument of readSourceObject.
func (r *request) findObject(opensContent bool) (names.Object, error) {
	bucket, object, err := r.table.FindObject(r.ctx, r.bucketName, r.key, func(bucket names.Bucket) (names.Object, error) {
		return r.readSourceObject(bucket, opensContent)
	})
	if err != nil && !errors.Is(err, names.ErrObjectNotFound) {
		return object, err
	}
	r.loggedIDs = object.IDs
	return object, cmp.Or(r.authorizeObject(bucket, object.ACL), err)
}

func (r *request) authorizeObject(bucket names.Bucket, acl names.ACL) error {
	return r.authorizeBucket(bucket, func() bool { return r.route.mayBePublic && r.settings.isObjectPublic(r.key, acl) })
}

// loadLiveObject is loadObject for a request that reads no content, which would reveal a takedown.
func (r *request) loadLiveObject() (names.Object, error) {
	object, err := r.loadObject()
	if err != nil {
		return object, err
	}
	return object, r.named.CheckContent(r.ctx, r.bucketName, object)
}

// getObject serves GetObject and HeadObject.
func (r *request) getObject() error {
	startedAt := r.server.Clock.Now()
	err := r.sendCurrentObject(startedAt)
	if errors.Is(err, namedobjects.ErrContentDeleted) {
		return r.sendCurrentObject(startedAt)
	}
	return err
}

func (r *request) sendCurrentObject(startedAt clock.Instant) error {
	defer r.closeSourceContent()
	object, err := r.findObject(r.readsWholeObject())
	if err != nil {
		return err
	}
	metadata, err := r.selectResponseMetadata(object)
	if err != nil {
		return err
	}
	conditionStatus := r.evaluateReadConditions("", object)
	if conditionStatus != fasthttp.StatusOK || r.method == fasthttp.MethodHead {
		if err := r.named.CheckContent(r.ctx, r.bucketName, object); err != nil {
			return err
		}
	}
	switch conditionStatus {
	case fasthttp.StatusPreconditionFailed:
		return errPreconditionFailed
	case fasthttp.StatusNotModified:
		r.setObjectHeader(conditionStatus, object, map[string]string{headerCacheControl: metadata[headerCacheControl]})
		return nil
	}
	status, selected, err := r.selectBytes(object)
	if err != nil {
		return err
	}
	read := selected
	if r.method == fasthttp.MethodHead {
		read = objects.Range{}
	} else if err := r.server.ReadmitRead(r.http, r.credential.Grant, object.Size); err != nil {
		return err
	}
	var download httpserver.Body
	if object.Source != nil {
		download, err = r.openSourceDownload(object, read)
	} else {
		download, err = r.openStoredDownload(object, read, func(download frontend.Preloader) error {
			return r.server.PreloadContent(download, startedAt, status, selected, object.Size)
		})
	}
	if err != nil {
		return err
	}
	r.setObjectHeader(status, object, metadata)
	r.addPropertyFields(object.Properties)
	r.addExpirationField(object)
	if status == fasthttp.StatusOK && strings.EqualFold(r.header[headerChecksumMode], "ENABLED") {
		r.addChecksumFields(attributes(object.Attributes).getChecksum())
	}
	if r.hasParameter("partNumber") && strings.Contains(object.ETag, "-") {
		r.addField("x-amz-mp-parts-count", strconv.Itoa(len(listPartRanges(object))))
	}
	r.server.SendContent(r.http, download, selected, object.Size)
	return nil
}

func (r *request) openStoredDownload(object names.Object, read objects.Range, preload func(frontend.Preloader) error) (httpserver.Body, error) {
	download, err := r.named.OpenContent(r.ctx, r.bucketName, object, read)
	if err != nil {
		return nil, err
	}
	if err := preload(download); err != nil {
		download.Close()
		return nil, err
	}
	return download, nil
}

// selectResponseMetadata combines the defaults, the stored fields and the request's overrides.
func (r *request) selectResponseMetadata(object names.Object) (metadata map[string]string, err error) {
	metadata = map[string]string{headerContentType: defaultMediaType}
	for name, value := range attributes(object.Attributes).iterateFields {
		if isMetadata(name) {
			metadata[name] = value
		}
	}
	for parameter, value := range r.query {
		name, isOverride := strings.CutPrefix(parameter, overridePrefix)
		if !isOverride || !slices.Contains(storedHeaders, name) {
			continue
		}
		if r.isAnonymous() {
			return nil, newInvalidRequest("%s needs a signed request", parameter)
		}
		if err := checkField(field{name, value}); err != nil {
			return nil, err
		}
		metadata[name] = value
	}
	metadata[headerCacheControl], err = r.selectCacheControl(metadata[headerCacheControl])
	return metadata, err
}

func (r *request) setObjectHeader(status int, object names.Object, metadata map[string]string) {
	r.http.SetStatusCode(status)
	r.addField(fasthttp.HeaderETag, quoteETag(object.ETag))
	r.addField(fasthttp.HeaderLastModified, formatHTTPDate(object.ModifiedAt))
	for name, value := range metadata {
		if name == headerContentType {
			r.http.SetContentType(value)
		} else {
			r.addField(name, value)
		}
	}
}

// selectBytes applies partNumber, or Range and If-Range. A date in If-Range never matches, since a key can be
// replaced within a second.
func (r *request) selectBytes(object names.Object) (status int, selected objects.Range, err error) {
	ranges, validator := r.header["range"], r.header["if-range"]
	switch {
	case r.hasParameter("partNumber") && ranges != "":
		return 0, selected, newInvalidRequest("a read must not have both partNumber and Range")
	case r.hasParameter("partNumber"):
		return r.selectPart(object)
	case ranges == "" || validator != "" && validator != quoteETag(object.ETag):
		return fasthttp.StatusOK, objects.Range{End: object.Size}, nil
	}
	if status, selected = frontend.SelectRange([]byte(ranges), object.Size); status == fasthttp.StatusRequestedRangeNotSatisfiable {
		if err := r.named.CheckContent(r.ctx, r.bucketName, object); err != nil {
			return 0, selected, err
		}
		r.conn.AddField(fasthttp.HeaderContentRange, frontend.AppendContentRange(nil, selected, object.Size))
		return 0, selected, errInvalidRange
	}
	return status, selected, nil
}

func (r *request) selectPart(object names.Object) (status int, selected objects.Range, _ error) {
	number, err := r.parsePartNumber()
	switch ranges := listPartRanges(object); {
	case err != nil:
		return 0, selected, err
	case number > len(ranges):
		err = newError(fasthttp.StatusRequestedRangeNotSatisfiable, "InvalidPartNumber", "partNumber is %d, but the object has %d parts", number, len(ranges))
		return 0, selected, cmp.Or(r.named.CheckContent(r.ctx, r.bucketName, object), err)
	case object.Size == 0:
		return fasthttp.StatusOK, selected, nil
	default:
		return fasthttp.StatusPartialContent, ranges[number-1], nil
	}
}

// listPartRanges omits an empty last part, which Content-Range cannot express.
func listPartRanges(object names.Object) (ranges []objects.Range) {
	if len(object.IDs) == 0 { // it is empty, or not copied yet
		return []objects.Range{{End: object.Size}}
	}
	offset := int64(0)
	for _, id := range object.IDs {
		if id.Size > 0 {
			ranges = append(ranges, objects.Range{Start: offset, End: offset + id.Size})
		}
		offset += id.Size
	}
	return ranges
}
