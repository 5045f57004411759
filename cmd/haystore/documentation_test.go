package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	// documentedCommand matches up to the end of a line, a redirection or a comment.
	documentedCommand = regexp.MustCompile(`(?m)(?:^ *|\$\(|\./cmd/|sudo -u haystore )haystore ([a-z][^\n#>|]*)`)
	documentedFlag    = regexp.MustCompile(`[ \[]--([a-z][a-z.-]*)`)
)

// extractCode returns a page's code blocks and code spans, with one command per line.
func extractCode(page string) string {
	code := regexp.MustCompile("(?s)```.*?```|`[^`]*`").FindAllString(page, -1)
	return strings.NewReplacer("`", "", "\\\n", "").Replace(strings.Join(code, "\n"))
}

func TestDocumentedCommandsAndFlagsExist(t *testing.T) {
	paths, err := filepath.Glob("../../docs/*/*.md")
	require.NoError(t, err)
	commandCount := 0
	for _, path := range append(paths, "../../README.md", "../../docs/README.md") {
		page, err := os.ReadFile(path)
		require.NoError(t, err)
		for _, match := range documentedCommand.FindAllStringSubmatch(extractCode(string(page)), -1) {
			line := match[1]
			commandCount++
			command, arguments, err := newRootCommand().Find(strings.Fields(line))
			if !assert.NoError(t, err, "%s: haystore %s", path, line) {
				continue
			}
			if !command.Runnable() && len(arguments) > 0 {
				assert.NotRegexp(t, "^[a-z]", arguments[0], "%s: haystore %s has an unknown subcommand", path, line)
			}
			for _, flag := range documentedFlag.FindAllStringSubmatch(line, -1) {
				assert.NotNil(t, command.Flag(flag[1]), "%s: haystore %s has the unknown flag --%s", path, line, flag[1])
			}
		}
	}
	require.Greater(t, commandCount, 50)
}
