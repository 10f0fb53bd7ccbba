package link_test

import (
	"crypto/x509"
	"fmt"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/replication/link"
	"fathom.example/fathom/internal/replication/link/linktest"
)

func TestRenewalAsksNoRemovedController(t *testing.T) {
	config := startEmptyController(t).NewGatewayConfig(t, "gateway-1", linktest.NopSink{})
	for index := range 10 {
		config.Controllers = append(config.Controllers, fmt.Sprintf("127.0.0.%d:1", index+1))
	}
	client := link.NewClient(config)
	linktest.StartTask(t, client.Run)
	require.NoError(t, config.Subscriber.WaitUntilReady(t.Context()))
	for range 20 {
		// The controller refuses an empty certificate, so the error is that of the last address that was asked.
		_, err := client.RenewCertificate(t.Context(), &x509.Certificate{})
		require.NotErrorIs(t, err, syscall.ECONNREFUSED)
	}
}
