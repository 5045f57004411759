package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/mipic/haystore/test/overlay"
	"github.com/mipic/haystore/test/simulator/virtual"
)

// buildSimulator compiles this command with the virtual runtime.
func buildSimulator(executable string, withSeededBugs bool) error {
	settings, err := exec.Command("go", "env", "GOROOT", "GOMOD").Output()
	if err != nil {
		return fmt.Errorf("go env: %w", err)
	}
	goRoot, modulePath, _ := strings.Cut(strings.TrimSpace(string(settings)), "\n")
	moduleDirectory, files := filepath.Dir(modulePath), overlay.Files{}
	sources, err := overlay.ReadSources(moduleDirectory, "internal", "test/simulator")
	if err == nil && withSeededBugs {
		err = addSeededBugs(files, moduleDirectory, sources)
	}
	if err != nil {
		return err
	}
	if err := virtual.AddRuntime(files, goRoot); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "haystore-overlay-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	overlayPath, err := files.Save(directory)
	if err != nil {
		return err
	}
	command := exec.Command("go", "build", "-buildvcs=false", "-gcflags=all=-dwarf=false", "-ldflags=-w", "-tags", virtual.BuildTag, "-overlay", overlayPath,
		"-o", executable, filepath.Join(moduleDirectory, "test/simulator"))
	command.Env = append(os.Environ(), "CGO_ENABLED=0", "GOGC=400")
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("go build: %w\n%s", err, output)
	}
	return nil
}
