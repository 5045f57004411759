package main

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestDegradedScenarioFailsIfTheSealFails(t *testing.T) {
	node := exec.CommandContext(t.Context(), "sleep", "60")
	require.NoError(t, node.Start())
	t.Cleanup(func() { _ = node.Wait() })
	_, err := degradeCluster(&deployment{running: t.Context(), log: os.Stderr}, "false", t.TempDir(), node.Process.Pid)
	require.ErrorContains(t, err, "seal")
}
