package core_test

import (
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/agent/agenttest"
	"fathom.example/fathom/internal/agent/core"
)

// buildCrowdedSlice returns a slice whose IDs and versions have their real length.
func buildCrowdedSlice(portCount, tenantCount int) *sessionv1.Update {
	ports := make([]agenttest.Port, portCount)
	for index := range ports {
		ports[index] = agenttest.Port{
			TenantID: 1<<58 | uint64(index%tenantCount)<<8 | 1, ID: 1<<59 | uint64(index)<<8 | 1, Generation: 1,
			Address: netip.AddrFrom4([4]byte{10, 0, 0, 10}),
		}
	}
	return agenttest.BuildSlice(1<<50, []netip.AddrPort{netip.MustParseAddrPort("192.0.2.1:6081")}, ports...)
}

// applyInNewSession returns the duration of ApplyUpdate.
func applyInNewSession(t *testing.T, machine *core.Machine, slice *sessionv1.Update) time.Duration {
	machine.StartSession(nil)
	startedAt := time.Now()
	_, err := machine.ApplyUpdate(time.Second, slice, nil)
	require.NoError(t, err)
	return time.Since(startedAt)
}

func TestResynchronizationCostsNoMoreThanTheFirstSlice(t *testing.T) {
	slice := buildCrowdedSlice(100_000, 1)
	machine := core.NewMachine(core.Config{})
	firstDuration := applyInNewSession(t, machine, slice)
	// A search of the slice for each held port takes over 30 times as long.
	for range 5 {
		if applyInNewSession(t, machine, slice) < 5*firstDuration {
			return
		}
	}
	t.Fatalf("every resynchronization took over 5 times the %v of the first slice", firstDuration)
}

func TestHelloAndReportsOfCrowdedHostFitInFrames(t *testing.T) {
	const portCount = 320_000
	machine := core.NewMachine(core.Config{})
	slice := buildCrowdedSlice(portCount, portCount)
	for _, port := range slice.Ports {
		machine.SetAttached(time.Second, port.PortId, true, nil)
	}
	applyInNewSession(t, machine, slice)
	machine.BeginSave(new(core.Saver))
	machine.FinishSave()

	hello := machine.StartSession(nil)
	require.Less(t, hello.SizeVT(), sessionv1.MaxFrameSize)
	require.True(t, machine.HasReport())
	var rest sessionv1.Report
	machine.TakeReport(&rest)
	require.Equal(t, 2*portCount, len(hello.Report.Versions)+len(rest.Versions))
	require.Equal(t, portCount, len(hello.Report.Attachments)+len(rest.Attachments))
}

func TestCrowdedSliceIsSavedWithEachSubnetsDNSSettingsOnce(t *testing.T) {
	const portCount = 70_000
	slice := buildCrowdedSlice(portCount, 2)
	domains := []string{strings.Repeat("a", 253), strings.Repeat("b", 253)}
	for index, port := range slice.Ports {
		port.Addresses[0].SearchDomain = domains[index%2]
	}
	slice.Ports[100].Addresses[0].SearchDomain = ""
	slice.Ports[200].Addresses[0].SearchDomain = "other"
	machine := core.NewMachine(core.Config{})
	applyInNewSession(t, machine, slice)
	saved := machine.BeginSave(new(core.Saver))
	require.Less(t, len(saved.Slice), 100*portCount)

	restored := core.NewMachine(core.Config{})
	require.NoError(t, restored.Restore(time.Second, saved))
	require.Len(t, restored.ListPorts(), portCount)
	for index, port := range restored.ListPorts() {
		require.True(t, slice.Ports[index].EqualVT(port.Message))
	}
}

func TestLargeUpdateIsReportedAsAppliedBeforeItsSave(t *testing.T) {
	for portCount, expectedSequence := range map[int]uint64{4095: 0, 4096: 1} {
		machine := core.NewMachine(core.Config{})
		applyInNewSession(t, machine, buildCrowdedSlice(portCount, 1))
		var report sessionv1.Report
		machine.TakeReport(&report)
		require.Equal(t, expectedSequence, report.AppliedSequence)
		require.Zero(t, report.AcknowledgedSequence)
		require.False(t, machine.HasReport())
	}
}
