package s3

import (
	"cmp"
	"encoding/xml"
	"errors"
	"net/url"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/objects"
)

const (
	headerCopySource        = "x-amz-copy-source"
	headerCopyRange         = headerCopySource + "-range"
	headerMetadataDirective = "x-amz-metadata-directive"
)

// loadCopySource looks up the source, and checks the access to it and its conditions.
func (r *request) loadCopySource() (source names.Object, isDestination bool, _ error) {
	encodedPath, query, _ := strings.Cut(r.header[headerCopySource], "?")
	path, err := url.PathUnescape(encodedPath)
	bucketName, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || !isValidBucketName(bucketName) || key == "" || !utf8.ValidString(key) {
		return source, false, newInvalidArgument("%s must be BUCKET/KEY in percent-encoded UTF-8", headerCopySource)
	}
	if err := cmp.Or(checkKeyLength(key), checkVersionID(strings.TrimPrefix(query, "versionId="))); err != nil {
		return source, false, err
	}
	read := request{API: r.API, ctx: r.ctx, credential: r.credential, bucketName: bucketName, key: key, route: &route{mayBePublic: true}}
	if source, err = read.loadObject(); err == nil {
		err = r.named.CheckContent(r.ctx, bucketName, source)
	}
	if err == nil && r.evaluateReadConditions(headerCopySource+"-", source) != fasthttp.StatusOK {
		err = errPreconditionFailed
	}
	return source, bucketName == r.bucketName && key == r.key, err
}

// copyObject copies the bytes, because an ID belongs to only one name.
func (r *request) copyObject() error {
	metadata, metadataErr := r.parseMetadata()
	condition, conditionErr := r.parseWriteCondition()
	algorithm, algorithmErr := parseChecksumAlgorithm(r.header[headerChecksumAlgorithm])
	if err := cmp.Or(metadataErr, conditionErr, algorithmErr); err != nil {
		return err
	}
	source, isDestination, err := r.loadCopySource()
	switch directive := r.header[headerMetadataDirective]; {
	case err != nil:
		return err
	case directive == "REPLACE":
	case directive != "" && directive != "COPY":
		return newInvalidArgument("%s is %q, expected COPY or REPLACE", headerMetadataDirective, directive)
	case isDestination && algorithm == nil:
		return newInvalidRequest("a copy of an object to itself needs %s: REPLACE", headerMetadataDirective)
	default:
		metadata = attributes(source.Attributes).selectMetadata()
	}
	requested := condition
	if isDestination {
		if condition, err = guardSelfCopy(requested, source, r.header[headerMetadataDirective] == "REPLACE"); err != nil {
			return r.explainWriteError(err)
		}
	}
	reader := r.server.Objects.NewContentReader(r.ctx, source.IDs...)
	defer reader.Close()
	content := newPayload(reader, source.Size, checksum{algorithm: cmp.Or(algorithm, attributes(source.Attributes).getChecksum().algorithm)})
	if err := r.prepareObject(content, metadata, condition); err != nil {
		return err
	}
	if err = r.commitCopy("CopyObjectResult"); condition != requested && errors.Is(err, names.ErrPreconditionFailed) {
		return newError(fasthttp.StatusConflict, "ConditionalRequestConflict", "the object was replaced during its copy")
	}
	return err
}

// guardSelfCopy returns the condition of a copy onto its source, which must not undo an overwrite or a delete that is
// acknowledged meanwhile. It fails if the source contradicts requested.
func guardSelfCopy(requested names.Condition, source names.Object, replacesMetadata bool) (names.Condition, error) {
	if requested.IfAbsent || requested.IfETag != "" && requested.IfETag != source.ETag {
		return requested, names.ErrPreconditionFailed
	}
	if replacesMetadata { // the result is then the same after an overwrite with equal content
		return names.Condition{IfETag: source.ETag}, nil
	}
	return names.NewUnchangedCondition(source), nil
}

func (r *request) copyPart() error {
	source, _, err := r.loadCopySource()
	if err != nil {
		return err
	}
	selected, err := parseCopyRange(r.header[headerCopyRange], source.Size)
	if err != nil {
		return err
	}
	reader := r.server.Objects.NewRangeReader(r.ctx, source.IDs, selected)
	defer reader.Close()
	if err := r.preparePart(newPayload(reader, selected.End-selected.Start, checksum{})); err != nil {
		return err
	}
	return r.commitCopy("CopyPartResult")
}

func parseCopyRange(text string, size int64) (objects.Range, error) {
	positions, hasUnit := strings.CutPrefix(text, "bytes=")
	firstText, lastText, _ := strings.Cut(positions, "-")
	first, hasFirst := frontend.ParsePosition([]byte(firstText))
	last, hasLast := frontend.ParsePosition([]byte(lastText))
	switch {
	case text == "":
		return objects.Range{End: size}, nil
	case !hasUnit || !hasFirst || !hasLast || first > last:
		return objects.Range{}, newInvalidArgument("%s is %q, expected bytes=FIRST-LAST", headerCopyRange, text)
	case last >= size:
		return objects.Range{}, newBadRequest("InvalidRange", "%s is %q, but the source has %d bytes", headerCopyRange, text, size)
	}
	return objects.Range{Start: first, End: last + 1}, nil
}

// copyKeepAliveInterval is below the timeouts of balancers and SDKs.
const copyKeepAliveInterval = 10 * time.Second

// commitCopy answers a long copy as S3 does: with 200 and white space, and then the result or the error.
func (r *request) commitCopy(rootName string) error {
	frontend.SetDocumentHeader(r.http, fasthttp.StatusOK, xmlMediaType)
	r.AddHeaders(r.http, r.operation)
	defer httpserver.ScheduleEarlyResponse(r.http, copyKeepAliveInterval, []byte(xml.Header))()
	if err := r.commitUpload(); err != nil {
		return err
	}
	return r.respondXML(rootName, struct {
		ETag, LastModified string
		Checksum           *element
	}{quoteETag(r.upload.content.getETag()), formatTimestamp(r.upload.storedAt), r.upload.content.checksum.toElement()})
}
