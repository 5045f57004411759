package harness

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"testing"
)

// previousCommit is the release from which this build upgrades.
const previousCommit = "973e8bc"

var previousBuild Build

// NewMutatedBuild returns the released binary with changed sources.
func NewMutatedBuild(mutations ...Mutation) *Build { return &Build{mutations: mutations} }

// GetPreviousBuild compiles the previous release from the repository's history, or skips the test without it.
func GetPreviousBuild(t testing.TB) *Build {
	if testing.Short() || exec.Command("git", "-C", moduleDirectory, "cat-file", "-e", previousCommit).Run() != nil {
		t.Skipf("builds commit %s from the Git history", previousCommit)
	}
	previousBuild.once.Do(func() {
		const script = `mkdir "$2" && git archive "$1" | tar -x -C "$2" && CGO_ENABLED=0 go build -C "$2" -buildvcs=false -ldflags=-w ./cmd/haystore`
		directory := filepath.Join(buildDirectory, previousCommit)
		command := exec.Command("sh", "-c", script, "sh", previousCommit, directory)
		command.Dir, previousBuild.path = moduleDirectory, filepath.Join(directory, "haystore")
		if output, err := command.CombinedOutput(); err != nil {
			previousBuild.err = fmt.Errorf("build commit %s: %w\n%s", previousCommit, err, output)
		}
	})
	return &previousBuild
}
