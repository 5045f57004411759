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

// The releases of the cluster versions.
const version1Commit, version2Commit, version3Commit, version4Commit = "973e8bc", "4475eda", "0bd3ce0", "45d35b1d"

var version1Build, version2Build, version3Build, version4Build Build

// NewMutatedBuild returns the released binary with changed sources.
func NewMutatedBuild(mutations ...Mutation) *Build { return &Build{mutations: mutations} }

// GetVersion1Build returns the release of cluster version 1.
func GetVersion1Build(t testing.TB) *Build { return compileRelease(t, &version1Build, version1Commit) }

// GetVersion2Build returns the release of cluster version 2.
func GetVersion2Build(t testing.TB) *Build { return compileRelease(t, &version2Build, version2Commit) }

// GetVersion3Build returns the release of cluster version 3.
func GetVersion3Build(t testing.TB) *Build { return compileRelease(t, &version3Build, version3Commit) }

// GetVersion4Build returns the release of cluster version 4.
func GetVersion4Build(t testing.TB) *Build { return compileRelease(t, &version4Build, version4Commit) }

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

// compileRelease compiles commit from the repository's history, or skips the test without it.
func compileRelease(t testing.TB, build *Build, commit string) *Build {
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
