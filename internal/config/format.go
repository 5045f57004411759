package config

import (
	"fmt"
	"strings"
)

// FormatChanges returns a TOML document with the settings in which target differs from defaults, which points
// to a struct of the same type.
func FormatChanges(target, defaults any) string {
	var document strings.Builder
	defaultSettings := ListSettings(defaults)
	for index, setting := range ListSettings(target) {
		if value := setting.FormatTOML(); value != defaultSettings[index].FormatTOML() {
			fmt.Fprintf(&document, "%s = %s\n", setting.Key, value)
		}
	}
	return document.String()
}

// FormatTables returns the TOML tables of target whose names start with table. Settings that equal those in
// defaults are commented out.
func FormatTables(target, defaults any, table string) string {
	defaultSettings := ListSettings(defaults)
	var names []string
	lines := map[string]string{}
	for index, setting := range ListSettings(target) {
		if !strings.HasPrefix(setting.Key, table+".") {
			continue
		}
		key := getLastSegment(setting.Key)
		name := strings.TrimSuffix(setting.Key, "."+key)
		if lines[name] == "" {
			names = append(names, name)
		}
		if setting.FormatTOML() == defaultSettings[index].FormatTOML() {
			lines[name] += "# "
		}
		lines[name] += fmt.Sprintf("%s = %s\n", key, setting.FormatTOML())
	}
	var document strings.Builder
	for _, name := range names {
		fmt.Fprintf(&document, "\n[%s]\n%s", name, lines[name])
	}
	return document.String()
}
