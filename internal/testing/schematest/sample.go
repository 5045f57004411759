package schematest

import (
	"fmt"
	"math"
	"reflect"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/mipic/haystore/internal/cluster"
)

// NewSample returns a value with every exported field set. Integers have their largest value, which shows their width.
func NewSample(sampleType reflect.Type) any {
	value := reflect.New(sampleType).Elem()
	fillValue(value)
	return value.Interface()
}

func fillValue(value reflect.Value) {
	switch kind := value.Kind(); {
	case kind == reflect.Struct:
		for field, fieldValue := range value.Fields() {
			if field.IsExported() || field.Anonymous {
				fillValue(fieldValue)
			}
		}
	case value.CanInt():
		value.SetInt(math.MaxInt64 >> (64 - value.Type().Bits()))
	case value.CanUint():
		value.SetUint(math.MaxUint64 >> (64 - value.Type().Bits()))
	case value.CanFloat():
		value.SetFloat(1.5)
	case kind == reflect.Bool:
		value.SetBool(true)
	case kind == reflect.String:
		value.SetString("text")
	case kind == reflect.Pointer:
		value.Set(reflect.New(value.Type().Elem()))
		fillValue(value.Elem())
	case kind == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), 1, 1))
		fillValue(value.Index(0))
	case value.Type() == reflect.TypeFor[cluster.StripeBounds](): // the width that every cluster version has
		for index := range cluster.NarrowWidth + 1 {
			fillValue(value.Index(index))
		}
	case kind == reflect.Array:
		for index := range value.Len() {
			fillValue(value.Index(index))
		}
	case kind == reflect.Map:
		value.Set(reflect.MakeMap(value.Type()))
		value.SetMapIndex(reflect.ValueOf(NewSample(value.Type().Key())), reflect.ValueOf(NewSample(value.Type().Elem())))
	default:
		panic(fmt.Sprintf("type %s has no fixed encoding", value.Type()))
	}
}

// FlattenCBOR returns a sorted line, of path and value, for each scalar in encoded. Each path starts with root.
func FlattenCBOR(root string, encoded []byte) ([]string, error) {
	var decoded any
	if err := cbor.Unmarshal(encoded, &decoded); err != nil {
		return nil, err
	}
	lines := appendLines(nil, root, decoded)
	slices.Sort(lines)
	return lines, nil
}

func appendLines(lines []string, path string, item any) []string {
	switch item := item.(type) {
	case map[any]any:
		for key, element := range item {
			lines = appendLines(lines, fmt.Sprintf("%s.%v", path, key), element)
		}
	case []any:
		for index, element := range item {
			lines = appendLines(lines, fmt.Sprintf("%s[%d]", path, index), element)
		}
	case []byte:
		lines = append(lines, fmt.Sprintf("%s = h'%x'", path, item))
	case uint64:
		lines = append(lines, fmt.Sprintf("%s = %#x", path, item))
	default:
		lines = append(lines, fmt.Sprintf("%s = %#v", path, item))
	}
	return lines
}
