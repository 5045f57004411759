package test

import (
	"bytes"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/config"
	"github.com/mipic/haystore/internal/node"
	"github.com/mipic/haystore/test/harness"
)

// computedDefaults are the settings whose documented default is a rule and not a value.
var computedDefaults = []string{"name", "machine", "http_listen", "rpc_listen", "rpc_address", "url", "disks"}

// loadDocumentedDefaults returns the text of each default in docs/configuration.md, by key.
func loadDocumentedDefaults(t *testing.T) map[string]string {
	defaults := map[string]string{}
	for _, table := range strings.Split(string(harness.ReadFileContent(t, "../docs/configuration.md")), "| key | default | meaning |\n|---|---|---|\n")[1:] {
		table, _, _ = strings.Cut(table, "\n\n")
		for row := range strings.Lines(strings.ReplaceAll(table, "`", "")) {
			cells := strings.Split(row, "|")
			keys, values := strings.Split(strings.TrimSpace(cells[1]), ", "), strings.Split(strings.TrimSpace(cells[2]), ", ")
			for index, key := range keys {
				require.NotContains(t, defaults, key, "a setting has one row")
				defaults[key] = values[min(index, len(values)-1)]
			}
		}
	}
	return defaults
}

func TestEverySettingIsDocumentedWithItsDefault(t *testing.T) {
	documented := loadDocumentedDefaults(t)
	unknown := maps.Clone(documented)
	for _, newDefaults := range []func() any{func() any { return new(node.DefaultConfig()) }, func() any { return new(node.DefaultDirectoryConfig()) }} {
		for index, setting := range config.ListSettings(newDefaults()) {
			text, isDocumented := documented[setting.Key]
			delete(unknown, setting.Key)
			actual := setting.FormatTOML()
			if !assert.True(t, isDocumented, "docs/configuration.md has no row for %s, whose default is %s", setting.Key, actual) ||
				slices.Contains(computedDefaults, setting.Key) {
				continue
			}
			if actual == `""` || actual == "[]" {
				assert.Contains(t, []string{"none", "required"}, text, "default of %s in docs/configuration.md", setting.Key)
				continue
			}
			changed := newDefaults()
			assert.NoError(t, config.Assign(changed, setting.Key+"="+text))
			assert.Equal(t, actual, config.ListSettings(changed)[index].FormatTOML(), "default of %s in docs/configuration.md", setting.Key)
		}
	}
	require.Empty(t, unknown, "docs/configuration.md has rows that are no settings")
	for path, page := range loadPages(t, "docs/*.md") {
		for _, match := range regexp.MustCompile("`((?:security|gateway|store|jobs|directory)\\.[a-z_.]+)[`=]").FindAllStringSubmatch(page, -1) {
			isSection := slices.ContainsFunc(slices.Collect(maps.Keys(documented)), func(key string) bool { return strings.HasPrefix(key, match[1]+".") })
			_, isSetting := documented[match[1]]
			assert.True(t, isSetting || isSection, "%s mentions %s, which is no setting", path, match[1])
		}
	}
}

// loadPages returns the files that match patterns in the module, by path.
func loadPages(t *testing.T, patterns ...string) map[string]string {
	pages := map[string]string{}
	for _, pattern := range patterns {
		for _, path := range harness.ListMatches(t, "..", pattern) {
			pages[path] = string(harness.ReadFileContent(t, path))
		}
	}
	return pages
}

func TestGuaranteesNameExistingTests(t *testing.T) {
	page, err := os.ReadFile("../docs/guarantees.md")
	require.NoError(t, err)
	listing, err := exec.Command("grep", "-rho", "--include=*_test.go", `^func Test\w*(`, "..").Output()
	require.NoError(t, err)
	for _, match := range regexp.MustCompile("`(Test\\w+)`").FindAllSubmatch(page, -1) {
		if !bytes.Contains(listing, fmt.Appendf(nil, " %s(", match[1])) {
			t.Errorf("docs/guarantees.md names %s, which does not exist", match[1])
		}
	}
}
