// Package simclient is the client of a simulator's control API.
package simclient

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/api/fathom/sim/v1/simv1connect"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/network/auth"
)

// clockProbeCount is the number of round trips from which SampleClock selects the shortest.
const clockProbeCount = 8

// Client calls one simulator process. It is safe for concurrent use.
type Client struct {
	simv1connect.SimulatorServiceClient
	transport *http.Transport
}

// New returns a client of the simulator at controlAddress (IP:PORT), which must
// present a host certificate of the cluster of trust.
func New(controlAddress string, trust *auth.Trust, operatorToken string) *Client {
	transport := &http.Transport{
		ForceAttemptHTTP2: true,
		TLSClientConfig: &tls.Config{
			MinVersion: tls.VersionTLS13,
			// VerifyConnection replaces host name verification with identity verification.
			InsecureSkipVerify: true,
			VerifyConnection: func(state tls.ConnectionState) error {
				_, err := trust.VerifyCertificate(state.PeerCertificates[0], auth.RoleHost)
				return err
			},
		},
	}
	httpClient := &authorizingClient{client: http.Client{Transport: transport}, authorization: "Bearer " + operatorToken}
	return &Client{simv1connect.NewSimulatorServiceClient(httpClient, "https://"+controlAddress), transport}
}

// Close closes the client's idle connections.
func (c *Client) Close() { c.transport.CloseIdleConnections() }

type authorizingClient struct {
	client        http.Client
	authorization string
}

func (c *authorizingClient) Do(request *http.Request) (*http.Response, error) {
	request.Header.Set("Authorization", c.authorization)
	return c.client.Do(request)
}

// FetchRecording copies the simulator's history files into directory, replacing earlier copies.
func (c *Client) FetchRecording(ctx context.Context, directory string) (err error) {
	if err := os.MkdirAll(directory, 0o755); err != nil {
		return err
	}
	stream, err := c.ReadRecording(ctx, &simv1.ReadRecordingRequest{})
	if err != nil {
		return err
	}
	defer stream.Close()
	files := map[string]*os.File{}
	defer func() {
		for _, file := range files {
			err = errors.Join(err, file.Close())
		}
	}()
	for stream.Receive() {
		name := stream.Msg().FileName
		if filepath.Base(name) != name || filepath.Ext(name) != history.FileExtension {
			return fmt.Errorf("file_name %q: expected the name of a history file", name)
		}
		if files[name] == nil {
			file, err := os.Create(filepath.Join(directory, name))
			if err != nil {
				return err
			}
			files[name] = file
		}
		if _, err := files[name].Write(stream.Msg().Data); err != nil {
			return err
		}
	}
	return stream.Err()
}

// SampleClock measures the offset of the simulator's clock from the local one.
// source is the name that the simulator was given in StartRecording.
func (c *Client) SampleClock(ctx context.Context, source string) (*simv1.ClockSample, error) {
	var best *simv1.ClockSample
	for range clockProbeCount {
		start := history.Now()
		response, err := c.GetTime(ctx, &simv1.GetTimeRequest{})
		if err != nil {
			return nil, err
		}
		halfRoundTrip := (history.Now() - start) / 2
		if best == nil || halfRoundTrip < best.Error {
			midpoint := start + halfRoundTrip
			best = &simv1.ClockSample{
				Source: source,
				Time:   midpoint,
				Offset: response.Time - midpoint,
				Error:  halfRoundTrip,
			}
		}
	}
	return best, nil
}
