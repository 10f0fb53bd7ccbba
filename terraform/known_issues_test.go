package main

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/test/knownissues"
)

func TestKnownIssueSchedulerTokenCannotRenumberAPortAboveTheQuota(t *testing.T) {
	w := newWorkspace(t)
	w.runCommand("fathom tenant create acme --subnet 10.1.0.0/24,10.2.0.0/24 && fathom port create other -t acme --address 10.1.0.9")
	w.applyConfiguration(formatPort("null", `["subnet-1"]`))
	w.useToken("scheduler", "--scheduler")
	w.applyInPlace(formatPort("null", `["subnet-2"]`))

	w.runCommand("fathom quota update -t acme --max-ports 1")
	w.writeFile("main.tf", formatPort("null", `["subnet-1"]`))
	w.shortenWaitTimeout()
	output, err := w.tryCommand("tofu apply -auto-approve")
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err, output) })
}
