// Package overlay prepares the argument of "go build -overlay", with which a test compiles changed sources.
package overlay

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// Mutation replaces text in the files whose relative path starts with PathPrefix.
type Mutation struct{ PathPrefix, OldText, NewText string }

// Files maps absolute paths to the contents that the compiler sees there.
type Files map[string]string

// ReadSources returns the non-test Go files in directories by their paths, all relative to root.
func ReadSources(root string, directories ...string) (map[string]string, error) {
	tree, sources := os.DirFS(root), map[string]string{}
	for _, directory := range directories {
		err := fs.WalkDir(tree, directory, func(path string, _ fs.DirEntry, err error) error {
			if err != nil || !strings.HasSuffix(path, ".go") || strings.HasSuffix(path, "_test.go") {
				return err
			}
			content, err := fs.ReadFile(tree, path)
			sources[path] = string(content)
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return sources, nil
}

// AddMutations changes sources, which ReadSources has read from root, and adds the changed files. It fails if a mutation
// matches nothing, so that a refactoring cannot silently disable a test.
func (f Files) AddMutations(root string, sources map[string]string, mutations []Mutation) error {
	for _, change := range mutations {
		matchCount := 0
		for path, source := range sources {
			if strings.HasPrefix(path, change.PathPrefix) && strings.Contains(source, change.OldText) {
				sources[path] = strings.ReplaceAll(source, change.OldText, change.NewText)
				f[filepath.Join(root, path)] = sources[path]
				matchCount++
			}
		}
		if matchCount == 0 {
			return fmt.Errorf("no file in %s contains %q any more; update the mutation", change.PathPrefix, change.OldText)
		}
	}
	return nil
}

// Save writes the files to outputDirectory, and returns the argument of -overlay.
func (f Files) Save(outputDirectory string) (string, error) {
	replacements := map[string]string{}
	for path, source := range f {
		replacements[path] = filepath.Join(outputDirectory, fmt.Sprint(len(replacements), "_", filepath.Base(path)))
		if err := os.WriteFile(replacements[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(map[string]any{"Replace": replacements})
	if err != nil {
		return "", err
	}
	path := filepath.Join(outputDirectory, "overlay.json")
	return path, os.WriteFile(path, encoded, 0o600)
}
