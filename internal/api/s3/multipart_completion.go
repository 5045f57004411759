package s3

import (
	"cmp"
	"crypto/md5"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/mipic/haystore/internal/cluster/errcode"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/gateway/names"
)

const (
	headerObjectSize        = "x-amz-mp-object-size"
	headerForwardedProtocol = "x-forwarded-proto"
	// minPartBytes applies to every part but the last.
	minPartBytes = 5 << 20
	// maxCompletionAttempts bounds a completion whose parts keep being replaced.
	maxCompletionAttempts = 3
)

// requestedPart is an entry of CompleteMultipartUpload.
type requestedPart struct {
	PartNumber int
	ETag       string
	Checksums  []element `xml:",any"`
}

func (r *request) completeUpload() error {
	expected, checksumErr := r.takeChecksumHeader() // it describes the object, and not this body
	condition, conditionErr := r.parseWriteCondition()
	if err := cmp.Or(checksumErr, conditionErr); err != nil {
		return err
	}
	var document struct{ Part []requestedPart }
	if err := r.readXML("CompleteMultipartUpload", maxListBytes, &document); err != nil {
		return err
	}
	etag, err := computeMultipartETag(document.Part)
	if err != nil {
		return err
	}
	object, err := r.assembleObject(document.Part, etag, expected, condition)
	// A late attempt of a part changes its ID but not its ETag, so only selectParts can tell that a part is invalid.
	for attemptCount := 1; errors.Is(err, names.ErrPartMismatch); attemptCount++ {
		if attemptCount == maxCompletionAttempts {
			return errcode.Errorf(errcode.Unavailable, "a part was replaced during each of %d attempts to complete the upload", attemptCount)
		}
		object, err = r.assembleObject(document.Part, etag, expected, condition)
	}
	if errors.Is(err, names.ErrUploadNotFound) {
		object, err = r.findCompletedObject(etag)
	}
	if err != nil {
		return r.explainWriteError(err)
	}
	r.addExpirationField(object)
	stored := attributes(object.Attributes).getChecksum()
	return r.respondXML("CompleteMultipartUploadResult", struct {
		Location, Bucket, ETag string
		Key                    keyText
		Checksum               *element
		ChecksumType           string `xml:",omitempty"`
	}{r.formatObjectURL(), r.bucketName, quoteETag(etag), keyText(r.key), stored.toElement(), stored.getType()})
}

func (r *request) formatObjectURL() string {
	scheme := "http://"
	if r.server.Config.UsesTLS() || r.header[headerForwardedProtocol] == "https" {
		scheme = "https://"
	}
	return scheme + r.header["host"] + escapePath(r.path)
}

// computeMultipartETag validates the list, and returns the MD5 of the parts' MD5s with their count.
func computeMultipartETag(requested []requestedPart) (string, error) {
	if len(requested) == 0 || len(requested) > names.MaxPartNumber {
		return "", newMalformedXML("CompleteMultipartUpload has %d parts, expected 1 to %d", len(requested), names.MaxPartNumber)
	}
	state := md5.New()
	for index, part := range requested {
		if index > 0 && part.PartNumber <= requested[index-1].PartNumber {
			return "", newBadRequest("InvalidPartOrder", "part %d follows part %d, expected ascending numbers", part.PartNumber, requested[index-1].PartNumber)
		}
		digest, _ := hex.DecodeString(unquoteETag(part.ETag)) // selectParts refuses any other ETag
		state.Write(digest)
	}
	return fmt.Sprintf("%x-%d", state.Sum(nil), len(requested)), nil
}

// assembleObject binds the key to the requested parts. It copies no bytes.
func (r *request) assembleObject(requested []requestedPart, etag string, expected checksum, condition names.Condition) (object names.Object, _ error) {
	upload, err := r.loadUpload()
	if err != nil {
		return object, err
	}
	if err := r.settings.AccessBlock.checkACL(upload.ACL); err != nil { // the block may be newer than the upload
		return object, err
	}
	partCount := min(max(requested[len(requested)-1].PartNumber, 1), names.MaxPartNumber)
	if err := r.reserveMemory(partCount * listedPartBytes); err != nil {
		return object, err
	}
	uploaded, _, err := r.named.ListParts(r.ctx, r.bucket, r.key, upload.ID, 0, partCount)
	if err != nil {
		return object, err
	}
	parts, size, err := selectParts(uploaded, requested)
	if err != nil {
		return object, err
	}
	if declared := r.header[headerObjectSize]; declared != "" && declared != strconv.FormatInt(size, 10) {
		return object, newInvalidRequest("%s is %q, but the parts have %d bytes", headerObjectSize, declared, size)
	}
	combined, err := r.computeObjectChecksum(upload, parts, expected)
	if err != nil {
		return object, err
	}
	if err := r.confirmParts(parts); err != nil {
		return object, err
	}
	metadata, _ := attributes(upload.Attributes).splitMetadata()
	stored := metadata.appendChecksum(combined).appendField(attributeUploadID, upload.ID)
	object = names.Object{Name: r.key, Size: size, ETag: etag, Attributes: stored, Properties: upload.Properties, ModifiedAt: r.server.Objects.ExpiryClock.GetUploadTime()}
	return object, r.named.CompleteUpload(r.ctx, r.bucket, upload.ID, object, parts, condition)
}

// confirmParts checks the bytes, because a part's row outlasts a takedown, a substitution and, in a backup, its garbage.
func (r *request) confirmParts(parts []names.Part) error {
	var ids []objectid.ID
	for _, part := range parts {
		if part.ID.Size > 0 {
			ids = append(ids, part.ID)
		}
	}
	err := r.server.Objects.ConfirmObjects(r.ctx, ids)
	if errors.Is(err, errcode.ErrDeleted) {
		return newBadRequest("InvalidPart", "the content of a listed part is deleted; upload the parts again")
	}
	return err
}

func selectParts(uploaded []names.Part, requested []requestedPart) (parts []names.Part, size int64, _ error) {
	for _, entry := range requested {
		index, isUploaded := slices.BinarySearchFunc(uploaded, entry.PartNumber, func(part names.Part, number int) int { return cmp.Compare(part.Number, number) })
		if !isUploaded || !entry.matchesPart(uploaded[index]) {
			return nil, 0, errInvalidPart
		}
		parts, size = append(parts, uploaded[index]), size+uploaded[index].ID.Size
	}
	for _, part := range parts[:len(parts)-1] {
		if part.ID.Size < minPartBytes {
			return nil, 0, newBadRequest("EntityTooSmall", "part %d has %d bytes, but every part except the last needs %d", part.Number, part.ID.Size, minPartBytes)
		}
	}
	return parts, size, nil
}

func (p requestedPart) matchesPart(part names.Part) bool {
	stored := attributes(part.Attributes).getChecksum().toElement()
	return unquoteETag(p.ETag) == part.ETag && !slices.ContainsFunc(p.Checksums, func(listed element) bool {
		isChecksum := strings.HasPrefix(listed.XMLName.Local, "Checksum") && listed.Value != ""
		return isChecksum && (stored == nil || listed.XMLName.Local != stored.XMLName.Local || listed.Value != stored.Value)
	})
}

// computeObjectChecksum returns the zero checksum if neither the upload nor its completion names an algorithm.
func (r *request) computeObjectChecksum(upload names.Upload, parts []names.Part, expected checksum) (combined checksum, _ error) {
	algorithm, err := getUploadAlgorithm(upload)
	if algorithm = cmp.Or(algorithm, expected.algorithm); err != nil || algorithm == nil {
		return combined, err
	}
	requestedType := r.header[headerChecksumType]
	checksumType, err := algorithm.selectType(cmp.Or(attributes(upload.Attributes).getValue(headerChecksumType), requestedType))
	if err != nil {
		return combined, err
	}
	if requestedType != "" && requestedType != checksumType {
		return combined, newBadRequest("BadDigest", "%s is %q, but the upload uses %s", headerChecksumType, requestedType, checksumType)
	}
	if combined, err = algorithm.combineParts(parts, checksumType); err != nil {
		return combined, err
	}
	digest, _, _ := strings.Cut(combined.value, "-")
	if expected.algorithm != nil && expected != combined && expected != (checksum{algorithm, digest}) {
		return combined, newChecksumMismatch(combined)
	}
	return combined, nil
}

// findCompletedObject answers a client that repeats a completion whose response it did not get.
func (r *request) findCompletedObject(etag string) (names.Object, error) {
	uploadID := r.query["uploadId"]
	// The completion may have reached only this site so far. A write to its row returns once both sites have it.
	if err := r.named.AbortUpload(r.ctx, r.bucket, r.key, uploadID); err != nil && !errors.Is(err, names.ErrUploadNotFound) {
		return names.Object{}, err
	}
	object, err := r.loadObject()
	if errors.Is(err, names.ErrObjectNotFound) || err == nil && (object.ETag != etag || attributes(object.Attributes).getValue(attributeUploadID) != uploadID) {
		err = names.ErrUploadNotFound
	}
	return object, err
}
