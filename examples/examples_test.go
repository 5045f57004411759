package examples

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/fakegateway"
)

func TestExamplesRun(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cat.jpg")
	require.NoError(t, os.WriteFile(path, []byte("content"), 0o600))
	for program, arguments := range map[string][]string{"go": {"run", "./go"}, "python3": {"example.py"}, "node": {"example.mjs"}} {
		t.Run(program, func(t *testing.T) {
			if _, err := exec.LookPath(program); err != nil {
				t.Skip(err)
			}
			cluster := fakegateway.Start(t, 1)
			command := exec.CommandContext(t.Context(), program, append(arguments, path)...)
			command.Env = append(os.Environ(), "HAYSTORE_URL="+cluster.Gateways[0].URL, "HAYSTORE_TOKEN="+fakegateway.Token)
			output, err := command.CombinedOutput()
			require.NoError(t, err, "%s", output)
			require.Contains(t, string(output), "read 7 bytes")
			uploadCount, liveCount := cluster.CountObjects()
			require.Equal(t, []int{1, 0}, []int{uploadCount, liveCount})
		})
	}
}
