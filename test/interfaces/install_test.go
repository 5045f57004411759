package interfaces

import (
	"debug/elf"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/harness"
)

// The installed binary must not need the source tree, so it is built from a copy that is removed before it runs.
// CGO_ENABLED=0 is part of the documented command: where a C compiler exists, package net and Pebble link libc.
func TestInstalledBinaryIsStaticAndRunsTheMainJob(t *testing.T) {
	directory, basePort := harness.ReserveDirectoryAndPorts(t)
	source, binaryDirectory := filepath.Join(directory, "clone"), t.TempDir()
	require.NoError(t, os.Mkdir(source, 0o700))
	runProgram(t, "cp", "-r", "../../go.mod", "../../go.sum", "../../cmd", "../../client", "../../internal", source)
	require.NoError(t, harness.RunCompiler(source, []string{"GOBIN=" + binaryDirectory}, "install", "./cmd/haystore"))
	require.NoError(t, os.RemoveAll(source))

	session := devSession{t, filepath.Join(binaryDirectory, "haystore"), directory, basePort}
	requireStaticBinary(t, session.executable)

	session.startDev("--nodes-per-site", "2")
	clusterPath := filepath.Join(directory, "cluster.json")
	inputPath, content := writeRandomFile(t, 150_000)
	output, _ := runProgram(t, session.executable, "put", "--cluster", clusterPath, inputPath)
	id := strings.Fields(output)[0]
	output, _ = runProgram(t, session.executable, "get", "--cluster", clusterPath, "--site", "b", id)
	require.True(t, string(content) == output)
	session.requireSuccess("delete", "--cluster", clusterPath, id)
}

func requireStaticBinary(t *testing.T, path string) {
	binary, err := elf.Open(path)
	require.NoError(t, err)
	defer binary.Close()
	for _, segment := range binary.Progs {
		require.NotContains(t, []elf.ProgType{elf.PT_INTERP, elf.PT_DYNAMIC}, segment.Type)
	}
}
