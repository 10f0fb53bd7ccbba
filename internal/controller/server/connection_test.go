package server

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/requestlog"
	"fathom.example/fathom/internal/controller/writes"
)

func TestResponseOnAnOldConnectionAsksForANewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := newConnectionContextFunc(nil)(context.Background(), nil)
		handler := renewConnections(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
			time.Sleep(connectionRenewalAge / 2)
			writer.WriteHeader(http.StatusOK)
		}))
		for _, expected := range []string{"", "close"} {
			response := httptest.NewRecorder()
			handler.ServeHTTP(response, httptest.NewRequestWithContext(ctx, http.MethodPost, "/", nil))
			require.Equal(t, expected, response.Header().Get("Connection"))
		}
		header := &commandv1.Header{}
		apicall.GetConnection(ctx).SetEarliestSendTime(header, 100_000)
		require.Equal(t, 100_000-connectionRenewalAge.Milliseconds(), header.GetEarliestSendClockMs())
		require.Less(t, maxConnectionAge+writes.MaxQueueDelay, requestlog.MaxAttemptDelay)
	})
}
