// Package recovery checks, on real processes, that data survives random faults, old and full disks, and a new build.
package recovery

import (
	"testing"

	"github.com/mipic/haystore/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
