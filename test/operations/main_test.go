// Package operations follows the runbooks and checks the administration and credentials of real processes.
package operations

import (
	"testing"

	"github.com/mipic/haystore/test/harness"
)

func TestMain(m *testing.M) { harness.RunTests(m) }
