package controller_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/network/apicodec"
	"fathom.example/fathom/internal/network/auth"
)

func testRequestBudget(t *testing.T, c *testCluster) {
	const maxLargeRequestCount = 16
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	c.mustWrite(t, "budget", newTenantCreation("10.0.0.0/24"))
	config := c.newTenantClient(t, "budget").Config()
	trust, err := auth.ParseTrust([]byte(config.CACertificate))
	require.NoError(t, err)
	httpClient := &http.Client{
		Transport: &http.Transport{TLSClientConfig: trust.NewAPIClientConfig(), ForceAttemptHTTP2: true},
	}
	defer httpClient.CloseIdleConnections()
	baseURL := "https://" + config.Endpoints[0]
	padding := strings.Repeat(" ", apicodec.MaxUncheckedSize)

	waitUntil(t, func(collect *assert.CollectT) {
		responses := make(chan string, maxLargeRequestCount+1)
		var bodyEnds []io.Closer
		for range cap(responses) {
			reader, writer := io.Pipe()
			bodyEnds = append(bodyEnds, writer)
			request, err := http.NewRequestWithContext(
				ctx, http.MethodPost, baseURL+fathomv1connect.NetworkServiceWriteProcedure, reader,
			)
			require.NoError(t, err)
			request.Header = http.Header{"Content-Type": {"application/json"}, "Authorization": {"Bearer " + config.Token}}
			go func() {
				_, _ = io.WriteString(
					writer,
					`{"tenant": "budget", "dry_run": true, "operations": [{"create_port": {"name": "web"}}]}`+padding,
				)
			}()
			go func() {
				var text []byte
				if response, err := httpClient.Do(request); err == nil {
					text, _ = io.ReadAll(response.Body)
					response.Body.Close()
				}
				responses <- string(text)
			}()
		}
		texts := []string{<-responses}
		for _, bodyEnd := range bodyEnds {
			require.NoError(t, bodyEnd.Close())
		}
		for range maxLargeRequestCount {
			texts = append(texts, <-responses)
		}
		require.NotRegexp(collect, stalenessPattern, strings.Join(texts, ""))
		assert.Contains(t, texts[0], "bytes of requests in progress")
		assert.Contains(t, texts[0], "OUTCOME_NOT_SAVED")
		for _, text := range texts[1:] {
			assert.Regexp(t, "tenant_id|resource_exhausted", text)
		}
	})

	// A stream's total may exceed the limit, because each message releases its charge.
	ctx, call := connect.NewClientContext(ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+config.Token)
	stream := openWriteStream(ctx, t, fathomv1connect.NewNetworkServiceClient(httpClient, baseURL))
	for index := range 4 * maxLargeRequestCount {
		write := newWrite("budget"+padding, newPortCreation(formatPortName(index), ""))
		write.RequestId = fmt.Sprint(index)
		write.DryRun = index%2 == 0
		require.Nil(t, sendStreamedWrite(t, stream, write).Error)
	}
	require.NoError(t, stream.CloseRequest())
}

func TestOperatorCallsWithoutATenantHaveAShare(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 1, 0)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	// This client does not retry a refusal.
	httpClient := newHTTPClient(t, c.client.Config())
	operator := fathomv1connect.NewClusterServiceClient(httpClient, httpClient.baseURL)
	// The estimate of 500 full pages exceeds the share.
	waitUntil(t, func(collect *assert.CollectT) {
		var refusalCount atomic.Int64
		var exports sync.WaitGroup
		for range 500 {
			exports.Go(func() {
				_, err := operator.ListAllAuditRecords(ctx, &fathomv1.ListAllAuditRecordsRequest{PageSize: input.MaxPageSize})
				if connect.CodeOf(err) == connect.CodeResourceExhausted {
					refusalCount.Add(1)
				}
			})
		}
		exports.Wait()
		require.Positive(collect, refusalCount.Load())
	})
	_, err := c.client.GetStatus(ctx, &fathomv1.GetStatusRequest{})
	require.NoError(t, err)
}
