package clusterfile

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSaveWritesTheDocumentedFields(t *testing.T) {
	const expected = `{"token": "t", "admin_token": "u", "s3_access_key": "k", "s3_secret_key": "s", "link": {"pid": 1}, "sites": [{"name": "a",
		"nodes":     [{"name": "a-node-0", "url": "http://127.0.0.1:1", "pid": 2, "data_dir": "n"}],
		"directory": [{"name": "a-directory-0", "url": "http://127.0.0.1:2", "pid": 3, "data_dir": "d"}]}]}`
	directory := t.TempDir()
	path := filepath.Join(directory, Name)
	require.NoError(t, os.WriteFile(path, []byte(expected), 0o644))

	cluster, err := Load(directory)
	require.NoError(t, err)
	require.Equal(t, 3, cluster.FindProcess("a-directory-0").PID)
	require.Nil(t, cluster.FindProcess("b-node-0"))
	require.NoError(t, cluster.Save(path))

	actual, err := os.ReadFile(path)
	require.NoError(t, err)
	require.JSONEq(t, expected, string(actual))
	info, err := os.Stat(path)
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
}
