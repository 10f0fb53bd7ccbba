// Package knownissues marks the tests of open bugs, which the README lists.
package knownissues

import (
	"fmt"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

type failureRecorder struct{ messages []string }

func (r *failureRecorder) Errorf(format string, arguments ...any) {
	r.messages = append(r.messages, fmt.Sprintf(format, arguments...))
}

func (r *failureRecorder) FailNow() { runtime.Goexit() }

// ExpectFailure runs check, which asserts the correct behavior, and fails t unless check fails. The setup belongs
// outside of check, so that its failure does not count as the bug.
func ExpectFailure(t testing.TB, check func(t require.TestingT)) {
	t.Helper()
	var recorder failureRecorder
	var running sync.WaitGroup
	running.Go(func() { check(&recorder) })
	running.Wait()
	require.NotEmpty(t, recorder.messages, "the known issue did not show; if it is fixed, remove ExpectFailure and its entry in README.md")
	t.Logf("expected failure: %s", strings.Join(recorder.messages, "\n"))
}
