// Package storedheaders encodes the header fields of an upload that reads return.
package storedheaders

import (
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
)

const (
	// MetadataPrefix begins the name of each field that holds an application's metadata.
	MetadataPrefix = "Haystore-Meta-"
	// s3MetadataPrefix is accepted too, for applications that come from S3.
	s3MetadataPrefix = "X-Amz-Meta-"
	// MaxMetadataBytes bounds the names after their prefix, and the values.
	MaxMetadataBytes = 2 << 10
	// MaxLength bounds Fields, so that a response's header fits the 4 KiB that nginx buffers by default.
	MaxLength = 3 << 10
	// MaxFieldCount keeps a response within the 100 fields that Python's clients and HAProxy accept by default.
	MaxFieldCount = 64
)

// Fields has "\nName:value" for each field, in the order of the canonical names.
type Fields string

// IsStored reports whether a field with this canonical name is kept with the object.
func IsStored[Name string | []byte](name Name) bool {
	return string(name) == "Content-Disposition" || string(name) == "Content-Encoding" || getPrefixLength(name) > 0
}

func getPrefixLength[Name string | []byte](name Name) int {
	for _, prefix := range [...]string{MetadataPrefix, s3MetadataPrefix} {
		if len(name) >= len(prefix) && string(name[:len(prefix)]) == prefix {
			return len(prefix)
		}
	}
	return 0
}

// Encode validates header, whose names are canonical. It joins repeated fields with commas.
func Encode(header http.Header) (Fields, error) {
	if len(header) > MaxFieldCount {
		return "", fmt.Errorf("the upload has %d stored headers, expected at most %d", len(header), MaxFieldCount)
	}
	var encoded strings.Builder
	metadataBytes := 0
	for _, name := range slices.Sorted(maps.Keys(header)) {
		value := strings.Join(header[name], ", ")
		if !IsStored(name) {
			return "", fmt.Errorf("header %q cannot be stored, expected Content-Disposition, Content-Encoding or %sNAME", name, MetadataPrefix)
		}
		if !httpguts.ValidHeaderFieldName(name) || !httpguts.ValidHeaderFieldValue(value) {
			return "", fmt.Errorf("header %q has an invalid name, or a control character in its value", name)
		}
		if prefixLength := getPrefixLength(name); prefixLength > 0 {
			metadataBytes += len(name) - prefixLength + len(value)
		}
		encoded.WriteString("\n" + name + ":" + value)
	}
	if metadataBytes > MaxMetadataBytes || encoded.Len() > MaxLength {
		return "", fmt.Errorf("metadata has %d bytes and all stored headers have %d, expected at most %d and %d", metadataBytes, encoded.Len(), MaxMetadataBytes, MaxLength)
	}
	return Fields(encoded.String()), nil
}

// IterateFields yields each name and value.
func (f Fields) IterateFields(yield func(name, value string) bool) {
	for line := range strings.SplitSeq(string(f), "\n") {
		if name, value, isField := strings.Cut(line, ":"); isField && !yield(name, value) {
			return
		}
	}
}

// SplitSection splits a needle's media-type section: a media type, any Fields, and padding of zeros.
func SplitSection(section string) (mediaType string, _ Fields) {
	section = strings.TrimRight(section, "\x00")
	mediaType, _, _ = strings.Cut(section, "\n")
	return mediaType, Fields(section[len(mediaType):])
}
