// Package validation checks settings, and words each error as "KEY is VALUE, expected ...". Callers combine the
// checks with errors.Join, so that one run reports every wrong setting.
package validation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// Check returns nil if isValid, and otherwise an error in which expected describes the valid values.
func Check(isValid bool, key string, value any, expected string) error {
	if isValid {
		return nil
	}
	return fmt.Errorf("%s is %v, expected %s", key, value, expected)
}

// CheckPositive requires a value above zero.
func CheckPositive[T cmp.Ordered](key string, value T) error {
	var zero T
	return Check(value > zero, key, value, "more than 0")
}

// CheckMinimum requires a value of at least minimum.
func CheckMinimum[T cmp.Ordered](key string, value, minimum T) error {
	return Check(value >= minimum, key, value, fmt.Sprint("at least ", minimum))
}

// CheckRange requires a value from minimum to maximum, both included.
func CheckRange[T cmp.Ordered](key string, value, minimum, maximum T) error {
	return Check(value >= minimum && value <= maximum, key, value, fmt.Sprint(minimum, " to ", maximum))
}

// CheckChoice requires one of choices.
func CheckChoice[T ~string](key string, value T, choices ...T) error {
	return Check(slices.Contains(choices, value), key, fmt.Sprintf("%q", value), fmt.Sprintf("one of %q", choices))
}

// AddSection puts "SECTION." before the key of each error that err joins. It returns nil for nil.
func AddSection(section string, err error) error {
	if err == nil {
		return nil
	}
	joined, isJoined := err.(interface{ Unwrap() []error })
	if !isJoined {
		return fmt.Errorf("%s.%w", section, err)
	}
	var errs []error
	for _, element := range joined.Unwrap() {
		errs = append(errs, AddSection(section, element))
	}
	return errors.Join(errs...)
}
