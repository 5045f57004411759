// Package config fills a settings struct from a TOML file, HAYSTORE_* variables and the command line.
//
// A field is a setting if it has a toml tag. A nested struct is a TOML table. A field tagged `config:"path"`
// holds file paths, which in a file are relative to that file.
package config

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

const variablePrefix = "HAYSTORE_"

// Sources are the inputs of Load, in rising order of precedence.
type Sources struct {
	// File is the path of a TOML file, or empty.
	File string
	// Environment has the form of os.Environ.
	Environment []string
	// Assignments have the form KEY=VALUE. The last one for a key wins.
	Assignments []string
}

// Settings is a pointer to a settings struct.
type Settings interface {
	Validate() error
}

// DependentDefaults is implemented by Settings in which the default of one setting depends on another.
type DependentDefaults interface {
	// DeriveDefaults changes no setting in assignedKeys.
	DeriveDefaults(assignedKeys map[string]bool)
}

// Load overwrites the defaults in target with the values in sources, and validates the result.
func Load(target Settings, sources Sources) error {
	settings, assignedKeys := settingList(ListSettings(target)), map[string]bool{}
	if sources.File != "" {
		if err := settings.loadFile(sources.File, assignedKeys); err != nil {
			return err
		}
	}
	for _, entry := range sources.Environment {
		name, value, _ := strings.Cut(entry, "=")
		if index := settings.findVariable(name); index >= 0 {
			assignedKeys[settings[index].Key] = true
			if err := settings[index].assignText(value); err != nil {
				return fmt.Errorf("environment variable %s: %w", name, err)
			}
		}
	}
	for _, assignment := range sources.Assignments {
		if err := Assign(target, assignment); err != nil {
			return fmt.Errorf("command line: %w", err)
		}
		key, _, _ := strings.Cut(assignment, "=")
		assignedKeys[key] = true
	}
	if dependent, hasDependentDefaults := target.(DependentDefaults); hasDependentDefaults {
		dependent.DeriveDefaults(assignedKeys)
	}
	if err := target.Validate(); err != nil {
		if sources.File != "" {
			return fmt.Errorf("%s, with variables and flags applied: %w", sources.File, err)
		}
		return fmt.Errorf("settings: %w", err)
	}
	return nil
}

// ErrUnknownSetting means that the settings struct has no field for a key.
var ErrUnknownSetting = errors.New("unknown setting")

// Assign applies one KEY=VALUE assignment to the struct that target points to.
func Assign(target any, assignment string) error {
	key, value, hasValue := strings.Cut(assignment, "=")
	if !hasValue {
		return fmt.Errorf("%q is not of the form KEY=VALUE", assignment)
	}
	if slices.Contains(retiredKeys, key) {
		return nil
	}
	setting, err := settingList(ListSettings(target)).findKey(key)
	if err == nil {
		err = setting.assignText(value)
	}
	if err != nil {
		return fmt.Errorf("%s: %w", key, err)
	}
	return nil
}

// FindUnknownVariables returns the names of the HAYSTORE_* variables that are no setting of target. They are not
// errors, because the client commands and service managers define variables with the same prefix.
func FindUnknownVariables(target any, environment []string) []string {
	settings := settingList(ListSettings(target))
	var names []string
	for _, entry := range environment {
		if name, _, _ := strings.Cut(entry, "="); strings.HasPrefix(name, variablePrefix) && settings.findVariable(name) < 0 {
			names = append(names, name)
		}
	}
	return names
}

type settingList []Setting

func (l settingList) findVariable(name string) int {
	return slices.IndexFunc(l, func(setting Setting) bool { return setting.GetVariable() == name })
}

// findKey returns the setting with key, or an ErrUnknownSetting that suggests a similar key.
func (l settingList) findKey(key string) (Setting, error) {
	const maxTypingErrors = 3
	suggestion, bestDistance := "", maxTypingErrors+1
	for _, setting := range l {
		if setting.Key == key {
			return setting, nil
		}
		distance := computeEditDistance(key, setting.Key)
		if getLastSegment(key) == getLastSegment(setting.Key) {
			distance = 0 // the key is in the wrong table
		}
		if distance < bestDistance {
			suggestion, bestDistance = setting.Key, distance
		}
	}
	if suggestion == "" {
		return Setting{}, ErrUnknownSetting
	}
	return Setting{}, fmt.Errorf("%w (the most similar key is %s)", ErrUnknownSetting, suggestion)
}

func (l settingList) loadFile(path string, assignedKeys map[string]bool) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return fmt.Errorf("read settings: %w", err)
	}
	if content, _, err = transform.Bytes(unicode.BOMOverride(transform.Nop), content); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	var table map[string]any
	if err := toml.Unmarshal(content, &table); err != nil {
		if syntaxError, isSyntaxError := errors.AsType[*toml.DecodeError](err); isSyntaxError {
			line, column := syntaxError.Position()
			return fmt.Errorf("%s:%d:%d: %w", path, line, column, err)
		}
		return fmt.Errorf("%s: %w", path, err)
	}
	return l.loadTable(path, "", table, assignedKeys)
}

// loadTable reports every wrong key, so that one edit can correct them all.
func (l settingList) loadTable(path, prefix string, table map[string]any, assignedKeys map[string]bool) error {
	var failures []error
	for _, name := range slices.Sorted(maps.Keys(table)) {
		key := prefix + name
		if slices.Contains(retiredKeys, key) {
			continue
		}
		setting, err := l.findKey(key)
		if nested, isTable := table[name].(map[string]any); isTable && err != nil {
			failures = append(failures, l.loadTable(path, key+".", nested, assignedKeys))
			continue
		}
		if err == nil {
			assignedKeys[key], err = true, assignTOML(setting.field, table[name])
		}
		if err != nil {
			failures = append(failures, fmt.Errorf("%s: %s: %w", path, key, err))
		} else if setting.isPath {
			resolvePaths(setting.field, filepath.Dir(path))
		}
	}
	return errors.Join(failures...)
}

func getLastSegment(key string) string { return key[strings.LastIndexByte(key, '.')+1:] }

// computeEditDistance returns the Levenshtein distance between two ASCII strings.
func computeEditDistance(left, right string) int {
	row := make([]int, len(right)+1)
	for column := range row {
		row[column] = column
	}
	for leftIndex := range len(left) {
		diagonal := row[0]
		row[0]++
		for rightIndex := range len(right) {
			if left[leftIndex] != right[rightIndex] {
				diagonal++
			}
			diagonal, row[rightIndex+1] = row[rightIndex+1], min(diagonal, row[rightIndex]+1, row[rightIndex+1]+1)
		}
	}
	return row[len(right)]
}
