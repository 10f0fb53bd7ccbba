package controller_test

import (
	"bufio"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"encoding/json"
	"errors"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/harness/devcluster"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/network/auth"
)

func TestLogLevelSuppressesNoAuditRecord(t *testing.T) {
	t.Parallel()
	c := startSizedCluster(t, devcluster.Size{
		Controllers: 1, Frontends: 1, Gateways: 1, Hosts: 1,
		ExtraArguments: map[inventory.Role][]string{inventory.Controller: {"--log-level", "error"}},
	})
	_, err := c.client.CreateToken(t.Context(), &fathomv1.CreateTokenRequest{RequestId: "1", Name: "ci", Operator: true})
	require.NoError(t, err)
	waitUntil(t, func(collect *assert.CollectT) {
		log, err := os.ReadFile(c.GetLogPath(c.ListNames(inventory.Controller)[0]))
		require.NoError(collect, err)
		require.Contains(collect, string(log), `"msg":"audit","action":"CreateTokenRequest","target":"ci","request_id":"1","token":"operator"}`)
		require.NotContains(collect, string(log), `"msg":"ready"`)
	})
}

// singleAttemptClient is an httpClient that repeats no call.
type singleAttemptClient struct{ *httpClient }

func (c singleAttemptClient) Do(request *http.Request) (*http.Response, error) {
	request.GetBody = nil
	return c.httpClient.Do(request)
}

// blockLog restarts the only controller with a full pipe as its log. The result unblocks it, and returns its later lines.
func (c *testCluster) blockLog(t *testing.T, name string) (unblock func() *bufio.Scanner) {
	path := c.GetLogPath(name)
	require.NoError(t, c.Stop(name))
	require.NoError(t, errors.Join(os.Remove(path), unix.Mkfifo(path, 0o600)))
	t.Cleanup(func() { assert.NoError(t, os.Remove(path)) })
	descriptor, err := unix.Open(path, unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	require.NoError(t, err)
	for err == nil {
		_, err = unix.Write(descriptor, []byte("\n"))
	}
	require.ErrorIs(t, err, unix.EAGAIN)
	pipe := os.NewFile(uintptr(descriptor), path)
	t.Cleanup(func() { pipe.Close() })
	c.startAll(t)
	return func() *bufio.Scanner {
		require.NoError(t, pipe.SetReadDeadline(time.Now().Add(testTimeout)))
		return bufio.NewScanner(pipe)
	}
}

func TestActionWhoseOnlyRecordIsTheLogIsRefusedWhileTheLogIsBlocked(t *testing.T) {
	t.Parallel()
	const name = "controller-1"
	c := startCluster(t, 1, 0)
	unblock := c.blockLog(t, name)
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	require.NoError(t, err)
	publicKey, err := x509.MarshalPKIXPublicKey(key.Public())
	require.NoError(t, err)
	gateway, err := auth.LoadCredentials(filepath.Join(c.Directory, "gateway-1"), auth.RoleGateway)
	require.NoError(t, err)
	transport := singleAttemptClient{newHTTPClient(t, c.client.Config())}
	api := fathomv1connect.NewClusterServiceClient(transport, transport.baseURL)
	ctx := t.Context()
	issueCertificate := func() error {
		return getError(api.IssueCertificate(ctx, &fathomv1.IssueCertificateRequest{Role: "gateway", Name: "new", PublicKey: publicKey}))
	}
	var calls sync.WaitGroup
	for action, call := range map[string]func() error{
		"issue": issueCertificate,
		"renew": func() error {
			return getError(api.IssueCertificate(ctx, &fathomv1.IssueCertificateRequest{Certificate: gateway.Certificate().Raw}))
		},
		"add": func() error {
			return getError(api.AddController(ctx, &fathomv1.AddControllerRequest{Name: "new", PeerAddress: "127.0.0.1:1"}))
		},
		"remove": func() error {
			return getError(api.RemoveController(ctx, &fathomv1.RemoveControllerRequest{Name: "other"}))
		},
		"confirm": func() error {
			return getError(api.ConfirmControllers(ctx, &fathomv1.ConfirmControllersRequest{Names: []string{name}}))
		},
		"backup": func() error {
			stream, err := api.Backup(ctx, &fathomv1.BackupRequest{})
			if err != nil {
				return err
			}
			defer stream.Close()
			assert.False(t, stream.Receive(), "the backup has sent data")
			return stream.Err()
		},
	} {
		calls.Go(func() {
			err := call()
			assert.Equal(t, connect.CodeUnavailable, connect.CodeOf(err), action)
			assert.ErrorContains(t, err, "cannot write the audit line", action)
		})
	}
	calls.Wait()
	c.mustWrite(t, "acme", newTenantCreation("10.0.0.0/24"))
	require.NoError(t, getError(c.client.CreateToken(ctx, &fathomv1.CreateTokenRequest{Name: "ci", Operator: true})))
	status, err := c.client.GetStatus(ctx, &fathomv1.GetStatusRequest{})
	require.NoError(t, err)
	require.Len(t, status.Controllers, 1)

	lines := unblock()
	var actions []string
	calls.Go(func() {
		for !slices.Contains(actions, "IssueCertificateRequest") && lines.Scan() {
			var record struct{ Msg, Action string }
			if json.Unmarshal(lines.Bytes(), &record) == nil && record.Msg == "audit" {
				actions = append(actions, record.Action)
			}
		}
	})
	waitUntil(t, func(collect *assert.CollectT) { require.NoError(collect, issueCertificate()) })
	calls.Wait()
	require.Equal(t, []string{"CreateTokenRequest", "IssueCertificateRequest"}, actions, "a refused action has no line")
}
