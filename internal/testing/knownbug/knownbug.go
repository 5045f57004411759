// Package knownbug marks assertions that are expected to fail, because of a bug in the known issues.
package knownbug

import (
	"fmt"
	"runtime"
	"strings"
	"sync"

	"github.com/stretchr/testify/require"
)

// Reporter is the part of testing.TB that ExpectFailure uses.
type Reporter interface {
	Helper()
	Logf(format string, args ...any)
	Errorf(format string, args ...any)
}

// ExpectFailure runs assertCorrect, which asserts the correct behaviour, and fails the test if it passes.
// The bug's history is in journal/bugs/AREA/NAME.md, where NAME is bugName.
func ExpectFailure(t Reporter, bugName string, assertCorrect func(t require.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	var group sync.WaitGroup
	group.Go(func() { assertCorrect(&recorder) })
	group.Wait()
	if len(recorder.messages) == 0 {
		t.Errorf("known bug %q did not occur: if it is fixed, remove ExpectFailure and its entry in the known issues", bugName)
		return
	}
	t.Logf("expected failure of known bug %q: %s", bugName, strings.Join(recorder.messages, "\n"))
}

type failureRecorder struct{ messages []string }

func (r *failureRecorder) Errorf(format string, args ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, args...))
}

func (*failureRecorder) FailNow() { runtime.Goexit() }
