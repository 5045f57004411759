package config

import (
	"reflect"
	"strings"

	"github.com/spf13/pflag"
)

// RegisterFlags defines --config, --set and one flag for each setting of defaults. Parsing the flags fills File
// and Assignments, in command-line order.
func (s *Sources) RegisterFlags(flags *pflag.FlagSet, defaults any) {
	flags.SortFlags = false
	flags.StringVar(&s.File, "config", "", "TOML `file` with settings")
	flags.Var(&assignmentFlag{sources: s, typeName: "KEY=VALUE"}, "set", "override one setting; repeatable")
	for _, setting := range ListSettings(defaults) {
		value := &assignmentFlag{sources: s, prefix: setting.Key + "=", typeName: "value"}
		if !setting.field.IsZero() {
			value.defaultText = strings.Trim(setting.FormatTOML(), `"`)
		}
		flag := flags.VarPF(value, setting.GetFlag(), "", "$"+setting.GetVariable())
		if setting.field.Kind() == reflect.Bool {
			value.typeName, flag.NoOptDefVal = "bool", "true"
		}
	}
	for _, key := range retiredKeys {
		flags.VarPF(&assignmentFlag{sources: s, prefix: key + "=", typeName: "value"}, Setting{Key: key}.GetFlag(), "", "").Hidden = true
	}
}

// assignmentFlag records its values for Load, which applies them after the file and the variables.
type assignmentFlag struct {
	sources                       *Sources
	prefix, typeName, defaultText string
}

func (f *assignmentFlag) Set(text string) error {
	f.sources.Assignments = append(f.sources.Assignments, f.prefix+text)
	return nil
}

func (f *assignmentFlag) String() string { return f.defaultText }
func (f *assignmentFlag) Type() string   { return f.typeName }
