package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/knownissues"
)

func TestKnownIssueCheckerRejectsTheVersionJumpOfARestore(t *testing.T) {
	const epoch = 1_800_000_000_000_000
	b := newBuilder(t)
	b.driver.AddWrite(buildWrite(acme, epoch+1, 1000, denyIngress("db")))
	result := b.check()
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, result.Violations) })
}
