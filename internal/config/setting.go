package config

import (
	"cmp"
	"encoding"
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
)

// Setting is one field of a settings struct.
type Setting struct {
	// Key is the field's dotted TOML path, such as "gateway.cache_size".
	Key    string
	field  reflect.Value
	isPath bool
	// variableSuffix, from the field's variable tag, replaces Key in the name of the environment variable.
	variableSuffix string
}

// ListSettings returns the fields of the struct that target points to, in declaration order.
func ListSettings(target any) []Setting {
	return appendSettings(nil, "", reflect.ValueOf(target).Elem())
}

func appendSettings(settings []Setting, prefix string, table reflect.Value) []Setting {
	for declaration, field := range table.Fields() {
		name, _, _ := strings.Cut(declaration.Tag.Get("toml"), ",")
		switch {
		case declaration.Anonymous && name == "":
			settings = appendSettings(settings, prefix, field)
		case name == "" || name == "-":
		case field.Kind() == reflect.Struct && !isText(field):
			settings = appendSettings(settings, prefix+name+".", field)
		default:
			settings = append(settings, Setting{prefix + name, field, declaration.Tag.Get("config") == "path", declaration.Tag.Get("variable")})
		}
	}
	return settings
}

func isText(field reflect.Value) bool {
	_, implements := reflect.TypeAssert[encoding.TextUnmarshaler](field.Addr())
	return implements
}

// GetVariable returns the name of the setting's environment variable.
func (s Setting) GetVariable() string {
	return variablePrefix + cmp.Or(s.variableSuffix, strings.ToUpper(strings.ReplaceAll(s.Key, ".", "_")))
}

// GetFlag returns the name of the setting's flag, without the leading dashes.
func (s Setting) GetFlag() string { return strings.ReplaceAll(s.Key, "_", "-") }

// FormatTOML returns the current value as a TOML literal.
func (s Setting) FormatTOML() string { return formatTOML(s.field) }

func formatTOML(field reflect.Value) string {
	if marshaler, implements := reflect.TypeAssert[encoding.TextMarshaler](field); implements {
		text, _ := marshaler.MarshalText() // the settings' types format every value
		return strconv.Quote(string(text))
	}
	switch field.Kind() {
	case reflect.String:
		return strconv.Quote(field.String())
	case reflect.Slice:
		elements := make([]string, field.Len())
		for index := range elements {
			elements[index] = formatTOML(field.Index(index))
		}
		return "[" + strings.Join(elements, ", ") + "]"
	default:
		return fmt.Sprint(field.Interface())
	}
}

// assignText parses a value from a variable or a flag, in which commas separate the elements of a list.
func (s Setting) assignText(text string) error {
	if s.field.Kind() != reflect.Slice {
		return parseScalar(s.field, text)
	}
	var elements []any
	for element := range strings.SplitSeq(text, ",") {
		if element = strings.TrimSpace(element); element != "" {
			elements = append(elements, element)
		}
	}
	return assignTOML(s.field, elements)
}

// assignTOML stores a decoded TOML value.
func assignTOML(field reflect.Value, value any) error {
	elements, isList := value.([]any)
	if field.Kind() == reflect.Slice {
		if !isList {
			return fmt.Errorf("value is %v, expected a list in square brackets", value)
		}
		field.Set(reflect.MakeSlice(field.Type(), len(elements), len(elements)))
		for index, element := range elements {
			if err := assignTOML(field.Index(index), element); err != nil {
				return err
			}
		}
		return nil
	}
	if _, isTable := value.(map[string]any); isList || isTable {
		return errors.New("value is a list or a table, expected a single value")
	}
	return parseScalar(field, fmt.Sprint(value))
}

func parseScalar(field reflect.Value, text string) error {
	switch {
	case isText(field):
		return field.Addr().Interface().(encoding.TextUnmarshaler).UnmarshalText([]byte(text))
	case field.Kind() == reflect.String:
		field.SetString(text)
	case field.Kind() == reflect.Bool:
		parsed, err := strconv.ParseBool(text)
		if err != nil {
			return fmt.Errorf("%q is not true or false", text)
		}
		field.SetBool(parsed)
	case field.CanInt():
		parsed, err := strconv.ParseInt(text, 10, field.Type().Bits())
		if err != nil {
			return fmt.Errorf("%q is not an integer of %d bits", text, field.Type().Bits())
		}
		field.SetInt(parsed)
	case field.CanUint():
		parsed, err := strconv.ParseUint(text, 10, field.Type().Bits())
		if err != nil {
			return fmt.Errorf("%q is not a non-negative integer of %d bits", text, field.Type().Bits())
		}
		field.SetUint(parsed)
	case field.CanFloat():
		parsed, err := strconv.ParseFloat(text, field.Type().Bits())
		if err != nil || math.IsNaN(parsed) {
			return fmt.Errorf("%q is not a number", text)
		}
		field.SetFloat(parsed)
	default:
		return fmt.Errorf("settings of type %s are not supported", field.Type())
	}
	return nil
}

// resolvePaths makes a relative path, or each one in a list, relative to baseDirectory.
func resolvePaths(field reflect.Value, baseDirectory string) {
	if field.Kind() == reflect.Slice {
		for index := range field.Len() {
			resolvePaths(field.Index(index), baseDirectory)
		}
	} else if path := field.String(); path != "" && !filepath.IsAbs(path) {
		field.SetString(filepath.Join(baseDirectory, path))
	}
}
