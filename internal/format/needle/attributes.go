package needle

import (
	"fmt"

	"github.com/mipic/haystore/internal/cluster"
)

// AttributeType identifies an attribute. Readers skip the types that they do not know.
type AttributeType uint8

// The attribute types. Their numbers are stored.
const (
	// AttributeEarlierAttempts has the format of EncodeAttempts.
	AttributeEarlierAttempts AttributeType = 1
)

const (
	// MaxAttributeLength bounds a record's encoded attributes.
	MaxAttributeLength = 8 << 10
	// attributePrefixSize covers an attribute's type (1) and the length of its value (2).
	attributePrefixSize = 3
	// attributesIndex replaces the chunk index in the binding of the attributes' sum.
	attributesIndex = -2
)

// Attributes is an encoded list with at most one value of each type. Records may have one from cluster version 4 on.
type Attributes []byte

// cutAttribute splits off the first attribute. first is empty if a is empty or truncated.
func (a Attributes) cutAttribute() (first, rest Attributes) {
	if len(a) >= attributePrefixSize {
		if length := attributePrefixSize + int(endian.Uint16(a[1:])); length <= len(a) {
			return a[:length], a[length:]
		}
	}
	return nil, nil
}

// FindValue returns the value of an attribute, which aliases a, or nil.
func (a Attributes) FindValue(attributeType AttributeType) []byte {
	for first, rest := a.cutAttribute(); len(first) > 0; first, rest = rest.cutAttribute() {
		if AttributeType(first[0]) == attributeType {
			return first[attributePrefixSize:]
		}
	}
	return nil
}

// SetAttribute replaces an attribute of the records that Bind returns from now on. An empty value removes it.
func (b *RecordBuilder) SetAttribute(attributeType AttributeType, value []byte) error {
	edited := b.attributes.replaceValue(attributeType, value)
	if len(edited) > MaxAttributeLength-maxEarlierAttemptsLength {
		return fmt.Errorf("attributes have %d bytes, expected at most %d", len(edited), MaxAttributeLength-maxEarlierAttemptsLength)
	}
	b.setAttributes(edited)
	return nil
}

func (b *RecordBuilder) setAttributes(attributes Attributes) {
	b.attributes, b.Header.Layout.AttributeLength = attributes, len(attributes)
}

func (a Attributes) replaceValue(attributeType AttributeType, value []byte) (edited Attributes) {
	for first, rest := a.cutAttribute(); len(first) > 0; first, rest = rest.cutAttribute() {
		if AttributeType(first[0]) != attributeType {
			edited = append(edited, first...)
		}
	}
	if len(value) > 0 {
		edited = append(endian.AppendUint16(append(edited, byte(attributeType)), uint16(len(value))), value...)
	}
	return edited
}

// LocateAttributes returns the span of the attributes and their sum, which is empty if the record has none.
func (l Layout) LocateAttributes() Span {
	span := Span{Offset: l.LocateMediaType().End()}
	if l.AttributeLength > 0 {
		span.Length = l.AttributeLength + SumSize
	}
	return span
}

// VerifyAttributes verifies and returns the attributes, which alias data. data must start at l.LocateAttributes().Offset.
func (l Layout) VerifyAttributes(key cluster.NeedleKey, data []byte) (Attributes, error) {
	return verifySection(key, data, l.AttributeLength, attributesIndex, "attributes")
}
