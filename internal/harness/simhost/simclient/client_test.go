package simclient

import (
	"context"
	"crypto/tls"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/api/fathom/sim/v1/simv1connect"
	"fathom.example/fathom/internal/harness/history"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/auth/authtest"
)

const clockOffset = int64(time.Hour)

type fakeSimulator struct {
	simv1connect.UnimplementedSimulatorServiceHandler
	chunks []*simv1.ReadRecordingResponse
}

func (fakeSimulator) GetTime(context.Context, *simv1.GetTimeRequest) (*simv1.GetTimeResponse, error) {
	return &simv1.GetTimeResponse{Time: history.Now() + clockOffset}, nil
}

func (s fakeSimulator) ReadRecording(
	_ context.Context, _ *simv1.ReadRecordingRequest, stream *connect.ServerStream[simv1.ReadRecordingResponse],
) error {
	for _, chunk := range s.chunks {
		if err := stream.Send(chunk); err != nil {
			return err
		}
	}
	return nil
}

// startSimulator returns the client of a fakeSimulator that has a certificate of role.
func startSimulator(t *testing.T, role auth.Role, chunks ...*simv1.ReadRecordingResponse) *Client {
	credentials := authtest.IssueCredentials(t, authtest.NewAuthority(t), role, "simulator")
	directory := t.TempDir()
	require.NoError(t, credentials.Save(directory))
	certificate, err := tls.LoadX509KeyPair(
		filepath.Join(directory, auth.CertificateFile), filepath.Join(directory, auth.KeyFile),
	)
	require.NoError(t, err)
	_, handler := simv1connect.NewSimulatorServiceHandler(fakeSimulator{chunks: chunks})
	server := httptest.NewUnstartedServer(handler)
	server.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}}
	server.StartTLS()
	t.Cleanup(server.Close)
	client := New(server.Listener.Addr().String(), credentials.Trust(), "token")
	t.Cleanup(client.Close)
	return client
}

func TestClockSampleBoundsTheOffset(t *testing.T) {
	sample, err := startSimulator(t, auth.RoleHost).SampleClock(t.Context(), "simhost-1")
	require.NoError(t, err)
	require.Equal(t, "simhost-1", sample.Source)
	require.InDelta(t, clockOffset, sample.Offset, float64(sample.Error))
}

func TestServerWithoutAHostCertificateIsRefused(t *testing.T) {
	_, err := startSimulator(t, auth.RoleGateway).SampleClock(t.Context(), "simhost-1")
	require.ErrorContains(t, err, "expected one of the roles")
}

func TestFetchRecordingJoinsChunksAndReplacesEarlierCopies(t *testing.T) {
	const name = "simhost-1" + history.FileExtension
	client := startSimulator(t, auth.RoleHost,
		&simv1.ReadRecordingResponse{FileName: name, Data: []byte("ab")},
		&simv1.ReadRecordingResponse{FileName: name, Data: []byte("cd")})
	path := filepath.Join(t.TempDir(), name)
	require.NoError(t, os.WriteFile(path, []byte("an earlier copy"), 0o600))
	require.NoError(t, client.FetchRecording(t.Context(), filepath.Dir(path)))
	content, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, "abcd", string(content))
}

func TestFetchRecordingRefusesOtherFileNames(t *testing.T) {
	directory := filepath.Join(t.TempDir(), "history")
	for _, name := range []string{"../simhost-1" + history.FileExtension, "run.json"} {
		client := startSimulator(t, auth.RoleHost, &simv1.ReadRecordingResponse{FileName: name})
		require.ErrorContains(t, client.FetchRecording(t.Context(), directory), "expected the name of a history file")
		require.NoFileExists(t, filepath.Join(directory, name))
	}
}
