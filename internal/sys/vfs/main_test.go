package vfs

import (
	"os"
	"testing"
)

// TestMain ignores TMPDIR, which may name a tmpfs. That evicts no page, and accepts unaligned direct I/O.
func TestMain(m *testing.M) {
	if err := os.Unsetenv("TMPDIR"); err != nil {
		panic(err)
	}
	m.Run()
}
