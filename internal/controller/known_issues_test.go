package controller_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/test/knownissues"
)

func TestKnownIssueAddressOfAFullPoolCannotBeReplacedInOneWrite(t *testing.T) {
	t.Parallel()
	c := startClusterWithPool(t, 1, "--prefix 203.0.113.7/32 --quarantine 0s")
	c.createAddress(t, "acme", "first")
	c.mustWrite(t, "acme", newAddressDeletion("first"))
	c.waitForPoolUsage(t, 0, 0)
	c.createAddress(t, "acme", "second")

	_, err := c.client.Write(t.Context(), newWrite("acme", newAddressDeletion("second"), newAddressCreation("third")))
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.NoError(t, err) })
}

func TestKnownIssueRevokedHostBlocksKeyRotation(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 1)
	c.mustRunCommand(t, "certificate", "revoke", "host", "host-1")
	require.NoError(t, c.Kill("simhost-1"))
	c.advanceKeyRotation(t, "add")

	status, err := c.client.GetPacketKeyStatus(t.Context(), &fathomv1.GetPacketKeyStatusRequest{})
	require.NoError(t, err)
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Empty(t, status.BlockingHosts) })
}
