package harness

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/test/overlay"
)

// Mutation is a seeded bug.
type Mutation = overlay.Mutation

// Build is a variant of the binary. It differs only in a compiler overlay, so the released binary has neither faults nor
// seeded bugs.
type Build struct {
	// environment, if set, names the function of package faults that makes the environment of each process.
	environment string
	mutations   []Mutation
	// program, if set, names another directory under cmd than haystore.
	program string
	// commit, if set, replaces the working tree.
	commit string
	once   sync.Once
	path   string
	err    error
}

var (
	ReleaseBuild = &Build{}
	LabBuild     = &Build{program: "haystore-lab"}
	FaultsBuild  = &Build{environment: "NewEnvironment"}
	// DelaysBuild is FaultsBuild without power loss. It costs as little CPU as ReleaseBuild, so it suits benchmarks.
	DelaysBuild = &Build{environment: "NewDurableEnvironment"}
)

// NewBuggyBuild returns FaultsBuild with a seeded bug.
func NewBuggyBuild(bug ...Mutation) *Build {
	return &Build{environment: FaultsBuild.environment, mutations: bug}
}

// GetExecutable builds the binary on first use.
func (b *Build) GetExecutable(t testing.TB) string {
	b.once.Do(func() { b.path, b.err = b.compileBinary() })
	require.NoError(t, b.err)
	return b.path
}

// RunCompiler runs "go" at a low priority on a few cores, because the clusters of other tests are running.
// With -trimpath, the build cache serves every copy of the sources.
func RunCompiler(sourceDirectory string, environment []string, arguments ...string) error {
	release, err := acquireLock("compiler") // each build then reuses the packages that the previous one compiled
	if err != nil {
		return err
	}
	defer release()
	command := exec.Command("nice", append([]string{"go", arguments[0], "-trimpath"}, arguments[1:]...)...)
	command.Dir = sourceDirectory
	command.Env = append(command.Environ(), "CGO_ENABLED=0") // as released; with cgo, Pebble uses C for memory and zstd
	command.Env = append(append(command.Env, environment...), "GOGC=400", fmt.Sprint("GOMAXPROCS=", min(runtime.NumCPU(), 8)))
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("go %q in %s: %w\n%s", arguments, sourceDirectory, err, output)
	}
	return nil
}

func runGoBuild(sourceDirectory string, arguments ...string) error {
	return RunCompiler(sourceDirectory, nil, append([]string{"build", "-buildvcs=false", "-ldflags=-w"}, arguments...)...)
}

func (b *Build) compileBinary() (string, error) {
	outputDirectory, err := os.MkdirTemp(buildDirectory, "")
	if err != nil {
		return "", err
	}
	if b.commit != "" {
		return compileCommit(b.commit, outputDirectory)
	}
	overlayPath, err := b.writeOverlay(outputDirectory)
	if err != nil {
		return "", err
	}
	program := cmp.Or(b.program, "haystore")
	executable := filepath.Join(outputDirectory, program)
	return executable, runGoBuild(moduleDirectory, "-overlay", overlayPath, "-o", executable, "./cmd/"+program)
}

// ReadSources returns the binary's Go files by path. Reading them all also makes "go test" notice any change.
func ReadSources() (map[string]string, error) {
	return overlay.ReadSources(moduleDirectory, "cmd", "client", "deploy", "internal", "test/faults")
}

const environmentSource = `package main

import (
	"github.com/mipic/haystore/test/faults"
)

var newEnvironment = faults.%s
`

func (b *Build) writeOverlay(outputDirectory string) (string, error) {
	sources, err := ReadSources()
	if err != nil {
		return "", err
	}
	files := overlay.Files{}
	if err := files.AddMutations(moduleDirectory, sources, b.mutations); err != nil {
		return "", err
	}
	if b.environment != "" {
		files[filepath.Join(moduleDirectory, "cmd/haystore/environment.go")] = fmt.Sprintf(environmentSource, b.environment)
	}
	return files.Save(outputDirectory)
}
