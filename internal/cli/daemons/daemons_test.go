package daemons

import (
	"bytes"
	"context"
	"io"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestZoneIsValidatedAndNormalized(t *testing.T) {
	var shared process
	require.NoError(t, shared.setZone(" EU-West.1a "))
	require.Equal(t, "eu-west.1a", shared.Zone)
	for _, zone := range []string{"zone 1", "zone/1", strings.Repeat("a", 64)} {
		require.Error(t, shared.setZone(zone), zone)
	}
}

func TestAdvertisedAddressNeedsASpecificIPAndPort(t *testing.T) {
	for _, address := range []string{"192.0.2.1:7000", "[2001:db8::1]:7000"} {
		require.NoError(t, checkAdvertisedAddress("api-address", address))
	}
	for _, address := range []string{"192.0.2.1", "192.0.2.1:0", "0.0.0.0:7000", "[::]:7000", "controller:7000"} {
		require.ErrorContains(t, checkAdvertisedAddress("api-address", address), address)
	}
}

func TestDaemonWritesItsQueuedLogRecordsBeforeItReturns(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	originalStderr, originalLogger := os.Stderr, slog.Default()
	defer slog.SetDefault(originalLogger)
	isQueued, output := make(chan struct{}), make(chan []byte)
	command := newDaemonCommand("test", "", "", func(context.Context, process) error {
		os.Stderr = originalStderr
		// The record exceeds the capacity of the pipe, so it blocks the output until the test reads.
		slog.Info(strings.Repeat("x", 4<<20))
		slog.Info("last record")
		close(isQueued)
		return nil
	})
	go func() {
		<-isQueued
		content, _ := io.ReadAll(reader)
		output <- content
	}()
	command.SetArgs([]string{})
	os.Stderr = writer
	require.NoError(t, command.Execute())
	require.NoError(t, writer.Close()) // Like the exit of the process, this discards the records that are still queued.
	require.True(t, bytes.Contains(<-output, []byte("last record")))
}
