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

// releaseCommits has the release of each earlier cluster version.
var releaseCommits = [cluster.NewestVersion]string{
	cluster.Version1: "973e8bc", cluster.Version2: "4475eda", cluster.Version3: "0bd3ce0", cluster.Version4: "45d35b1d", cluster.Version5: "6e95e61a",
}

var releaseBuilds [cluster.NewestVersion]Build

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

// GetBuildOfVersion compiles the release of an earlier cluster version from the repository's history, or skips the test without it.
func GetBuildOfVersion(t testing.TB, version cluster.Version) *Build {
	build, commit := &releaseBuilds[version], releaseCommits[version]
	if testing.Short() || exec.Command("git", "-C", moduleDirectory, "cat-file", "-e", commit).Run() != nil {
		t.Skipf("builds commit %s from the Git history", commit)
	}
	build.once.Do(func() {
		directory := filepath.Join(buildDirectory, commit)
		command := exec.Command("sh", "-c", `mkdir "$2" && git archive "$1" | tar -x -C "$2"`, "sh", commit, directory)
		command.Dir, build.path, build.isEarlierRelease = moduleDirectory, filepath.Join(directory, "haystore"), true
		if output, err := command.CombinedOutput(); err != nil {
			build.err = fmt.Errorf("extract commit %s: %w\n%s", commit, err, output)
		} else {
			build.err = runGoBuild(directory, "./cmd/haystore")
		}
	})
	return build
}
