// Package healthprobe runs one health check against a guest, which may be hostile.
package healthprobe

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/netip"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/backendhealth"
)

// maxResponseBytes limits what is read of a response. Its header must fit.
const maxResponseBytes = 16 << 10

// DialFunc connects from the router address local to the guest.
type DialFunc func(ctx context.Context, local netip.Addr, remote netip.AddrPort) (net.Conn, error)

// Run calls report once, and returns within core.HealthProbeTimeout.
func Run(dial DialFunc, check core.HealthCheck, report func(backendhealth.Status)) {
	ctx, cancel := context.WithTimeout(context.Background(), core.HealthProbeTimeout)
	defer cancel()
	reportFailure := func(reason backendhealth.Reason) {
		if ctx.Err() != nil {
			reason = backendhealth.TimedOut
		}
		report(backendhealth.Status{Reason: reason})
	}
	connection, err := dial(ctx, check.Source, check.Target)
	if err != nil {
		reportFailure(backendhealth.ConnectionRefused)
		return
	}
	context.AfterFunc(ctx, func() { connection.Close() }) // It also ends a blocked read.
	if check.Path == "" {
		report(backendhealth.Status{Reason: backendhealth.Passed})
		return
	}
	response, err := sendRequest(ctx, connection, check)
	switch {
	case err != nil:
		reportFailure(backendhealth.BadResponse)
		return
	case response.StatusCode >= http.StatusBadRequest:
		report(backendhealth.Status{Reason: backendhealth.BadHTTPStatus, HTTPStatus: uint16(response.StatusCode)})
	default:
		report(backendhealth.Status{Reason: backendhealth.Passed})
	}
	_ = response.Body.Close() // It reads the body, so that the guest's server logs no failed write.
}

// sendRequest returns the first response that is not informational. It follows no redirect.
func sendRequest(ctx context.Context, connection net.Conn, check core.HealthCheck) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+check.Target.String()+check.Path, nil)
	if err != nil {
		return nil, err
	}
	request.Close = true
	request.Header.Set("User-Agent", "fathom-health-check")
	if err := request.Write(connection); err != nil {
		return nil, err
	}
	reader := bufio.NewReader(io.LimitReader(connection, maxResponseBytes))
	for {
		response, err := http.ReadResponse(reader, request)
		if err != nil || response.StatusCode >= http.StatusOK {
			return response, err
		}
	}
}
