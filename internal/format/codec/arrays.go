package codec

import (
	"fmt"
	"reflect"
	"slices"
	"sync"

	"github.com/fxamacker/cbor/v2"
)

// The CBOR library cuts or pads an array to fit a Go array, and has no option against that. So input for a type that
// contains arrays is decoded a second time, into a derived type that has slices in their positions and skips the rest.

// shape locates the arrays within a type.
type shape struct {
	derived reflect.Type
	// arrayLength is zero unless the type itself is an array.
	arrayLength int
	// element is set for a collection, and an entry of fields for a struct's field, if it contains an array.
	element *shape
	fields  []*shape
}

// skipped consumes any CBOR item.
type skipped struct{}

func (*skipped) UnmarshalCBOR([]byte) error { return nil }

var shapes sync.Map // reflect.Type to *shape

func checkArrayLengths(encoded []byte, root reflect.Type) error {
	cached, exists := shapes.Load(root)
	if !exists {
		cached, _ = shapes.LoadOrStore(root, deriveShape(root))
	}
	rootShape := cached.(*shape)
	if rootShape == nil {
		return nil
	}
	decoded := reflect.New(rootShape.derived)
	if err := lenientMode.Unmarshal(encoded, decoded.Interface()); err != nil {
		return err
	}
	return rootShape.checkValue(decoded.Elem())
}

// deriveShape returns nil for a type without arrays. The type must not be recursive.
func deriveShape(original reflect.Type) *shape {
	if reflect.PointerTo(original).Implements(reflect.TypeFor[cbor.Unmarshaler]()) { // it checks its own input
		return nil
	}
	switch kind := original.Kind(); kind {
	case reflect.Pointer:
		return deriveShape(original.Elem())
	case reflect.Struct:
		return deriveStructShape(original)
	case reflect.Array:
		if original.Elem().Kind() == reflect.Uint8 {
			return &shape{derived: reflect.TypeFor[[]byte](), arrayLength: original.Len()}
		}
		element := deriveShape(original.Elem())
		return &shape{derived: reflect.SliceOf(element.getDerivedType()), arrayLength: original.Len(), element: element}
	case reflect.Slice:
		if element := deriveShape(original.Elem()); element != nil {
			return &shape{derived: reflect.SliceOf(element.derived), element: element}
		}
	case reflect.Map:
		if element := deriveShape(original.Elem()); element != nil {
			return &shape{derived: reflect.MapOf(original.Key(), element.derived), element: element}
		}
	default:
	}
	return nil
}

func deriveStructShape(original reflect.Type) *shape {
	var result shape
	var derivedFields []reflect.StructField
	for _, field := range reflect.VisibleFields(original) {
		derived := reflect.StructField{Name: field.Name, PkgPath: field.PkgPath, Type: field.Type, Tag: field.Tag}
		var fieldShape *shape
		switch {
		case field.Name == "_" && len(field.Index) == 1: // carries the option toarray
		case !field.IsExported() || field.Anonymous && field.Type.Kind() == reflect.Struct:
			continue
		default:
			fieldShape = deriveShape(field.Type)
			derived.Type = fieldShape.getDerivedType()
		}
		derivedFields, result.fields = append(derivedFields, derived), append(result.fields, fieldShape)
	}
	if !slices.ContainsFunc(result.fields, func(field *shape) bool { return field != nil }) {
		return nil
	}
	result.derived = reflect.StructOf(derivedFields)
	return &result
}

func (s *shape) getDerivedType() reflect.Type {
	if s == nil {
		return reflect.TypeFor[skipped]()
	}
	return s.derived
}

// checkValue accepts an absent array, like any other absent field.
func (s *shape) checkValue(value reflect.Value) (err error) {
	switch {
	case s == nil:
	case value.Kind() == reflect.Struct:
		for index := 0; index < len(s.fields) && err == nil; index++ {
			err = s.fields[index].checkValue(value.Field(index))
		}
	case s.arrayLength != 0 && !value.IsNil() && value.Len() != s.arrayLength:
		err = fmt.Errorf("array has %d elements, expected %d", value.Len(), s.arrayLength)
	case s.element != nil:
		for _, element := range value.Seq2() {
			if err = s.element.checkValue(element); err != nil {
				break
			}
		}
	}
	return err
}
