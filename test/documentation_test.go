package test

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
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

func TestGuaranteesNameExistingTestsAndEveryFault(t *testing.T) {
	page, err := os.ReadFile("../docs/guarantees.md")
	require.NoError(t, err)
	listing, err := exec.Command("grep", "-rho", "--include=*_test.go", `^func Test\w*(`, "..").Output()
	require.NoError(t, err)
	for _, match := range regexp.MustCompile("`(Test\\w+)`").FindAllSubmatch(page, -1) {
		if !bytes.Contains(listing, fmt.Appendf(nil, " %s(", match[1])) {
			t.Errorf("docs/guarantees.md names %s, which does not exist", match[1])
		}
	}
	for _, kind := range faultKinds {
		if !bytes.Contains(page, []byte("`"+kind.name+"`")) {
			t.Errorf("docs/guarantees.md does not list the fault %s", kind.name)
		}
	}
}
