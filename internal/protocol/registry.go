package protocol

import (
	"reflect"
	"slices"
	"sync"
)

// Schema is a method with the types of its messages.
type Schema struct {
	Descriptor
	Request, Response reflect.Type
}

var registry struct {
	sync.Mutex
	schemas []Schema
}

func declareMethod[Request, Response any](descriptor Descriptor) Method[Request, Response] {
	registry.Lock()
	defer registry.Unlock()
	registry.schemas = append(registry.schemas, Schema{descriptor, reflect.TypeFor[Request](), reflect.TypeFor[Response]()})
	return Method[Request, Response]{descriptor}
}

// ListSchemas returns every method that the program has declared, for the tests that pin the wire format.
func ListSchemas() []Schema {
	registry.Lock()
	defer registry.Unlock()
	return slices.Clone(registry.schemas)
}
