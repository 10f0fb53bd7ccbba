package fleet

import (
	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/replication/link"
)

// endSuspensions adds to command the next entry in the return of each gateway that a controller of release 5 has suspended.
// A wait of that release may have skipped the gateway, so hosts may use it only after it has read every shard.
func endSuspensions(observed serverObservation, command *commandv1.ServerListCommand) {
	for _, server := range observed.list.Servers {
		if model.IsSkipped(server) {
			command.ReturningGateways = append(command.ReturningGateways, server.Name)
		}
	}
	for _, report := range observed.reports {
		server := observed.list.Find(string(report.Identity.Role), report.Identity.Name)
		if server != nil && link.HasReturned(report.Listing, observed.epoch, observed.list, server) {
			command.ReturnedGateways = append(command.ReturnedGateways, server)
		}
	}
}
