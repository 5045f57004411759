package codec

import (
	"reflect"
	"strconv"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
)

// GetFieldVersion returns the cluster version in a field's since tag, or zero.
func GetFieldVersion(field reflect.StructField) cluster.Version {
	version, _ := strconv.ParseUint(field.Tag.Get("since"), 10, 8)
	return cluster.Version(version)
}

// EncodeAtVersion encodes value without the fields that were added after version, which must be omitempty.
func EncodeAtVersion(value any, version cluster.Version) ([]byte, error) {
	encoded, err := cbor.Marshal(value)
	if err != nil || version >= cluster.NewestVersion {
		return encoded, err
	}
	clone := reflect.New(reflect.TypeOf(value))
	if err := DecodeRecord(encoded, clone.Interface()); err != nil {
		return nil, err
	}
	clearNewerFields(clone, version)
	return cbor.Marshal(clone.Interface())
}

// ClearNewerFields zeroes the fields within *pointer that were added after version.
func ClearNewerFields(pointer any, version cluster.Version) {
	if version < cluster.NewestVersion {
		clearNewerFields(reflect.ValueOf(pointer), version)
	}
}

func clearNewerFields(value reflect.Value, version cluster.Version) {
	switch value.Kind() {
	case reflect.Pointer:
		clearNewerFields(value.Elem(), version)
	case reflect.Slice, reflect.Array:
		for index := range value.Len() {
			clearNewerFields(value.Index(index), version)
		}
	case reflect.Map:
		for key, element := range value.Seq2() {
			settable := reflect.New(element.Type()).Elem()
			settable.Set(element)
			clearNewerFields(settable, version)
			value.SetMapIndex(key, settable)
		}
	case reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if GetFieldVersion(field) > version {
				fieldValue.SetZero()
			} else if field.IsExported() || field.Anonymous {
				clearNewerFields(fieldValue, version)
			}
		}
	default:
	}
}
