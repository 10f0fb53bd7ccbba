package diagnostics

import (
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
)

// describeServerList adds a problem for each server that makes waits depend on every host, unless the operator has stopped
// or revoked it. That is how a pool shrinks, and the list removes such a server after its silence.
func (s *Service) describeServerList(addProblem func(string, ...any)) (described []*fathomv1.ListedServer) {
	epoch, list := s.shards.System.GetServerList()
	reports := map[[2]string]link.ServerReport{}
	for _, report := range s.members.Hub.ListServerReports() {
		reports[[2]string{string(report.Identity.Role), report.Identity.Name}] = report
	}
	for _, server := range list.Servers {
		report := reports[[2]string{server.Role, server.Name}]
		state := "absent"
		switch {
		case list.IsStopped(server):
			state = "stopped"
		case report.IsRunning && server.Suspension != nil:
			state = "suspended"
		case report.IsRunning && link.IsConfirmed(report.Listing, epoch, list, server):
			state = "confirmed"
		case report.IsRunning:
			state = "unconfirmed"
		}
		described = append(described, &fathomv1.ListedServer{Role: server.Role, Name: server.Name, Address: server.Address, State: state})
		if !report.IsRunning && !list.IsStopped(server) && link.IsAwaited(list, server) &&
			!s.shards.HasRevocation(auth.Identity{Role: auth.Role(server.Role), Name: server.Name}) {
			addProblem("listed %[1]s %[2]s is absent, so waits can need every host: start it, or run 'fathom server remove %[1]s %[2]s'",
				server.Role, server.Name)
		} else if report.IsRunning && report.Listing.GetEpoch() == epoch && report.Listing.GetIsSaveFailing() {
			addProblem("%s %s cannot write to its credentials directory, so waits need every host", server.Role, server.Name)
		}
	}
	_, _, unlistedUplinks := s.shards.System.GetWaitedServerList()
	for _, name := range unlistedUplinks {
		addProblem("uplink %[1]s is not in the server list, so waits need every host: start it, or run 'fathom uplink delete %[1]s'", name)
	}
	return described
}
