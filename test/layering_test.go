package test

import (
	"go/parser"
	"go/token"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

// layer is a row of the code map in docs/design/architecture.md. A package belongs to the longest prefix in the map.
type layer struct {
	name     string
	prefixes []string
}

// The rows of the code map that have rules of their own.
const (
	rolesLayer     = "roles"
	transportLayer = "transport"
	testLayer      = "test support"
)

// loadLayers returns the code map from the top down.
func loadLayers(t *testing.T) (layers []layer) {
	_, section, _ := strings.Cut(string(harness.ReadFileContent(t, "../docs/design/architecture.md")), "\n## Code map\n")
	for line := range strings.Lines(section) {
		if cells := strings.Split(line, "|"); len(cells) == 4 && strings.Contains(cells[2], "`") {
			row := layer{name: strings.TrimSpace(cells[1])}
			for index, text := range strings.Split(cells[2], "`") {
				if index%2 == 1 {
					row.prefixes = append(row.prefixes, text)
				}
			}
			layers = append(layers, row)
		}
	}
	return layers
}

// findLayer returns -1 for a package that the map lacks.
func findLayer(layers []layer, packagePath string) (index int, prefix string) {
	for prefix = strings.TrimPrefix(packagePath, "internal/"); prefix != "."; prefix = path.Dir(prefix) {
		if index = slices.IndexFunc(layers, func(row layer) bool { return slices.Contains(row.prefixes, prefix) }); index >= 0 {
			return index, prefix
		}
	}
	return -1, ""
}

// loadImports returns the imports of each package, without those of its tests.
func loadImports(t *testing.T) map[string][]string {
	sources, err := harness.ReadSources()
	require.NoError(t, err)
	imports := map[string][]string{}
	for name, source := range sources {
		file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.ImportsOnly)
		require.NoError(t, err)
		paths := imports[path.Dir(name)]
		for _, specification := range file.Imports {
			imported, _ := strconv.Unquote(specification.Path.Value) // the parser has checked it
			paths = append(paths, imported)
		}
		imports[path.Dir(name)] = paths
	}
	return imports
}

func TestImportsPointDownTheCodeMap(t *testing.T) {
	layers, usedPrefixes := loadLayers(t), map[string]bool{}
	require.Equal(t, testLayer, layers[0].name, "nothing but tests may import test support")
	require.True(t, slices.ContainsFunc(layers, func(row layer) bool { return row.name == rolesLayer }))
	for importer, imports := range loadImports(t) {
		index, prefix := findLayer(layers, importer)
		require.NotEqual(t, -1, index, "the code map in docs/design/architecture.md lacks %s", importer)
		usedPrefixes[prefix] = true
		for _, imported := range imports {
			if imported, isInModule := strings.CutPrefix(imported, "github.com/mipic/haystore/"); isInModule {
				importedIndex, importedPrefix := findLayer(layers, imported)
				assert.GreaterOrEqual(t, importedIndex, index, "%s imports %s, which is in a higher layer", importer, imported)
				if importedIndex == index && layers[index].name == rolesLayer {
					assert.Equal(t, prefix, importedPrefix, "%s imports another role", importer)
				}
			}
		}
	}
	for _, row := range layers {
		for _, prefix := range row.prefixes {
			assert.True(t, usedPrefixes[prefix], "the code map names %s, which does not exist", prefix)
		}
	}
}

// A test can fail a file operation, or lose its data, only if the operation goes through vfs.
func TestEngineUsesFilesOnlyThroughVFS(t *testing.T) {
	layers := loadLayers(t)
	transportIndex := slices.IndexFunc(layers, func(row layer) bool { return row.name == transportLayer })
	require.Positive(t, transportIndex)
	for importer, imports := range loadImports(t) {
		index, prefix := findLayer(layers, importer)
		// The last layer has vfs and the other wrappers of the operating system.
		isEngine := index > transportIndex && index < len(layers)-1
		if isEngine || prefix == "store" || importer == "internal/gateway/routes" {
			assert.NotContains(t, imports, "os", importer)
		}
		if isEngine {
			assert.NotContains(t, imports, "net", importer)
		}
	}
}
