package load

import (
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/bench/plan"
)

// slotTable tracks which resources of one kind exist. A slot is the address of a port, or the unit of
// quota of a rule or route. An element is accessed by one change at a time, because the changes of
// one slot are each other's prerequisites.
type slotTable struct {
	// occupants holds, for each resource, the one that is in its slot: itself, plan.None, or a
	// predecessor that has not been deleted.
	occupants   []int32
	buildDelete func(index int32) *fathomv1.Operation
}

func newSlotTable(resourceCount int, buildDelete func(index int32) *fathomv1.Operation) slotTable {
	return slotTable{slices.Repeat([]int32{plan.None}, resourceCount), buildDelete}
}

// appendDeletion appends the deletion of whichever resource is in the slot of index.
func (t *slotTable) appendDeletion(operations []*fathomv1.Operation, index int32) []*fathomv1.Operation {
	if t.occupants[index] == plan.None {
		return operations
	}
	return append(operations, t.buildDelete(t.occupants[index]))
}

// inheritSlot gives index the slot of predecessor, and appends the deletion of its occupant.
func (t *slotTable) inheritSlot(operations []*fathomv1.Operation, index, predecessor int32) []*fathomv1.Operation {
	if predecessor != plan.None {
		t.occupants[index] = t.occupants[predecessor]
	}
	return t.appendDeletion(operations, index)
}

// buildOperations returns the operations of change, adapted to the refusals of earlier changes: it
// omits resources that do not exist, and a creation first deletes a resource that is still in its slot.
func (d *Driver) buildOperations(change *plan.Change) (operations []*fathomv1.Operation) {
	for index := change.Resources.First; index < change.Resources.End(); index++ {
		switch change.Kind {
		case plan.CreatePort:
			operations = d.ports.inheritSlot(operations, index, d.plan.Ports[index].Predecessor)
			operations = append(operations, d.buildCreatePort(index))
		case plan.DeletePort:
			operations = d.ports.appendDeletion(operations, index)
		case plan.MovePort:
			if d.ports.occupants[index] == index {
				operations = append(operations, buildMovePort(index, change.Host))
			}
		case plan.UpdatePortTag:
			if d.ports.occupants[index] == index {
				operations = append(operations, buildUpdatePortTag(index, change.Tag))
			}
		case plan.CreateRule:
			operations = d.rules.inheritSlot(operations, index, d.plan.Rules[index].Predecessor)
			operations = append(operations, d.buildCreateRule(index))
		case plan.DeleteRule:
			operations = d.rules.appendDeletion(operations, index)
		case plan.CreateRoute:
			operations = d.routes.inheritSlot(operations, index, d.plan.Routes[index].Predecessor)
			operations = append(operations, d.buildCreateRoute(index))
		case plan.DeleteRoute:
			operations = d.routes.appendDeletion(operations, index)
		}
	}
	return operations
}

// noteSaved updates the slots after the operations of change were saved. results holds their results, in order.
func (d *Driver) noteSaved(change *plan.Change, results []*fathomv1.OperationResult) {
	for index := change.Resources.First; index < change.Resources.End(); index++ {
		switch change.Kind {
		case plan.CreatePort:
			if d.ports.occupants[index] != plan.None {
				results = results[1:] // The first result is that of the previous occupant's deletion.
			}
			d.ports.occupants[index] = index
			d.portIDs[index].Store(results[0].GetPort().GetId())
			results = results[1:]
		case plan.DeletePort:
			d.ports.occupants[index] = plan.None
		case plan.CreateRule:
			d.rules.occupants[index] = index
		case plan.DeleteRule:
			d.rules.occupants[index] = plan.None
		case plan.CreateRoute:
			d.routes.occupants[index] = index
		case plan.DeleteRoute:
			d.routes.occupants[index] = plan.None
		}
	}
}
