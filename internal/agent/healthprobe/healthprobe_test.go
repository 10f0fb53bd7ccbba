package healthprobe_test

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/healthprobe"
	"fathom.example/fathom/internal/network/backendhealth"
)

// runProbe requires one result and one connection within the timeout. synctest also requires that no goroutine remains.
func runProbe(t *testing.T, path string, connect func(ctx context.Context) (net.Conn, error)) (result backendhealth.Status) {
	synctest.Test(t, func(t *testing.T) {
		startedAt, dialCount, reportCount := time.Now(), 0, 0
		dial := func(ctx context.Context, _ netip.Addr, _ netip.AddrPort) (net.Conn, error) {
			dialCount++
			return connect(ctx)
		}
		healthprobe.Run(dial, core.HealthCheck{Target: netip.MustParseAddrPort("[fd00::5]:80"), Path: path}, func(status backendhealth.Status) {
			result = status
			reportCount++
		})
		require.LessOrEqual(t, time.Since(startedAt), core.HealthProbeTimeout)
		require.Equal(t, []int{1, 1}, []int{dialCount, reportCount})
	})
	return result
}

func TestHTTPResponses(t *testing.T) {
	passed, invalid := backendhealth.Status{Reason: backendhealth.Passed}, backendhealth.Status{Reason: backendhealth.BadResponse}
	for name, test := range map[string]struct {
		// The guest sends start, and then repeats rest until the connection is closed. It closes at once if both are empty.
		start, rest string
		expected    backendhealth.Status
	}{
		"ok":                    {"HTTP/1.0 200 OK\r\n\r\n", "", passed},
		"redirect":              {"HTTP/1.1 302 Found\r\nLocation: http://10.0.0.9/\r\nContent-Length: 0\r\n\r\n", "", passed},
		"error after hints":     {"HTTP/1.1 103 Early Hints\r\n\r\nHTTP/1.1 503 Busy\r\n\r\n", "", backendhealth.Status{Reason: backendhealth.BadHTTPStatus, HTTPStatus: 503}},
		"endless body":          {"HTTP/1.1 200 OK\r\n\r\n", "data", passed},
		"endless header":        {"HTTP/1.1 200 OK\r\n", "Name: value\r\n", invalid},
		"oversized header":      {"HTTP/1.1 200 OK\r\n" + strings.Repeat("Name: value\r\n", 2000) + "\r\n", "", invalid},
		"endless informational": {"", "HTTP/1.1 100 Continue\r\n\r\n", invalid},
		"other protocol":        {"SSH-2.0-server\r\n", "", invalid},
		"closed":                {"", "", invalid},
		"unfinished header":     {"HTTP/1.1 200 OK\r\n", "", backendhealth.Status{Reason: backendhealth.TimedOut}},
	} {
		t.Run(name, func(t *testing.T) {
			require.Equal(t, test.expected, runProbe(t, "/health?full=1", func(context.Context) (net.Conn, error) {
				router, guest := net.Pipe()
				go func() {
					defer guest.Close()
					request, err := http.ReadRequest(bufio.NewReader(guest))
					if !assert.NoError(t, err) || test.start+test.rest == "" {
						return
					}
					assert.Equal(t, "[fd00::5]:80 /health?full=1", request.Host+" "+request.RequestURI)
					for _, err = io.WriteString(guest, test.start); err == nil && test.rest != ""; {
						_, err = io.WriteString(guest, strings.Repeat(test.rest, 100))
					}
					_, _ = io.Copy(io.Discard, guest)
				}()
				return router, nil
			}))
		})
	}
}

func TestTCPHandshakes(t *testing.T) {
	require.Equal(t, backendhealth.Passed, runProbe(t, "", func(context.Context) (net.Conn, error) {
		router, guest := net.Pipe()
		go func() { _, _ = io.Copy(io.Discard, guest) }()
		return router, nil
	}).Reason)
	require.Equal(t, backendhealth.ConnectionRefused, runProbe(t, "", func(context.Context) (net.Conn, error) {
		return nil, errors.New("connection was refused")
	}).Reason)
	require.Equal(t, backendhealth.TimedOut, runProbe(t, "", func(ctx context.Context) (net.Conn, error) {
		<-ctx.Done()
		return nil, ctx.Err()
	}).Reason)
}
