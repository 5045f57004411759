package config

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

type emptySettings struct{}

func (*emptySettings) Validate() error { return nil }

func TestRetiredSettingsAreAcceptedFromEverySource(t *testing.T) {
	defer func(keys []string) { retiredKeys = keys }(retiredKeys)
	retiredKeys = []string{"store.old_limit"}
	path := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(path, []byte("[store]\nold_limit = 1\n"), 0o600))
	var sources Sources
	flags := pflag.NewFlagSet("", pflag.ContinueOnError)
	sources.RegisterFlags(flags, &emptySettings{})
	require.NoError(t, flags.Parse([]string{"--config", path, "--store.old-limit", "2", "--set", "store.old_limit=3"}))
	require.NoError(t, Load(&emptySettings{}, sources))
}
