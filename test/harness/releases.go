package harness

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/mipic/haystore/internal/api/clusterfile"
	"github.com/mipic/haystore/internal/cluster"
)

// releaseBuilds has the release of each earlier cluster version.
var releaseBuilds = map[cluster.Version]*Build{
	cluster.Version1: {commit: "973e8bc"},
	cluster.Version2: {commit: "4475eda"},
	cluster.Version3: {commit: "0bd3ce0"},
	cluster.Version4: {commit: "45d35b1d"},
	cluster.Version5: {commit: "6e95e61a"},
}

// NewMutatedBuild returns the released binary with changed sources.
func NewMutatedBuild(mutations ...Mutation) *Build { return &Build{mutations: mutations} }

// WaitForNewestVersion waits until the gateways know of its commit, which follows the start of a cluster by about a second.
func (c *Cluster) WaitForNewestVersion(gateways ...clusterfile.Process) {
	expected := fmt.Sprintf("haystore_gateway_cluster_version %d\n", cluster.NewestVersion)
	for _, gateway := range gateways {
		WaitUntil(c.T, gateway.Name+" knows the newest cluster version", func() error {
			if !strings.Contains(string(c.FetchAsAdmin(gateway.URL+"/metrics")), expected) {
				return fmt.Errorf("its metrics lack %q", expected)
			}
			return nil
		})
	}
}

// SwitchBuild kills processes and starts them with build.
func (c *Cluster) SwitchBuild(build *Build, processes ...clusterfile.Process) {
	c.T.Helper()
	c.SetExecutable(build.GetExecutable(c.T))
	c.KillProcesses(processes...)
	c.StartProcesses(processes...)
}

// GetBuildOfVersion returns the release of an earlier cluster version, or skips the test without the repository's history.
func GetBuildOfVersion(t testing.TB, version cluster.Version) *Build {
	build := releaseBuilds[version]
	if testing.Short() || exec.Command("git", "-C", moduleDirectory, "cat-file", "-e", build.commit).Run() != nil {
		t.Skipf("builds commit %s from the Git history", build.commit)
	}
	return build
}

func compileCommit(commit, outputDirectory string) (executable string, _ error) {
	command := exec.Command("sh", "-c", `git archive "$1" | tar -x -C "$2"`, "sh", commit, outputDirectory)
	command.Dir = moduleDirectory
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("extract commit %s: %w\n%s", commit, err, output)
	}
	return filepath.Join(outputDirectory, "haystore"), runGoBuild(outputDirectory, "-gcflags=./...=-dwarf=false", "./cmd/haystore")
}
