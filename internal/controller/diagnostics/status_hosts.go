package diagnostics

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// fenceUnconfirmed stands for the state of a host that waits count although it is fenced.
const fenceUnconfirmed = "fence_unconfirmed"

// addHostProblems names the hosts that are not healthy, and have not stopped after a fence.
func (s *Service) addHostProblems(health fleet.HostHealth, response *fathomv1.GetStatusResponse) {
	namesByState := map[string][]string{}
	for host := range s.shards.System.CaptureHosts() {
		state := health.GetState(host.ID)
		if host.IsFenceUnconfirmed {
			state = fenceUnconfirmed
		}
		if state != fleet.HostConnected && !host.HasStopped() {
			namesByState[state] = append(namesByState[state], host.Name)
		}
	}
	descriptions := map[string]string{
		fleet.HostDisconnected: "are disconnected",
		fleet.HostDiskFailed:   "cannot write their disk",
		fleet.HostStateUnknown: "are not connected to a frontend that answers",
		fenceUnconfirmed:       "have not confirmed their fence, and need 'fathom host fence NAME --stopped' if they are shut down",

		sessioncodec.UnderlayNoGateway:          "get no answer from any gateway",
		sessioncodec.UnderlayAddressUnreachable: "cannot be reached by gateways at their enrolled underlay address",
		sessioncodec.UnderlayMTUTooSmall:        fmt.Sprint("have a path whose MTU is below ", response.UnderlayMtu),
	}
	for _, state := range slices.Sorted(maps.Keys(namesByState)) {
		names := namesByState[state]
		problem := fmt.Sprintf("%d hosts %s: %s", len(names), cmp.Or(descriptions[state], state), apierror.JoinExamples(names))
		response.Problems = append(response.Problems, problem)
	}
}
