package e2e

import (
	"crypto/x509"
	"errors"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/cli"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/network/auth"
)

func (c *cluster) loadCertificate(name string) *x509.Certificate {
	credentials, err := auth.LoadCredentials(filepath.Join(c.Directory, name), auth.Role(c.getProcess(name).Role))
	require.NoError(c.t, err)
	return credentials.Certificate()
}

// waitForReadinessText waits until the body of /readyz contains expected.
func (c *cluster) waitForReadinessText(name, expected string) {
	c.t.Helper()
	c.waitUntil(func(t *assert.CollectT) {
		response, err := http.Get("http://" + c.getProcess(name).MetricsAddress.String() + "/readyz")
		require.NoError(t, err)
		defer response.Body.Close()
		body, err := io.ReadAll(response.Body)
		require.NoError(t, err)
		require.Contains(t, string(body), expected)
	})
}

// replaceAuthority runs the three steps, and gives the test's own clients the new authority after the first.
func (c *cluster) replaceAuthority(beforeActivation func()) {
	c.runCommand(0, "certificate", "ca", "add")
	c.connectClients()
	beforeActivation()
	for _, step := range []string{"activate", "retire"} {
		c.runCommand(0, "certificate", "ca", step, "--timeout", waitTimeout.String())
	}
}

func TestAuthorityIsReplacedWithoutLosingAPacket(t *testing.T) {
	l := startCluster(t, devcluster.Size{}).startTraffic()
	previousCertificate := l.loadCertificate("gateway-1")
	absentHost := l.tenants[1].clientHost
	l.setHostFault(controlPartition, absentHost)
	l.replaceAuthority(func() {
		l.runCommand(cli.ExitNotSaved, "certificate", "ca", "activate", "--timeout", "0s")
		require.Contains(t, l.runCommand(0, "certificate", "status")["blocking"], "host/"+formatHostName(absentHost))
		l.setHostFault(nil, absentHost)
	})
	l.requireNoLoss(0)
	l.waitUntil(func(t *assert.CollectT) {
		trust, err := auth.LoadTrust(filepath.Join(l.Directory, "frontend-1"))
		require.NoError(t, err)
		require.ErrorContains(t, getError(trust.VerifyCertificate(previousCertificate, auth.RoleGateway)),
			"unknown authority")
	})

	var restarts []func()
	for _, role := range inventory.Roles {
		restarts = append(restarts, l.kill(l.ListNames(role)...))
	}
	// The controllers wait for their witnesses.
	require.NoError(t, l.Start(l.ListNames(inventory.Frontend, inventory.Gateway)...))
	for _, restart := range restarts {
		restart()
	}
	l.tenants[0].openConnection(80)
}

func TestRevokedProcessesAreDisconnected(t *testing.T) {
	c := startCluster(t, devcluster.Size{})
	c.runCommand(cli.ExitNotSaved, "certificate", "revoke", "controller", "controller-1")
	for _, owner := range [][2]string{{"frontend", "frontend-1"}, {"gateway", "gateway-1"}, {"host", "host-1"}} {
		c.runCommand(0, "certificate", "revoke", owner[0], owner[1])
	}
	c.waitUntil(func(t *assert.CollectT) {
		require.EqualValues(t, defaultHostCount-1, c.getMetric(t, "frontend-2", "fathom_frontend_sessions"))
		require.False(t, c.getSimulatedHost(t, 1).Connected)
		for _, gateway := range c.getStatus(t, c.api).Gateways {
			require.Equal(t, gateway.Name != "gateway-1", gateway.State == "ready", gateway.Name)
		}
	})
	directory := filepath.Join(c.Directory, "gateway-1")
	c.runCommand(cli.ExitFailure, "certificate", "renew", "--credentials", directory)

	restart := c.kill("gateway-1")
	require.NoError(t, os.RemoveAll(directory))
	c.runCommand(0, "certificate", "issue", "gateway", "gateway-1", "--credentials", directory)
	restart()
}

func TestDaemonsRenewTheirCertificatesAndReportAFailure(t *testing.T) {
	arguments := map[inventory.Role][]string{inventory.Controller: {"--certificate-lifetime", "20s"}}
	c := startCluster(t, devcluster.Size{ExtraArguments: arguments})
	// Every process gets a certificate with the short lifetime from the new authority.
	c.replaceAuthority(func() { c.runCommand(0, "certificate", "update", "--api-name", "API.cloud.example") })
	require.NoError(t, c.loadCertificate("controller-2").VerifyHostname("api.cloud.example"))

	// A directory in its place makes it impossible to save a renewed certificate, also for root.
	path := filepath.Join(c.Directory, "gateway-1", auth.CertificateFile)
	require.NoError(t, errors.Join(os.Remove(path), os.MkdirAll(filepath.Join(path, "entry"), 0o700)))
	c.waitUntil(func(t *assert.CollectT) {
		require.Regexp(t, "1 certificates were not renewed in time.*: gateway/gateway-1", c.getStatus(t, c.api).Problems)
	})
	c.waitForReadinessText("gateway-1", "certificate has expired")

	// Every host now needs a handshake, after the expiry of the certificate that it had at the start.
	c.kill(c.ListNames(inventory.Frontend)...)()
	c.createTenant("acme", c.newPlacement(0, gatewayPath)).openConnection(80)
}
