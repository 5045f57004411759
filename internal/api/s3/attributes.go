package s3

import (
	"maps"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/mipic/haystore/internal/gateway/names"
)

const (
	metadataPrefix        = "x-amz-meta-"
	headerContentType     = "content-type"
	headerContentEncoding = "content-encoding"
	headerCacheControl    = "cache-control"
	// attributeUploadID lets a repeated CompleteMultipartUpload recognize its object.
	attributeUploadID = "upload-id"

	defaultMediaType = "binary/octet-stream"
	// maxMetadataBytes bounds the names and values of user metadata, and maxStoredHeaderBytes all stored fields.
	maxMetadataBytes     = 2 << 10
	maxStoredHeaderBytes = 8 << 10
)

// storedHeaders are kept with an object, besides its user metadata.
var storedHeaders = []string{headerCacheControl, "content-disposition", headerContentEncoding, "content-language", headerContentType, "expires"}

// field is a header field with a lowercase name, or a query parameter.
type field struct{ name, value string }

func sortFields(fields []field) {
	slices.SortFunc(fields, func(left, right field) int { return strings.Compare(left.name, right.name) })
}

func checkField(checked field) error {
	if !httpguts.ValidHeaderFieldName(checked.name) || !httpguts.ValidHeaderFieldValue(checked.value) {
		return newInvalidArgument("%q is not a valid header name, or its value has a control character", checked.name)
	}
	return nil
}

// attributes is the stored form of the fields of an object, an upload or a part: one line "name:value\n" for each.
type attributes []byte

func (a attributes) appendField(name, value string) attributes {
	return append(slices.Clip(a), name+":"+value+"\n"...)
}

func (a attributes) appendChecksum(stored checksum) attributes {
	if stored.algorithm == nil {
		return a
	}
	return a.appendField(stored.algorithm.header, stored.value)
}

func (a attributes) iterateFields(yield func(name, value string) bool) {
	for line := range strings.Lines(string(a)) {
		if name, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ":"); !yield(name, value) {
			return
		}
	}
}

func (a attributes) getValue(requestedName string) string {
	for name, value := range a.iterateFields {
		if name == requestedName {
			return value
		}
	}
	return ""
}

func (a attributes) getChecksum() checksum {
	for name, value := range a.iterateFields {
		for _, algorithm := range checksumAlgorithms {
			if name == algorithm.header {
				return checksum{algorithm, value}
			}
		}
	}
	return checksum{}
}

// isMetadata selects the fields that a client sets, and that reads return.
func isMetadata(name string) bool {
	return strings.HasPrefix(name, metadataPrefix) || slices.Contains(storedHeaders, name)
}

// splitMetadata returns the fields that isMetadata selects, and the gateway's own.
func (a attributes) splitMetadata() (metadata, others attributes) {
	for name, value := range a.iterateFields {
		if isMetadata(name) {
			metadata = metadata.appendField(name, value)
		} else {
			others = others.appendField(name, value)
		}
	}
	return metadata, others
}

// parseMetadata returns the stored headers and the user metadata of a new object.
func (r *request) parseMetadata() (metadata attributes, _ error) {
	userBytes := 0
	for _, name := range slices.Sorted(maps.Keys(r.header)) {
		value := r.header[name]
		if name == headerContentEncoding {
			value = removeChunkedEncoding(value)
		}
		if suffix, isUserMetadata := strings.CutPrefix(name, metadataPrefix); isUserMetadata {
			userBytes += len(suffix) + len(value)
		} else if !isMetadata(name) || value == "" || name == headerCacheControl && value == names.CopyableDefaultCacheControl {
			continue
		}
		if err := checkField(field{name, value}); err != nil {
			return nil, err
		}
		metadata = metadata.appendField(name, value)
	}
	if userBytes > maxMetadataBytes || len(metadata) > maxStoredHeaderBytes {
		return nil, newBadRequest("MetadataTooLarge", "user metadata has %d bytes and all stored headers %d, expected at most %d and %d",
			userBytes, len(metadata), maxMetadataBytes, maxStoredHeaderBytes)
	}
	return metadata, nil
}

// removeChunkedEncoding drops the member of Content-Encoding that describes only the request.
func removeChunkedEncoding(encodings string) string {
	members := slices.DeleteFunc(strings.Split(encodings, ","), func(member string) bool { return strings.EqualFold(strings.TrimSpace(member), "aws-chunked") })
	return strings.TrimSpace(strings.Join(members, ","))
}
