package test

import (
	"bytes"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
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

// loadDocumentedDefaults returns the text of each default in docs/reference/configuration.md, by key.
func loadDocumentedDefaults(t *testing.T) map[string]string {
	defaults := map[string]string{}
	for _, table := range strings.Split(string(harness.ReadFileContent(t, "../docs/reference/configuration.md")), "| key | default | meaning |\n|---|---|---|\n")[1:] {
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
			if !assert.True(t, isDocumented, "docs/reference/configuration.md has no row for %s, whose default is %s", setting.Key, actual) ||
				slices.Contains(computedDefaults, setting.Key) {
				continue
			}
			if actual == `""` || actual == "[]" {
				assert.Contains(t, []string{"none", "required"}, text, "default of %s in docs/reference/configuration.md", setting.Key)
				continue
			}
			changed := newDefaults()
			assert.NoError(t, config.Assign(changed, setting.Key+"="+text))
			assert.Equal(t, actual, config.ListSettings(changed)[index].FormatTOML(), "default of %s in docs/reference/configuration.md", setting.Key)
		}
	}
	require.Empty(t, unknown, "docs/reference/configuration.md has rows that are no settings")
	for path, page := range loadPages(t, "docs/*.md", "docs/*/*.md") {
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

func TestManualNamesExistingTests(t *testing.T) {
	listing, err := exec.Command("grep", "-rho", "--include=*_test.go", `^func Test\w*(`, "..").Output()
	require.NoError(t, err)
	for path, page := range loadPages(t, "docs/*.md", "docs/*/*.md", "README.md") {
		for _, match := range regexp.MustCompile("`(Test\\w+)`").FindAllStringSubmatch(page, -1) {
			assert.True(t, bytes.Contains(listing, fmt.Appendf(nil, " %s(", match[1])), "%s names %s, which does not exist", path, match[1])
		}
	}
}

// The status lists no removed node, so the command cannot find its site.
func TestManualGivesConfirmDestroyedASite(t *testing.T) {
	for path, page := range loadPages(t, "docs/*/*.md") {
		assert.Equal(t, strings.Count(page, "confirm-destroyed NODE"), strings.Count(page, "confirm-destroyed NODE --only-site"), path)
	}
}

// listAnchors returns the fragment identifier of each heading of a Markdown page.
func listAnchors(page string) (anchors []string) {
	for _, match := range regexp.MustCompile(`(?m)^#+ (.*)`).FindAllStringSubmatch(page, -1) {
		anchors = append(anchors, strings.ReplaceAll(regexp.MustCompile(`[^\w -]`).ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func TestManualLinksResolve(t *testing.T) {
	for path, page := range loadPages(t, "docs/*.md", "docs/*/*.md", "*.md", "journal/README.md", "journal/bugs/README.md") {
		for _, match := range regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]*))?\)`).FindAllStringSubmatch(page, -1) {
			target, anchor := path, match[2]
			if match[1] != "" {
				target = filepath.Join(filepath.Dir(path), match[1])
			}
			if assert.FileExists(t, target, "link in %s", path) && anchor != "" {
				assert.Contains(t, listAnchors(string(harness.ReadFileContent(t, target))), anchor, "link from %s to %s", path, target)
			}
		}
	}
}

func TestManualIndexListsEveryPage(t *testing.T) {
	index := string(harness.ReadFileContent(t, "../docs/README.md"))
	deeperPages, err := filepath.Glob("../docs/*/*/*")
	require.NoError(t, err)
	require.Empty(t, deeperPages, "the documentation tests cover only docs/SECTION/PAGE.md")
	for path := range loadPages(t, "docs/*/*.md") {
		assert.True(t, strings.Contains(index, "("+strings.TrimPrefix(path, "../docs/")+")"), "docs/README.md has no link to %s", path)
	}
}

func TestKnownIssuesListExactlyTheExpectedFailures(t *testing.T) {
	listNames := func(pattern string, text []byte) (names []string) {
		for _, match := range regexp.MustCompile(pattern).FindAllSubmatch(text, -1) {
			names = append(names, string(match[1]))
		}
		slices.Sort(names)
		return slices.Compact(names)
	}
	calls, err := exec.Command("grep", "-rh", "--include=*_test.go", `knownbug\.ExpectFailure(t,`, "..").Output()
	require.NoError(t, err)
	tables := slices.Concat(harness.ReadFileContent(t, "../README.md"), harness.ReadFileContent(t, "../docs/reference/known-issues.md"))
	require.Equal(t, listNames(`\(t, "([^"]+)"`, calls), listNames(`journal/bugs/\w+/([^)]+)\.md\) \|`, tables))
}
