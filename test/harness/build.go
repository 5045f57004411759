package harness

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// Mutation replaces text in the non-test Go files whose path, relative to the module, starts with PathPrefix.
// The build fails if nothing matches, so that a refactoring cannot silently disable a test.
type Mutation struct{ PathPrefix, OldText, NewText string }

// Build is a variant of the binary. Its mutations exist only in a compiler overlay, so the released binary has
// neither fault hooks nor seeded bugs.
type Build struct {
	mutations []Mutation
	once      sync.Once
	path      string
	err       error
}

// faultHooks connect the binary to package faults.
var faultHooks = []Mutation{
	{"internal/node/filesystem.go", "return vfs.OS{}", "return faults.NewFileSystem()"},
	{"internal/rpc/handshake.go", "dialer.DialContext(", "faults.WrapDial(dialer.DialContext, target.endpoint.Address)("},
	{"internal/clock/clock.go", "return Instant(now.Nano())", "return Instant(now.Nano()).Add(faults.GetSuspendedTime())"},
	{"internal/directory/", "time.Now()", "faults.GetTime()"},
	{"internal/gateway/", "time.Now()", "faults.GetTime()"},
	{"internal/store/", "time.Now()", "faults.GetTime()"},
}

var (
	ReleaseBuild = &Build{}
	FaultsBuild  = &Build{mutations: faultHooks}
	// DelaysBuild is FaultsBuild without power loss. It costs as little CPU as ReleaseBuild, so it suits benchmarks.
	DelaysBuild = &Build{mutations: slices.Concat(faultHooks, []Mutation{{"internal/node/filesystem.go", "NewFileSystem()", "NewDurableFileSystem()"}})}
)

// NewBuggyBuild returns FaultsBuild with a seeded bug.
func NewBuggyBuild(bug ...Mutation) *Build { return &Build{mutations: slices.Concat(bug, faultHooks)} }

// GetExecutable builds the binary on first use.
func (b *Build) GetExecutable(t testing.TB) string {
	b.once.Do(func() { b.path, b.err = compileBinary(b.mutations) })
	require.NoError(t, b.err)
	return b.path
}

// compilerMutex lets each build reuse the packages that the previous one compiled.
var compilerMutex sync.Mutex

func compileBinary(mutations []Mutation) (string, error) {
	compilerMutex.Lock()
	defer compilerMutex.Unlock()
	outputDirectory, err := os.MkdirTemp(buildDirectory, "")
	if err != nil {
		return "", err
	}
	overlayPath, err := writeOverlay(outputDirectory, mutations)
	if err != nil {
		return "", err
	}
	executable := filepath.Join(outputDirectory, "haystore")
	command := exec.Command("go", "build", "-buildvcs=false", "-ldflags=-w", "-overlay", overlayPath, "-o", executable, filepath.Join(moduleDirectory, "cmd/haystore"))
	command.Env = append(os.Environ(), "CGO_ENABLED=0") // as released; with cgo, Pebble uses C for memory and zstd
	if output, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build: %w\n%s", err, output)
	}
	return executable, nil
}

// ReadSources returns the binary's Go files by path. Reading them all also makes "go test" notice any change.
func ReadSources() (map[string]string, error) {
	module, sources := os.DirFS(moduleDirectory), map[string]string{}
	for _, root := range []string{"cmd", "client", "internal", "test/faults"} {
		err := fs.WalkDir(module, root, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			content, err := fs.ReadFile(module, path)
			sources[path] = string(content)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return sources, nil
}

var (
	packageClause = regexp.MustCompile(`(?m)^package \w+$`)
	faultsCall    = regexp.MustCompile(`\bfaults\.[A-Z]`)
)

func writeOverlay(outputDirectory string, mutations []Mutation) (string, error) {
	sources, err := ReadSources()
	if err != nil {
		return "", err
	}
	replacements := map[string]string{}
	for _, change := range mutations {
		matchCount := 0
		for path, source := range sources {
			if strings.HasPrefix(path, change.PathPrefix) && strings.Contains(source, change.OldText) {
				sources[path] = strings.ReplaceAll(source, change.OldText, change.NewText)
				replacements[filepath.Join(moduleDirectory, path)] = filepath.Join(outputDirectory, strings.ReplaceAll(path, "/", "_"))
				matchCount++
			}
		}
		if matchCount == 0 {
			return "", fmt.Errorf("no file in %s contains %q any more; update the mutation", change.PathPrefix, change.OldText)
		}
	}
	for path, replacementPath := range replacements {
		source := sources[strings.TrimPrefix(path, moduleDirectory+"/")]
		if faultsCall.MatchString(source) {
			// On the same line, so that stack traces keep their line numbers.
			source = packageClause.ReplaceAllString(source, `$0; import "github.com/mipic/haystore/test/faults"`)
		}
		if strings.Contains(source, "faults.GetTime()") {
			source += "\nvar _ time.Time // keeps the import in use\n"
		}
		if err := os.WriteFile(replacementPath, []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	overlayPath := filepath.Join(outputDirectory, "overlay.json")
	return overlayPath, os.WriteFile(overlayPath, overlay, 0o600)
}
