package test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

func TestFleetReportsEveryRoleOfALocalRun(t *testing.T) {
	if runtime.NumCPU() < 2 {
		t.Skip("servers and generators need separate cores")
	}
	directory, basePort := harness.ReserveDirectoryAndPorts(t, harness.LabBuild)
	command := exec.CommandContext(t.Context(), harness.LabBuild.GetExecutable(t), "fleet", "local", "--haystore", harness.ReleaseBuild.GetExecutable(t),
		fmt.Sprint("--base-port=", basePort), fmt.Sprint("--wait-timeout=", harness.ConvergenceTimeout), "--nodes-per-machine=1", "--size-divisor=32",
		"--profile-step=2", "--series", "uploads:1s:4:20", "mix:3s:300/s")
	command.Dir = directory
	output, err := command.CombinedOutput()
	report := string(output)
	require.NoError(t, err, report)
	require.NotContains(t, report, "missing")
	require.Regexp(t, `\| mix:3s:300/s \| [1-9]\d* \| [^|]+ \|( [\d.]+ / \S+ \|){3}`, report, "goodput, and the latencies of reads, the floor and uploads")
	require.Regexp(t, `\| mix:3s:300/s \| [1-9]\d* \| [1-9]\d* \| \d+\.\d \| [1-9]\d* \| [1-9]\d* \|`, report, "CPU times and the limit")
	require.Contains(t, report, "| start of 6 of 6 |")
	require.Regexp(t, `\n\| 3 \| [1-9]`, report, "the last second of the series")
	require.Contains(t, report, "Wrong answers: 0.")
	profiles, err := filepath.Glob(filepath.Join(directory, "results", "*.pprof"))
	require.NoError(t, err)
	require.Len(t, profiles, 6)
}
