// Package schematest checks the types that are serialized into messages and stored records.
package schematest

import (
	"reflect"
	"slices"
	"strings"
)

// FindUntaggedFields returns the fields reachable from root whose serialized name would follow their Go name.
// tagKeys lists the struct tags that the encoder consults, in order: "cbor", "json" for CBOR, or only "json".
func FindUntaggedFields(root reflect.Type, tagKeys ...string) []string {
	var untagged []string
	isVisited := map[reflect.Type]bool{}
	var visitType func(reflect.Type)
	visitType = func(current reflect.Type) {
		if isVisited[current] {
			return
		}
		isVisited[current] = true
		switch current.Kind() {
		case reflect.Pointer, reflect.Slice, reflect.Array, reflect.Map:
			visitType(current.Elem())
		case reflect.Struct:
			needsNames := !slices.Contains(tagKeys, "cbor") || !isEncodedAsArray(current)
			for field := range current.Fields() {
				name := getTagName(field, tagKeys)
				if name == "-" || !field.IsExported() && !field.Anonymous {
					continue
				}
				isFlattened := field.Anonymous && field.Type.Kind() == reflect.Struct
				if name == "" && needsNames && !isFlattened {
					untagged = append(untagged, current.String()+"."+field.Name)
				}
				visitType(field.Type)
			}
		default:
		}
	}
	visitType(root)
	return untagged
}

func getTagName(field reflect.StructField, tagKeys []string) string {
	for _, key := range tagKeys {
		if tag := field.Tag.Get(key); tag != "" {
			name, _, _ := strings.Cut(tag, ",")
			return name
		}
	}
	return ""
}

func isEncodedAsArray(structType reflect.Type) bool {
	marker, exists := structType.FieldByName("_")
	return exists && len(marker.Index) == 1 && strings.Contains(marker.Tag.Get("cbor"), "toarray")
}
