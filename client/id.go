package client

import (
	"fmt"
	"hash"
	"hash/crc32"
	"io"
	"regexp"
	"strings"

	"github.com/mipic/haystore/internal/format/objectid"
)

// ID names an object. Whoever knows it can read the object. Store it as a string of at most 64 characters.
type ID string

// urlPrefix is what may precede the API's path: a scheme, a host and a proxy's path, but no cell of a table.
var urlPrefix = regexp.MustCompile(`^[^\s,;|"?#]*$`)

// ParseID accepts one ID or one object's URL, in either case, with or without a file extension.
func ParseID(text string) (ID, error) {
	name, isValid := strings.ToLower(strings.TrimSpace(text)), true
	if prefix, rest, isURL := strings.Cut(name, objectsPath+"/"); isURL {
		end := strings.IndexAny(rest+"?", "?#")
		name = rest[:end]
		isValid = urlPrefix.MatchString(prefix) && !strings.HasPrefix(prefix, "s3://") && !objectid.Pattern.MatchString(prefix+rest[end:])
	}
	name, extension, _ := strings.Cut(name, ".")
	isOutsideExtension := func(r rune) bool { return (r < 'a' || r > 'z') && (r < '0' || r > '9') }
	if _, err := objectid.Parse(name); err != nil || !isValid || strings.ContainsFunc(extension, isOutsideExtension) {
		return "", fmt.Errorf("%w: %.200q", ErrInvalidID, text)
	}
	return ID(name), nil
}

// GetSize returns the object's size, which the ID records, or 0 if the ID is invalid.
func (id ID) GetSize() int64 {
	decoded, _ := id.decode()
	return decoded.Size
}

// Verify returns ErrChecksum unless content has the size and CRC32C that the ID records.
// It does not contact the cluster.
func (id ID) Verify(content io.Reader) error {
	checksum := newChecksum()
	size, err := io.Copy(checksum, io.LimitReader(content, id.GetSize()+1)) // the limit also sizes the buffer
	if err != nil {
		return err
	}
	return id.checkContent(size, checksum.Sum32())
}

func (id ID) checkContent(size int64, checksum uint32) error {
	decoded, err := id.decode()
	if err == nil && (size != decoded.Size || checksum != decoded.Checksum) {
		return fmt.Errorf("%w: content has size %d and CRC32C %08x, ID has %d and %08x",
			ErrChecksum, size, checksum, decoded.Size, decoded.Checksum)
	}
	return err
}

func (id ID) decode() (objectid.ID, error) {
	decoded, err := objectid.Parse(string(id))
	if err != nil {
		return decoded, fmt.Errorf("%w: %q", ErrInvalidID, id)
	}
	return decoded, nil
}

func (id ID) getPath() string { return objectsPath + "/" + string(id) }

func newChecksum() hash.Hash32 { return crc32.New(crc32.MakeTable(crc32.Castagnoli)) }
