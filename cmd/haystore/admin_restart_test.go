package main

import (
	"context"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/api/admin"
	"github.com/mipic/haystore/internal/testing/waittest"
)

func TestRestartEndsAlthoughAChildOfItsProgramHangs(t *testing.T) {
	markerPath := filepath.Join(t.TempDir(), "running") // the child ends with the test's directory
	restart := rollingRestart{command: []string{"sh", "-c", `(touch "$0"; while [ -e "$0" ]; do sleep 1; done); true`, markerPath}}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error, 1)
	go func() { result <- restart.runCommand(ctx, admin.Node{Name: "node", Machine: "machine"}) }()
	waittest.WaitUntil(t, "the child runs", func() bool { _, err := os.Stat(markerPath); return err == nil })
	cancel()
	waittest.WaitUntil(t, "the restart has ended", func() bool { return len(result) > 0 })
	require.ErrorIs(t, <-result, context.Canceled)
}
