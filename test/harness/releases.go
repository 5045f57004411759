package harness

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
)

// previousCommit is the release of cluster version 1, and version2Commit that of version 2.
const previousCommit, version2Commit = "973e8bc", "4475eda"

var previousBuild, version2Build Build

// NewMutatedBuild returns the released binary with changed sources.
func NewMutatedBuild(mutations ...Mutation) *Build { return &Build{mutations: mutations} }

// GetPreviousBuild returns the release of cluster version 1.
func GetPreviousBuild(t testing.TB) *Build { return compileRelease(t, &previousBuild, previousCommit) }

// GetVersion2Build returns the release of cluster version 2.
func GetVersion2Build(t testing.TB) *Build { return compileRelease(t, &version2Build, version2Commit) }

// compileRelease compiles commit from the repository's history, or skips the test without it.
func compileRelease(t testing.TB, build *Build, commit string) *Build {
	if testing.Short() || exec.Command("git", "-C", moduleDirectory, "cat-file", "-e", commit).Run() != nil {
		t.Skipf("builds commit %s from the Git history", commit)
	}
	build.once.Do(func() {
		const script = `mkdir "$2" && git archive "$1" | tar -x -C "$2" && CGO_ENABLED=0 go build -C "$2" -buildvcs=false -ldflags=-w ./cmd/haystore`
		directory := filepath.Join(buildDirectory, commit)
		command := exec.Command("sh", "-c", script, "sh", commit, directory)
		command.Dir, build.path = moduleDirectory, filepath.Join(directory, "haystore")
		if output, err := command.CombinedOutput(); err != nil {
			build.err = fmt.Errorf("build commit %s: %w\n%s", commit, err, output)
		}
	})
	return build
}
