package schematest

import (
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFindUntaggedFields(t *testing.T) {
	type inner struct {
		Unnamed int `cbor:",omitempty"`
		Named   int `json:"named"`
	}
	type outer struct {
		Bare   int
		Nested map[string][]*inner `cbor:"Nested"`
	}
	root := reflect.TypeFor[outer]()
	require.Equal(t, []string{"schematest.outer.Bare", "schematest.inner.Unnamed"}, FindUntaggedFields(root, "cbor", "json"))
	require.Len(t, FindUntaggedFields(root, "json"), 3)
}
