// Package test checks the promises on real processes, and the repository's own rules. It also has the benchmarks of
// failures. docs/use/guarantees.md maps each promise to its tests.
package test

import (
	"testing"

	"github.com/mipic/haystore/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
