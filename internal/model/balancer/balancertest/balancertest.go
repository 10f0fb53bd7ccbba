// Package balancertest builds the changes of load balancers for tests that have a replica but no controller.
package balancertest

import (
	"slices"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/balancer"
	"fathom.example/fathom/internal/model/resource"
)

// PutBalancer creates or replaces a load balancer, updates the backends, and returns the ID. If record.ID is 0, it takes the next one.
func PutBalancer(transaction *model.Transaction, record balancer.Balancer) uint64 {
	if record.ID == 0 {
		record.ID = transaction.NextID()
	}
	transaction.Mutate(resource.WrapMutation(resource.NewPut(balancer.Kind, record.ID, &record)))
	UpdateBackends(transaction)
	return record.ID
}

// UpdateBackends makes the records of backends agree with the ports and load balancers, and puts each port that is or was a backend.
// deletedPortIDs lists the ports that transaction has deleted.
func UpdateBackends(transaction *model.Transaction, deletedPortIDs ...uint64) {
	tenant := transaction.Tenant()
	portIDs := slices.Clone(deletedPortIDs)
	for port := range tenant.Ports() {
		portIDs = append(portIDs, port.ID())
	}
	for _, portID := range portIDs {
		var backend balancer.Backend
		port, exists := tenant.Port(portID)
		if exists {
			backend.TagIDs = slices.DeleteFunc(port.Encode().TagIds, func(tag uint32) bool {
				return len(balancer.ListByTag(tenant.GenericTables(), model.TagID(tag))) == 0
			})
		}
		switch {
		case len(backend.TagIDs) > 0:
			transaction.Mutate(resource.WrapMutation(resource.NewPut(balancer.BackendKind, portID, &backend)))
		case balancer.GetBackendTags(tenant.GenericTables(), portID) != nil:
			transaction.Mutate(resource.WrapMutation(resource.NewDeletion(balancer.BackendKind, portID)))
		default:
			continue
		}
		if exists {
			transaction.PutPort(port.Encode())
		}
	}
}
