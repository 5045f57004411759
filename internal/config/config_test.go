package config

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/config/units"
)

type CommonSettings struct {
	Name string `toml:"name"`
}

type testSettings struct {
	CommonSettings
	Disks   []string `toml:"disks" config:"path"`
	Enabled bool     `toml:"enabled"`
	Cache   struct {
		Size       units.Bytes    `toml:"size"`
		MaxAge     units.Duration `toml:"max_age"`
		ShardCount int8           `toml:"shard_count"`
		Share      float64        `toml:"share"`
	} `toml:"cache"`
}

func (s *testSettings) Validate() error {
	if s.Cache.Share > 1 {
		return errors.New("cache.share exceeds 1")
	}
	return nil
}

func writeSettings(t testing.TB, content string) string {
	path := filepath.Join(t.TempDir(), "node.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestLaterSourcesTakePrecedence(t *testing.T) {
	path := writeSettings(t, "name = 'file'\ndisks = ['one', '/two']\n[cache]\nsize = 4096\nmax_age = '1s'\nshard_count = 2")
	var settings testSettings
	settings.Cache.Share = 0.5
	sources := Sources{Environment: []string{"HAYSTORE_CACHE_MAX_AGE=2s", "HAYSTORE_CACHE_SHARD_COUNT=3", "HAYSTORE_NAEM=x", "HOME=/"}}
	flags := pflag.NewFlagSet("test", pflag.ContinueOnError)
	sources.RegisterFlags(flags, &settings)
	require.NoError(t, flags.Parse([]string{"--config", path, "--cache.shard-count", "4", "--set", "cache.shard_count=5", "--enabled"}))
	require.NoError(t, Load(&settings, sources))

	require.Equal(t, "file", settings.Name)
	require.Equal(t, []string{filepath.Join(filepath.Dir(path), "one"), "/two"}, settings.Disks)
	require.True(t, settings.Enabled)
	require.Equal(t, 4*units.KiB, settings.Cache.Size)
	require.Equal(t, 2*time.Second, settings.Cache.MaxAge.Get())
	require.EqualValues(t, 5, settings.Cache.ShardCount)
	require.Equal(t, 0.5, settings.Cache.Share)
	require.Equal(t, []string{"HAYSTORE_NAEM"}, FindUnknownVariables(&settings, sources.Environment))

	require.NoError(t, Assign(&settings, "disks=a, b"))
	require.Equal(t, []string{"a", "b"}, settings.Disks)
}

func TestErrorNamesFileKeyAndCause(t *testing.T) {
	for content, expected := range map[string]string{
		"[cache]\nsze = 1":           `: cache.sze: unknown setting (the most similar key is cache.size)`,
		"max_age = '1s'":             `: max_age: unknown setting (the most similar key is cache.max_age)`,
		"[cache]\nmax_age = 5":       `: cache.max_age: "5" is not a duration`,
		"[cache]\nshard_count = 300": `: cache.shard_count: "300" is not an integer of 8 bits`,
		"disks = 'one'":              `: disks: value is one, expected a list`,
		"name = ['one']":             `: name: value is a list or a table`,
		"\nname = ":                  `:2:`,
		"[cache]\nshare = 1.5":       `, with variables and flags applied: cache.share exceeds 1`,
	} {
		path := writeSettings(t, content)
		require.ErrorContains(t, Load(&testSettings{}, Sources{File: path}), path+expected)
	}
	require.ErrorContains(t, Load(&testSettings{}, Sources{Environment: []string{"HAYSTORE_ENABLED=maybe"}}),
		`environment variable HAYSTORE_ENABLED: "maybe" is not true or false`)
	require.ErrorIs(t, Load(&testSettings{}, Sources{Assignments: []string{"other=1"}}), ErrUnknownSetting)
	require.ErrorContains(t, Load(&testSettings{}, Sources{Assignments: []string{"name"}}), "KEY=VALUE")
}

func FuzzLoadFile(f *testing.F) {
	f.Add("name = 'a'\ndisks = [['b'], 1]\n[cache]\nsize = '1MiB'\nshare = nan")
	f.Fuzz(func(t *testing.T, content string) {
		_ = Load(&testSettings{}, Sources{File: writeSettings(t, content)})
	})
}
