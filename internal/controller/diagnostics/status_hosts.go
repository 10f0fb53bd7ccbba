package diagnostics

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/fleet"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// addHostProblems names the hosts that are neither healthy nor fenced.
func (s *Service) addHostProblems(health fleet.HostHealth, response *fathomv1.GetStatusResponse) {
	namesByState := map[string][]string{}
	s.shards.System.Read(func(system machine.SystemState) {
		for host := range system.Registry.Replica().Hosts() {
			if state := health.GetState(host.ID); state != fleet.HostConnected && !host.Fenced {
				namesByState[state] = append(namesByState[state], host.Name)
			}
		}
	})
	descriptions := map[string]string{
		fleet.HostDisconnected: "are disconnected",
		fleet.HostDiskFailed:   "cannot write their disk",
		fleet.HostStateUnknown: "are not connected to a frontend that answers",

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
