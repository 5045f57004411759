package s3

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"strings"
	"time"
	"unicode/utf8"
)

const (
	xmlMediaType = "application/xml"
	xmlNamespace = "http://s3.amazonaws.com/doc/2006-03-01/"
	// maxListBytes holds 1,000 escaped keys, or 10,000 parts with checksums.
	maxListBytes = 6 << 20
	// maxConfigurationBytes bounds the other XML bodies.
	maxConfigurationBytes = 64 << 10
	// maxElementCount holds 10,000 parts with every checksum. maxAttributeCount also holds a key of equals signs.
	maxElementCount, maxElementDepth, maxAttributeCount = 100_000, 8, 2048
)

func newMalformedXML(format string, arguments ...any) error {
	return newBadRequest("MalformedXML", format, arguments...)
}

// boundedTokenReader bounds the memory that the structure of a document takes.
type boundedTokenReader struct {
	source              *xml.Decoder
	depth, elementCount int
}

// Token implements xml.TokenReader.
func (b *boundedTokenReader) Token() (xml.Token, error) {
	token, err := b.source.RawToken()
	switch token.(type) {
	case xml.StartElement:
		b.depth++
		b.elementCount++
	case xml.EndElement:
		b.depth--
	}
	if b.depth > maxElementDepth || b.elementCount > maxElementCount {
		return nil, fmt.Errorf("it has more than %d elements or %d levels", maxElementCount, maxElementDepth)
	}
	return token, err
}

// decodeXML parses a document whose root element is rootName.
func decodeXML(encoded []byte, rootName string, document any) error {
	// The decoder allocates for all attributes of a tag before it returns any. No tag contains "<".
	for segment := range bytes.SplitSeq(encoded, []byte("<")) {
		if bytes.Count(segment, []byte("=")) > maxAttributeCount {
			return newMalformedXML("a tag and its text contain more than %d equals signs", maxAttributeCount)
		}
	}
	decoder := xml.NewTokenDecoder(&boundedTokenReader{source: xml.NewDecoder(bytes.NewReader(encoded))})
	for {
		token, err := decoder.Token()
		root, isElement := token.(xml.StartElement)
		if err != nil || isElement && root.Name.Local != rootName {
			return newMalformedXML("the body must be an XML document with the root element %s", rootName)
		}
		if !isElement {
			continue
		}
		if err := decoder.DecodeElement(document, &root); err != nil {
			return newMalformedXML("%s is invalid: %.200v", rootName, err)
		}
		return nil
	}
}

// readXML reads, verifies and parses the request's body.
func (r *request) readXML(rootName string, limit int64, document any) error {
	encoded, err := r.readDocument(limit)
	if err != nil {
		return err
	}
	return decodeXML(encoded, rootName, document)
}

func encodeXML(root xml.Name, document any) []byte {
	encoded := bytes.NewBufferString(xml.Header)
	_ = xml.NewEncoder(encoded).EncodeElement(document, xml.StartElement{Name: root}) // documents hold only strings and numbers
	return encoded.Bytes()
}

func (r *request) respondXML(rootName string, document any) error {
	return r.respondDocument(xmlMediaType, encodeXML(xml.Name{Space: xmlNamespace, Local: rootName}, document))
}

// element is an XML element with a variable name.
type element struct {
	XMLName xml.Name
	Value   string `xml:",chardata"`
}

// keyText is a key or a part of one. encoding/xml would replace its control characters, and so name another key.
type keyText string

// MarshalXML implements xml.Marshaler.
func (k keyText) MarshalXML(encoder *xml.Encoder, start xml.StartElement) error {
	var escaped []byte
	for _, character := range k {
		if character < ' ' || strings.ContainsRune("<>&\ufffe\uffff", character) {
			escaped = fmt.Appendf(escaped, "&#x%X;", character)
		} else {
			escaped = utf8.AppendRune(escaped, character)
		}
	}
	return encoder.EncodeElement(struct {
		Text []byte `xml:",innerxml"`
	}{escaped}, start)
}

// formatTimestamp has whole seconds, because clients compare it with Last-Modified.
func formatTimestamp(instant time.Time) string {
	return instant.UTC().Truncate(time.Second).Format("2006-01-02T15:04:05.000Z")
}

// owner describes a tenant.
type owner struct{ ID, DisplayName string }

func newOwner(tenant string) *owner { return &owner{tenant, tenant} }
