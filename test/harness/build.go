package harness

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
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
	once    sync.Once
	path    string
	err     error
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

// compilerMutex lets each build reuse the packages that the previous one compiled.
var compilerMutex sync.Mutex

func (b *Build) compileBinary() (string, error) {
	compilerMutex.Lock()
	defer compilerMutex.Unlock()
	outputDirectory, err := os.MkdirTemp(buildDirectory, "")
	if err != nil {
		return "", err
	}
	overlayPath, err := b.writeOverlay(outputDirectory)
	if err != nil {
		return "", err
	}
	program := cmp.Or(b.program, "haystore")
	executable := filepath.Join(outputDirectory, program)
	command := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-overlay", overlayPath, "-o", executable, filepath.Join(moduleDirectory, "cmd", program))
	command.Env = append(os.Environ(), "CGO_ENABLED=0") // as released; with cgo, Pebble uses C for memory and zstd
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return executable, nil
}

// ReadSources returns the binary's Go files by path. Reading them all also makes "go test" notice any change.
func ReadSources() (map[string]string, error) {
	return overlay.ReadSources(moduleDirectory, "cmd", "client", "internal", "test/faults")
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
