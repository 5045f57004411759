package names

import (
	"encoding/binary"
	"fmt"
	"reflect"
	"strings"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/format/objectid"
	"github.com/mipic/haystore/internal/protocol"
)

// The first byte of a row's key. Integers are big-endian. An upload and its parts have the hash of their object's key.
const (
	prefixBucket = protocol.BucketRowPrefix // name; the tag is a random revision
	prefixFence  = 'f'                      // bucket ID, home site; the tag is the last generation whose writes are refused
	prefixObject = protocol.ObjectRowPrefix // bucket name, 0, name; the tag is the ETag
	prefixPart   = 'p'                      // upload ID, part number; the tag is the object ID
	prefixUpload = 'u'                      // bucket ID, name, 0, upload ID
	prefixSweep  = protocol.SweepRowPrefix  // random text; the tag is a random revision
	// These exist only while a bucket has a Source. A backup scans the markers after the objects that they replace.
	prefixBackfill = 'j'                      // Source.BackfillID; the tag is a random revision
	prefixMarker   = protocol.MarkerRowPrefix // bucket name, 0, Source.ID, name; it has the hash of its object's key
)

// uploadIDLength is that of 16 bytes in hexadecimal.
const uploadIDLength = 32

// RecordTypes lists the values that are stored as CBOR, for the tests that pin their format.
var RecordTypes = map[string]reflect.Type{"RowValue": reflect.TypeFor[rowValue]()}

// rowValue is the value of every kind of row.
type rowValue struct {
	UnixMilli int64 `cbor:"1,keyasint"`
	// Attributes holds the settings of a bucket.
	Attributes []byte `cbor:"2,keyasint,omitempty"`
	Size       int64  `cbor:"3,keyasint,omitempty"`
	BucketID   uint64 `cbor:"4,keyasint,omitempty"`
	Generation uint64 `cbor:"5,keyasint,omitempty"`
	Tenant     string `cbor:"6,keyasint,omitempty"`
	// ETag is set only in a part.
	ETag string `cbor:"7,keyasint,omitempty"`
	// These are the Properties of an object or an upload.
	ACL          ACL    `cbor:"8,keyasint,omitempty" since:"6"`
	StorageClass string `cbor:"9,keyasint,omitempty" since:"6"`
	Tags         []Tag  `cbor:"10,keyasint,omitempty" since:"6"`
	// Source is set only in a bucket, and IsCopy only in an object.
	Source *Source `cbor:"20,keyasint,omitempty" since:"6"`
	IsCopy bool    `cbor:"21,keyasint,omitempty" since:"6"`
	// HasAllVersions is set only in a bucket.
	HasAllVersions bool `cbor:"22,keyasint,omitempty" since:"6"`
	// Lifecycle is set only in a bucket, and Sweep only in a sweep.
	Lifecycle LifecycleRules `cbor:"23,keyasint,omitempty" since:"6"`
	Sweep     *SweepProgress `cbor:"24,keyasint,omitempty" since:"6"`
}

// newRowValue returns the fields that an object and an upload share.
func newRowValue(writtenAt time.Time, attributes []byte, properties Properties) rowValue {
	return rowValue{UnixMilli: writtenAt.UnixMilli(), Attributes: attributes, ACL: properties.ACL, StorageClass: properties.StorageClass, Tags: properties.Tags}
}

func (v rowValue) getProperties() Properties {
	return Properties{ACL: v.ACL, StorageClass: v.StorageClass, Tags: v.Tags}
}

func encodeValue(value rowValue) []byte {
	encoded, _ := cbor.Marshal(value) // it has no field that can fail
	return encoded
}

func decodeValue(row protocol.TableRow) (value rowValue, err error) {
	err = codec.DecodeRecord(row.Value, &value)
	return value, err
}

func makeBucketKey(name string) []byte { return append([]byte{prefixBucket}, name...) }

func makeFenceKey(bucket Bucket, home cluster.Site) []byte {
	return append(binary.BigEndian.AppendUint64([]byte{prefixFence}, bucket.ID), byte(home))
}

func formatFenceTag(bucket Bucket) string { return fmt.Sprintf("%016x", bucket.Generation) }

func makeObjectKey(bucketName, name string) []byte {
	return []byte(string(prefixObject) + bucketName + "\x00" + name)
}

func makeUploadPrefix(bucket Bucket) []byte {
	return binary.BigEndian.AppendUint64([]byte{prefixUpload}, bucket.ID)
}

func makeUploadKey(bucket Bucket, name, uploadID string) []byte {
	return append(makeUploadPrefix(bucket), name+"\x00"+uploadID...)
}

func makePartPrefix(uploadID string) []byte { return append([]byte{prefixPart}, uploadID...) }

func makePartKey(uploadID string, number int) []byte {
	return binary.BigEndian.AppendUint16(makePartPrefix(uploadID), uint16(number))
}

func hashName(bucketName, name string) protocol.TableHash {
	return protocol.HashTableKey(makeObjectKey(bucketName, name))
}

func checkRange(argument string, value, minimum, maximum int) error {
	if value < minimum || value > maximum {
		return fmt.Errorf("%w: %s is %d, expected %d to %d", ErrInvalidArgument, argument, value, minimum, maximum)
	}
	return nil
}

// checkName refuses the zero byte, which separates the fields of a key.
func checkName(name string, maxBytes int) error {
	if strings.Contains(name, "\x00") {
		return fmt.Errorf("%w: the name contains a zero byte", ErrInvalidArgument)
	}
	return checkRange("the length of the name", len(name), 1, maxBytes)
}

func checkMetadata(etag string, attributes []byte) error {
	if err := checkRange("the length of the ETag", len(etag), 0, MaxETagBytes); err != nil {
		return err
	}
	return checkRange("the size of the attributes", len(attributes), 0, MaxAttributeBytes)
}

func checkTags(tags []Tag) error {
	byteCount := 0
	for _, tag := range tags {
		byteCount += len(tag.Key) + len(tag.Value)
	}
	return checkRange("the size of the tags", byteCount, 0, MaxTagBytes)
}

func encodeObject(bucket Bucket, object Object) protocol.TableRow {
	value := newRowValue(object.ModifiedAt, object.Attributes, object.Properties)
	value.Size, value.BucketID, value.IsCopy = object.Size, bucket.ID, object.IsCopy
	row := protocol.TableRow{Key: makeObjectKey(bucket.Name, object.Name), Tag: object.ETag, Value: encodeValue(value)}
	for _, id := range object.IDs {
		row.ObjectIDs = append(row.ObjectIDs, id.String())
	}
	return row
}

func decodeObject(name string, row protocol.TableRow) (_ Object, bucketID uint64, _ error) {
	value, err := decodeValue(row)
	if err != nil {
		return Object{}, 0, err
	}
	ids, err := parseObjectIDs(row)
	return Object{
		Name: name, IDs: ids, Size: value.Size, ETag: row.Tag, Attributes: value.Attributes, Properties: value.getProperties(), ModifiedAt: time.UnixMilli(value.UnixMilli),
		IsCopy: value.IsCopy,
	}, value.BucketID, err
}

func parseObjectIDs(row protocol.TableRow) (ids []objectid.ID, _ error) {
	for _, text := range row.ObjectIDs {
		id, err := objectid.Parse(text)
		if err != nil {
			// Not wrapped: objectid.ErrMalformed would count as evidence of absence.
			return nil, fmt.Errorf("a row of the name table has an invalid object ID: %s", err.Error())
		}
		ids = append(ids, id)
	}
	return ids, nil
}
