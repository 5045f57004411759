package test

import (
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/config"
	"github.com/mipic/haystore/internal/node"
)

func TestEverySettingIsDocumented(t *testing.T) {
	page, err := os.ReadFile("../docs/configuration.md")
	require.NoError(t, err)
	var keys []string
	for _, setting := range slices.Concat(config.ListSettings(new(node.DefaultConfig())), config.ListSettings(new(node.DefaultDirectoryConfig()))) {
		keys = append(keys, setting.Key)
		if !regexp.MustCompile("(?m)^\\|[^|]*`" + regexp.QuoteMeta(setting.Key) + "`").Match(page) {
			t.Errorf("docs/configuration.md has no row for %s, whose default is %s", setting.Key, setting.FormatTOML())
		}
	}
	for _, match := range regexp.MustCompile("`((?:security|gateway|store|jobs|directory)\\.[a-z_.]+)`").FindAllSubmatch(page, -1) {
		if !slices.Contains(keys, string(match[1])) {
			t.Errorf("docs/configuration.md mentions %s, which is no setting", match[1])
		}
	}
}
