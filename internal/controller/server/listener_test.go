package server

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/controller/access"
	"fathom.example/fathom/internal/controller/apicall"
)

// dialHandler returns an in-memory connection to handler, so that a test can use a virtual clock.
func dialHandler(t *testing.T, handler http.HandlerFunc) net.Conn {
	client, server := net.Pipe()
	go serveConnection(t.Context(), server, time.Now(), renewConnections(handler))
	t.Cleanup(func() { client.Close() })
	return client
}

// A forwarder's connection also carries a wait, for which no response starts.
func TestAgeOfAForwardedRequestIsThatOfItsOlderConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ages := make(chan time.Duration, 1)
		pool := &http.Transport{Protocols: new(http.Protocols)}
		pool.Protocols.SetUnencryptedHTTP2(true)
		pool.DialContext = func(context.Context, string, string) (net.Conn, error) {
			return &forwardingSocket{dialHandler(t, func(_ http.ResponseWriter, request *http.Request) {
				if request.URL.Path == "/wait" {
					<-request.Context().Done()
					return
				}
				addedAge, err := time.ParseDuration(request.Header.Get(forwardedAgeHeader) + "ms")
				assert.NoError(t, err)
				ages <- time.Since(apicall.GetConnection(request.Context()).AcceptTime) + addedAge
			}), time.Now()}, nil
		}
		transport := &forwarderTransport{pool}
		forwardCall := func(path string, clientAge time.Duration) {
			ctx := apicall.WithConnection(t.Context(), &apicall.Connection{AcceptTime: time.Now().Add(-clientAge)})
			request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://replica"+path, nil)
			if response, err := transport.Do(request); err == nil {
				response.Body.Close()
			}
		}
		go forwardCall("/wait", 0)

		time.Sleep(10 * time.Second)
		for _, clientAge := range []time.Duration{time.Second, streamRenewalAge} {
			forwardCall("/write", clientAge)
			assert.InDelta(t, max(clientAge, 10*time.Second), <-ages, float64(time.Millisecond))
		}
		time.Sleep(maxConnectionAge)
		forwardCall("/write", 0)
		assert.Less(t, <-ages, time.Second, "the connection of the wait was used again")
	})
}

func TestSteadyReaderGetsALargeResponseAndPaysForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tenantID = 257
		var limiter callLimiter
		checkBudget := func(tenantID uint64) error {
			token := access.Caller{Token: &fathomv1.Token{TenantId: tenantID}}
			return limiter.checkResponseBudget(token, fathomv1connect.NetworkServiceListRulesProcedure)
		}
		socket := dialHandler(t, func(writer http.ResponseWriter, _ *http.Request) {
			charged := chargedWriter{ResponseWriter: writer, responseBytes: &limiter.responseBytes, accountID: tenantID}
			_, _ = charged.Write(make([]byte, maxUnsentResponseBytes+1))
		})
		_, err := io.WriteString(socket, "GET / HTTP/1.1\r\nHost: controller\r\n\r\n")
		require.NoError(t, err)
		response, err := http.ReadResponse(bufio.NewReader(socket), nil)
		require.NoError(t, err)
		defer response.Body.Close()
		for range 10 {
			time.Sleep(sendTimeout / 2)
			_, err = io.CopyN(io.Discard, response.Body, 2*responsePartSize)
			require.NoError(t, err)
		}
		assert.ErrorIs(t, checkBudget(tenantID), errResponseBudget)
		assert.NoError(t, checkBudget(tenantID+1))

		time.Sleep(2 * sendTimeout)
		_, err = io.Copy(io.Discard, response.Body)
		assert.ErrorIs(t, err, io.ErrUnexpectedEOF)
		assert.NoError(t, checkBudget(tenantID))
	})
}
