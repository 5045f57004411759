package formats_test

import (
	"flag"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/cluster"
	"github.com/mipic/haystore/internal/directory/state"
	"github.com/mipic/haystore/internal/format/codec"
	"github.com/mipic/haystore/internal/testing/schematest"
)

var updateFlag = flag.Bool("update", false, "rewrite testdata/golden")

// releasedPaths has, for the cluster version of each release, the file that lists its stored types.
var releasedPaths = map[cluster.Version]string{
	cluster.Version1: "testdata/released.txt", cluster.Version2: "testdata/released-2.txt",
	cluster.Version3: "testdata/released-3.txt", cluster.Version4: "testdata/released-4.txt",
	cluster.Version5: "testdata/released-5.txt",
}

// flattenSample also checks that the encoded sample decodes to a value with the same encoding.
func flattenSample(t *testing.T, name string, serialized reflect.Type, version cluster.Version) []string {
	encoded, err := codec.EncodeAtVersion(schematest.NewSample(serialized), version)
	require.NoError(t, err, name)
	decoded := reflect.New(serialized).Interface()
	require.NoError(t, codec.DecodeCommand(encoded, decoded), name)
	encodedAgain, err := codec.EncodeAtVersion(decoded, version)
	require.NoError(t, err, name)
	require.Equal(t, encoded, encodedAgain, name)
	lines, err := schematest.FlattenCBOR(name, encoded)
	require.NoError(t, err, name)
	return lines
}

func TestEncodingsMatchTheirGoldenFiles(t *testing.T) {
	const directory, advice = "testdata/golden", "if the change follows docs/reference/formats.md, run: go test ./test/formats -update"
	files := map[string][]string{}
	for name, serialized := range listCBORTypes() {
		fileName, _, _ := strings.Cut(name, " ")
		path := filepath.Join(directory, fileName+".txt")
		files[path] = append(files[path], flattenSample(t, filepath.Base(name), serialized, cluster.NewestVersion)...)
	}
	if *updateFlag {
		require.NoError(t, os.RemoveAll(directory))
	}
	for path, lines := range files {
		slices.Sort(lines)
		actual := strings.Join(lines, "\n") + "\n"
		if *updateFlag {
			require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o777))
			require.NoError(t, os.WriteFile(path, []byte(actual), 0o666))
		}
		expected, _ := os.ReadFile(path) // a missing file differs too
		assert.Equal(t, string(expected), actual, "%s: %s", path, advice)
	}
	paths, err := filepath.Glob(directory + "/*/*")
	require.NoError(t, err)
	assert.Empty(t, slices.DeleteFunc(paths, func(path string) bool { _, exists := files[path]; return exists }), "removed types: %s", advice)
}

func readReleasedLines(t *testing.T, path, name string) []string {
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	return slices.DeleteFunc(strings.Split(strings.TrimSpace(string(content)), "\n"), func(line string) bool { return !strings.HasPrefix(line, name) })
}

func TestEveryFieldThatThePreviousReleaseStoredIsStillDecoded(t *testing.T) {
	var current []string
	for name, serialized := range listCBORTypes() {
		current = append(current, flattenSample(t, name, serialized, cluster.NewestVersion)...)
	}
	for _, path := range releasedPaths {
		assert.Empty(t, slices.DeleteFunc(readReleasedLines(t, path, ""), func(line string) bool { return slices.Contains(current, line) }), path)
	}
}

func TestCommandsHaveNoNewFieldsUntilTheNewVersionIsCommitted(t *testing.T) {
	for releasedVersion, path := range releasedPaths {
		for kind, serialized := range state.CommandTypes {
			if name := "command/" + kind; state.GetKindVersion(kind) <= releasedVersion && kind != "RaiseClusterVersion" {
				assert.Equal(t, strings.Join(readReleasedLines(t, path, name+"."), "\n"), strings.Join(flattenSample(t, name, serialized, releasedVersion), "\n"),
					"%s under version %d: a new field needs omitempty and a since tag, and a new command an entry in kindVersions", kind, releasedVersion)
			}
		}
	}
}
