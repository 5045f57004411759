package knownbug_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/mipic/haystore/internal/testing/knownbug"
)

type errorCounter struct {
	*testing.T
	errorCount int
}

func (c *errorCounter) Errorf(string, ...any) { c.errorCount++ }

func TestExpectFailureFailsOnlyIfTheAssertionPasses(t *testing.T) {
	counter := &errorCounter{T: t}
	knownbug.ExpectFailure(counter, "open-bug", func(t require.TestingT) { require.Empty(t, "wrong answer") })
	require.Zero(t, counter.errorCount)
	knownbug.ExpectFailure(counter, "fixed-bug", func(t require.TestingT) { require.Empty(t, "") })
	require.Equal(t, 1, counter.errorCount)
}
