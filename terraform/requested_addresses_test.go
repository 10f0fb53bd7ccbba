package main

import (
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"regexp"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
)

var (
	controllerMetricsPattern = regexp.MustCompile(`(?s)role: controller.*?metrics_address: (\S+)`)
	writeCountPattern        = regexp.MustCompile(`write_duration_seconds_count\S* (\d+)`)
)

// countSuccessfulWrites includes dry runs.
func (w *workspace) countSuccessfulWrites() (writeCount int) {
	for _, match := range controllerMetricsPattern.FindAllStringSubmatch(w.runCommand("cat cluster/inventory.yaml"), -1) {
		response, err := http.Get("http://" + match[1] + "/metrics")
		require.NoError(w.t, err)
		metrics, err := io.ReadAll(response.Body)
		require.NoError(w.t, err)
		require.NoError(w.t, response.Body.Close())
		count, err := strconv.Atoi(string(writeCountPattern.FindSubmatch(metrics)[1]))
		require.NoError(w.t, err)
		writeCount += count
	}
	return writeCount
}

func TestAllocationRepeatsNoDryRunOfAnEarlierOne(t *testing.T) {
	const requestedCount, portCount = 40, 10
	w := newDualStackWorkspace(t)
	fathom, err := client.Open(w.directory + "/cluster/client.yaml")
	require.NoError(t, err)
	defer fathom.Close()
	isRequested := map[netip.Addr]bool{}
	for index := range requestedCount {
		isRequested[netip.AddrFrom4([4]byte{10, 0, 0, byte(2 + index)})] = true
	}
	provider := &fathomProvider{client: fathom}
	provider.validation.result = &planValidation{requestedAddresses: map[string]map[netip.Addr]bool{"acme": isRequested}}
	for index := range portCount {
		creation := &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{Name: fmt.Sprint("vm-", index)}}
		request := &fathomv1.WriteRequest{Tenant: "acme", Operations: []*fathomv1.Operation{{Kind: creation}}}
		response, err := provider.sendWriteAvoidingAddresses(t.Context(), request)
		require.NoError(t, err)
		require.Contains(t, response.Results[0].GetPort().Addresses, fmt.Sprint("10.0.0.", 2+requestedCount+index))
	}
	writeCount := w.countSuccessfulWrites()
	require.Greater(t, writeCount, requestedCount)
	require.Less(t, writeCount, requestedCount*portCount/2)
}

func TestAllocationAvoidsARequestedAddressThatIsReleasedMeanwhile(t *testing.T) {
	w := newDualStackWorkspace(t)
	fathom, err := client.Open(w.directory + "/cluster/client.yaml")
	require.NoError(t, err)
	defer fathom.Close()
	provider := &fathomProvider{client: fathom}
	provider.validation.result = &planValidation{
		requestedAddresses: map[string]map[netip.Addr]bool{"acme": {netip.MustParseAddr("10.0.0.2"): true}},
	}
	newCreation := func(name string, addresses ...string) *fathomv1.WriteRequest {
		creation := &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{Name: name, Addresses: addresses}}
		return &fathomv1.WriteRequest{Tenant: "acme", Operations: operationList{{Kind: creation}}}
	}
	for index := range 50 {
		_, err := fathom.Write(t.Context(), newCreation("replaced", "10.0.0.2"))
		require.NoError(t, err)
		// The concurrent write also takes the address that the dry run may have selected.
		concurrent := newCreation(fmt.Sprint("other-", index))
		concurrent.Operations = append(concurrent.Operations, portKind.buildDeletion("replaced"))
		concurrentResult := make(chan error, 1)
		go func() {
			_, err := fathom.Write(t.Context(), concurrent)
			concurrentResult <- err
		}()
		response, err := provider.sendWriteAvoidingAddresses(t.Context(), newCreation(fmt.Sprint("vm-", index)))
		require.NoError(t, <-concurrentResult)
		require.NoError(t, err)
		require.NotContains(t, response.Results[0].GetPort().Addresses, "10.0.0.2")
	}
}
