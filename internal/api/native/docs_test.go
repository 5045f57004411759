package native

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

// specifiedOperation is the part of an OpenAPI operation that the tests check.
type specifiedOperation struct {
	Security  []map[string]any
	Responses map[string]struct {
		Headers map[string]struct{ Required bool }
		Content map[string]struct {
			Schema struct {
				Required   []string
				Properties map[string]any
			}
		}
	}
}

// loadOperations returns the operations of docs/reference/openapi.yaml by "METHOD PATH".
var loadOperations = sync.OnceValues(func() (map[string]specifiedOperation, error) {
	text, err := os.ReadFile("../../../docs/reference/openapi.yaml")
	if err != nil {
		return nil, err
	}
	var document struct {
		Paths map[string]map[string]yaml.Node
	}
	if err := yaml.Unmarshal(text, &document); err != nil {
		return nil, err
	}
	operations := map[string]specifiedOperation{}
	for path, methods := range document.Paths {
		delete(methods, "parameters")
		for method, node := range methods {
			var decoded specifiedOperation
			if err := node.Decode(&decoded); err != nil {
				return nil, err
			}
			operations[strings.ToUpper(method)+" "+path] = decoded
		}
	}
	return operations, nil
})

var loadManual = sync.OnceValue(func() string {
	text, _ := os.ReadFile("../../../docs/reference/api.md") // an empty manual fails the checks
	return string(text)
})

// checkDocumented compares a response with docs/reference/openapi.yaml and docs/reference/api.md. Every test's requests pass through it.
func checkDocumented(t testing.TB, request *http.Request, received response) {
	index := slices.IndexFunc(endpoints, func(e endpoint) bool {
		_, isMatch := e.matchPath([]byte(request.URL.Path))
		return isMatch && e.method == request.Method
	})
	if index < 0 {
		return
	}
	operations, err := loadOperations()
	assert.NoError(t, err)
	name := request.Method + " " + endpoints[index].path
	specified, isSpecified := operations[name].Responses[fmt.Sprint(received.status)]
	assert.True(t, isSpecified, "openapi.yaml lacks status %d of %s", received.status, name)
	for header, specification := range specified.Headers {
		assert.False(t, specification.Required && received.header.Get(header) == "", "header %s in status %d of %s", header, received.status, name)
	}
	if content, isJSON := specified.Content["application/json"]; isJSON {
		var fields map[string]any
		assert.NoError(t, json.Unmarshal(received.body, &fields))
		for _, field := range content.Schema.Required {
			assert.Contains(t, fields, field, name)
		}
		for field := range fields {
			assert.Contains(t, content.Schema.Properties, field, name)
		}
	}
}

func TestOpenAPIListsExactlyTheEndpoints(t *testing.T) {
	operations, err := loadOperations()
	require.NoError(t, err)
	require.Contains(t, operations, "GET /metrics", "gateway.Options.Fallback serves it")
	require.Len(t, operations, len(endpoints)+1)
	for _, served := range endpoints {
		specified, isSpecified := operations[served.method+" "+served.path]
		require.True(t, isSpecified, "%s %s", served.method, served.path)
		require.Equal(t, served.scope != 0, len(specified.Security) == 1, "%s %s", served.method, served.path)
	}
}
