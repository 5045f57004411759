// Package interfaces drives real processes as users do: by raw HTTP, with real clients and from the command line.
package interfaces

import (
	"testing"

	"github.com/mipic/haystore/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
