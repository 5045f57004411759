package s3

import (
	"cmp"
	"encoding/xml"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/valyala/fasthttp"

	"github.com/mipic/haystore/internal/api/frontend"
	"github.com/mipic/haystore/internal/api/httpserver"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/namedobjects"
	"github.com/mipic/haystore/internal/gateway/names"
	"github.com/mipic/haystore/internal/gateway/objects"
)

const (
	headerCopySource        = "x-amz-copy-source"
	headerCopyRange         = headerCopySource + "-range"
	headerMetadataDirective = "x-amz-metadata-directive"
	headerTaggingDirective  = "x-amz-tagging-directive"
)

// parseCopySource returns the request that reads the source.
func (r *request) parseCopySource() (*request, error) {
	encodedPath, query, _ := strings.Cut(r.header[headerCopySource], "?")
	path, err := url.PathUnescape(encodedPath)
	bucketName, key, _ := strings.Cut(strings.TrimPrefix(path, "/"), "/")
	if err != nil || !isValidBucketName(bucketName) || key == "" || !utf8.ValidString(key) {
		return nil, newInvalidArgument("%s must be BUCKET/KEY in percent-encoded UTF-8", headerCopySource)
	}
	read := &request{API: r.API, ctx: r.ctx, credential: r.credential, bucketName: bucketName, key: key, route: &route{mayBePublic: true}}
	return read, cmp.Or(checkKeyLength(key), checkVersionID(strings.TrimPrefix(query, "versionId=")))
}

// loadCopySource looks up the source, and checks the access to it and its conditions. It omits another tenant's tags.
func (r *request) loadCopySource() (source names.Object, _ error) {
	read, err := r.parseCopySource()
	if err != nil {
		return source, err
	}
	if source, err = read.loadLiveObject(); err != nil {
		return source, err
	}
	if !read.isBucketTenant() {
		source.Tags = nil
	}
	return source, r.checkSourceConditions(source)
}

func (r *request) checkSourceConditions(source names.Object) error {
	if r.evaluateReadConditions(headerCopySource+"-", source) != fasthttp.StatusOK {
		return errPreconditionFailed
	}
	return nil
}

// objectCopy is a parsed CopyObject.
type objectCopy struct {
	requested objectWrite
	// algorithm is nil if the source's is kept.
	algorithm                                  *checksumAlgorithm
	isSelfCopy, replacesMetadata, replacesTags bool
	// mayPublish means that the request's key has ownerScopes.
	mayPublish bool
}

func (r *request) parseDirective(name string) (isReplace bool, _ error) {
	directive := r.header[name]
	if directive != "" && directive != "COPY" && directive != "REPLACE" {
		return false, newInvalidArgument("%s is %q, expected COPY or REPLACE", name, directive)
	}
	return directive == "REPLACE", nil
}

func (r *request) parseObjectCopy() (objectCopy, error) {
	requested, writeErr := r.parseObjectWrite()
	algorithm, algorithmErr := parseChecksumAlgorithm(r.header[headerChecksumAlgorithm])
	replacesMetadata, metadataErr := r.parseDirective(headerMetadataDirective)
	replacesTags, tagsErr := r.parseDirective(headerTaggingDirective)
	read, sourceErr := r.parseCopySource()
	if err := cmp.Or(writeErr, algorithmErr, metadataErr, tagsErr, sourceErr); err != nil {
		return objectCopy{}, err
	}
	isSelfCopy := read.bucketName == r.bucketName && read.key == r.key
	if isSelfCopy && !replacesMetadata && !replacesTags && algorithm == nil && r.header[headerStorageClass] == "" {
		return objectCopy{}, newInvalidRequest("a copy of an object to itself needs %s: REPLACE, or new tags, storage class or checksum", headerMetadataDirective)
	}
	return objectCopy{requested, algorithm, isSelfCopy, replacesMetadata, replacesTags, r.credential.Permits(ownerScopes)}, nil
}

// planWrite applies the directives. As in S3, the ACL and the storage class are those of the request.
func (c objectCopy) planWrite(source names.Object) (write objectWrite, err error) {
	if write = c.requested; !c.replacesMetadata {
		write.metadata, _ = attributes(source.Attributes).splitMetadata()
	}
	if !c.replacesTags {
		write.properties.Tags = source.Tags
	}
	if c.isSelfCopy {
		if source.ACL == names.PrivateACL { // a change of metadata must not let the bucket's ACL publish the object
			if write.properties.ACL == names.PublicACL && !c.mayPublish {
				return write, errPublicACLDenied
			}
			write.properties.ACL = cmp.Or(write.properties.ACL, source.ACL)
		}
		write.condition, err = guardSelfCopy(write.condition, source)
	}
	return write, err
}

func (r *request) copyObject() error {
	parsed, err := r.parseObjectCopy()
	if err != nil {
		return err
	}
	if parsed.isSelfCopy {
		if err := r.copyRow(parsed); !errors.Is(err, errNeedsContent) && !errors.Is(err, errNeedsVersion6) {
			return r.explainWriteError(err)
		}
	}
	return r.copyContent(parsed)
}

var errNeedsContent = errors.New("the object has no checksum of the requested algorithm")

// copyRow serves a self-copy, which keeps the object's IDs, ETag and checksum.
func (r *request) copyRow(parsed objectCopy) error {
	object, err := r.updateObject(func(object *names.Object) error {
		write, err := parsed.planWrite(*object)
		if err = cmp.Or(r.checkSourceConditions(*object), err); err != nil {
			return err
		}
		_, ownFields := attributes(object.Attributes).splitMetadata()
		if parsed.algorithm != nil && parsed.algorithm != ownFields.getChecksum().algorithm {
			return errNeedsContent
		}
		object.Attributes, object.ModifiedAt = slices.Concat(write.metadata, ownFields), r.server.Objects.ExpiryClock.GetUploadTime()
		object.Properties, err = r.authorizeProperties(write.properties)
		return err
	})
	if err != nil {
		return err
	}
	r.addExpirationField(object)
	return r.respondCopy("CopyObjectResult", object.ETag, object.ModifiedAt, attributes(object.Attributes).getChecksum())
}

// copyContent copies the bytes, because an ID belongs to only one name.
func (r *request) copyContent(parsed objectCopy) error {
	source, err := r.loadCopySource()
	if err != nil {
		return err
	}
	write, err := parsed.planWrite(source)
	if err != nil {
		return r.explainWriteError(err)
	}
	reader, err := r.openCopySource(source, objects.Range{End: source.Size})
	if err != nil {
		return err
	}
	defer reader.Close()
	content := newPayload(reader, source.Size, checksum{algorithm: cmp.Or(parsed.algorithm, attributes(source.Attributes).getChecksum().algorithm)})
	if err := r.prepareObject(content, write); err != nil {
		return err
	}
	if parsed.isSelfCopy {
		r.upload.bind = func(id objectid.ID) error { return r.bindSelfCopy(id, parsed, source) }
	}
	err = r.commitCopy("CopyObjectResult")
	if errors.Is(err, errCopyConflict) {
		return newError(fasthttp.StatusConflict, "ConditionalRequestConflict", "the object was replaced during its copy")
	}
	return err
}

// errCopyConflict wraps the table's refusal, so that the copied bytes are discarded.
var errCopyConflict = fmt.Errorf("another write has preceded the self-copy: %w", names.ErrPreconditionFailed)

// bindSelfCopy applies the copy to the key's current row, as long as that has the content of source. So it neither undoes
// nor fails on a change of tags, the ACL or metadata while the bytes were copied.
func (r *request) bindSelfCopy(id objectid.ID, parsed objectCopy, source names.Object) error {
	for start, current := time.Now(), source; time.Since(start) < updateConflictTimeout; {
		write, err := parsed.planWrite(current)
		if errors.Is(err, names.ErrPreconditionFailed) {
			return err
		} else if err != nil {
			break
		}
		if write.properties, err = r.authorizeProperties(write.properties); err != nil || current.ETag != source.ETag {
			break
		}
		if err := r.bindObject(id, write); !errors.Is(err, names.ErrPreconditionFailed) {
			return err
		}
		if current, err = r.loadCopySource(); isCopySourceChanged(err) {
			break
		} else if err != nil {
			return names.NewUnsentWriteError(err)
		}
	}
	return errCopyConflict
}

func isCopySourceChanged(err error) bool {
	return errors.Is(err, names.ErrObjectNotFound) || errors.Is(err, namedobjects.ErrContentDeleted) || errors.Is(err, errPreconditionFailed)
}

// guardSelfCopy returns the condition of a copy onto its source, which must not undo any write of the key that is
// acknowledged meanwhile. It fails if the source contradicts requested.
func guardSelfCopy(requested names.Condition, source names.Object) (names.Condition, error) {
	if requested.IfAbsent || requested.IfETag != "" && requested.IfETag != source.ETag {
		return requested, names.ErrPreconditionFailed
	}
	condition := names.NewUnchangedCondition(source)
	condition.IfVersion = source.Version
	return condition, nil
}

func (r *request) copyPart() error {
	source, err := r.loadCopySource()
	if err != nil {
		return err
	}
	selected, err := parseCopyRange(r.header[headerCopyRange], source.Size)
	if err != nil {
		return err
	}
	reader, err := r.openCopySource(source, selected)
	if err != nil {
		return err
	}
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
	return r.respondCopy(rootName, r.upload.content.getETag(), r.upload.storedAt, r.upload.content.checksum)
}

func (r *request) respondCopy(rootName, etag string, modifiedAt time.Time, stored checksum) error {
	return r.respondXML(rootName, struct {
		ETag, LastModified string
		Checksum           *element
	}{quoteETag(etag), formatTimestamp(modifiedAt), stored.toElement()})
}
