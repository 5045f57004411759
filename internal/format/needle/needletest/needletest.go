// Package needletest builds needle records for tests.
package needletest

import (
	"bytes"
	"math/rand/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/needle"
)

// GenerateContent returns incompressible bytes that depend only on seed.
func GenerateContent(seed uint64, length int) []byte {
	var key [32]byte
	for index := range 8 {
		key[index] = byte(seed >> (8 * index))
	}
	content := make([]byte, length)
	_, _ = rand.NewChaCha8(key).Read(content)
	return content
}

// NewRecordBuilder returns a record builder of an object with the given content.
func NewRecordBuilder(content []byte, mediaType string) *needle.RecordBuilder {
	builder := needle.NewRecordBuilder(len(content), mediaType)
	_ = builder.FillContent(bytes.NewReader(content), len(content)) // a bytes.Reader cannot fail
	return builder
}

// BuildRecord returns the padded record of an object, in aligned memory that needs no release.
func BuildRecord(key cluster.NeedleKey, salt uint32, content []byte) []byte {
	return NewRecordBuilder(content, "").Bind(key, salt).Bytes
}
