package catalog

// The records of backends follow the tags of ports and load balancers once per write, after its last operation. So the limits
// apply to the result of a write whatever the order of its operations, and a write scans the tenant's ports at most once.

import (
	"maps"
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/balancer"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
)

const (
	// MaxBalancersPerPort bounds a port's size in its host's slice, and its health checks.
	MaxBalancersPerPort = 64
	// MaxBackendsPerWrite bounds the ports that one write puts because their load balancers have changed.
	MaxBackendsPerWrite = 16384
)

// backendChanges holds what the operations of a write have done that can change the backends.
type backendChanges struct {
	// portIDs lists the ports whose tags were set, and the deleted ones.
	portIDs []uint64
	// wasSelected has each backend tag of a changed load balancer, and whether it was a backend tag before the write.
	wasSelected map[model.TagID]bool
	// previous has each changed load balancer as it was before the write, or nil.
	previous map[uint64]*model.Balancer
	// affectedIDs lists the ports that updateBackends has put.
	affectedIDs []uint64
}

// markBackendCandidate must be called when a port's tags are set, or the port is deleted.
func (w *write) markBackendCandidate(portID uint64) {
	// Without generic tables every backend tag of this write is new, and its scan finds the port.
	if w.tenant.GenericTables() != nil {
		w.backendChanges.portIDs = append(w.backendChanges.portIDs, portID)
	}
}

// markBalancerChange must precede the mutation that replaces previous with next. Either may be nil.
func (w *write) markBalancerChange(previous, next *model.Balancer) {
	changes := &w.backendChanges
	if changes.previous == nil {
		changes.wasSelected, changes.previous = map[model.TagID]bool{}, map[uint64]*model.Balancer{}
	}
	if previous != nil && changes.previous[previous.ID] == nil {
		w.recordBalancerReleases(previous)
	}
	for _, record := range []*model.Balancer{previous, next} {
		if record == nil {
			continue
		}
		if _, isKnown := changes.previous[record.ID]; !isKnown {
			changes.previous[record.ID] = previous
		}
		if _, isKnown := changes.wasSelected[record.BackendTag]; !isKnown {
			changes.wasSelected[record.BackendTag] = w.countSelectors(record.BackendTag) > 0
		}
	}
}

// countSelectors returns the number of load balancers with this backend tag.
func (w *write) countSelectors(tag model.TagID) int {
	return len(balancer.ListByTag(w.tenant.GenericTables(), tag))
}

// updateBackends updates the records of backends, and puts the backends of each changed load balancer. It sets the backend
// counts in results.
func (w *write) updateBackends(results []*fathomv1.OperationResult) error {
	changes := &w.backendChanges
	if len(changes.portIDs) == 0 && changes.previous == nil {
		return nil
	}
	affectedIDs, err := w.listAffectedBackends()
	if err != nil {
		return err
	}
	portIDs := slices.Concat(changes.portIDs, affectedIDs)
	slices.Sort(portIDs)
	var addedTags []uint32
	for _, portID := range slices.Compact(portIDs) {
		tags, err := w.updateBackend(portID)
		if err != nil {
			return err
		}
		addedTags = append(addedTags, tags...)
	}
	for _, tag := range addedTags {
		if err := w.checkBackendCount(model.TagID(tag), len(balancer.ListBackendIDs(w.tenant.GenericTables(), model.TagID(tag)))); err != nil {
			return err
		}
	}
	changes.affectedIDs = affectedIDs
	for _, portID := range affectedIDs {
		if port, exists := w.tenant.Port(portID); exists {
			w.transaction.PutPort(port.Encode())
		}
	}
	for _, result := range results {
		if record := w.tenant.GetBalancer(result.GetLoadBalancer().GetId()); record != nil {
			result.GetLoadBalancer().BackendCount = uint32(len(w.tenant.ListBackendIDs(record)))
		}
	}
	return nil
}

// estimateBalancerBytes returns the size of the load balancers that frontends send with the ports of the finished write.
// Each port repeats all of its own.
func (w *write) estimateBalancerBytes(results []*fathomv1.OperationResult) (byteCount int) {
	const fixedBytes, rangeBytes = 32, 5
	if getBalancers(w.tenant).Len() == 0 {
		return 0
	}
	bytesByTag := map[uint32]int{}
	addPort := func(portID uint64) {
		for _, tag := range balancer.GetBackendTags(w.tenant.GenericTables(), portID) {
			if bytesByTag[tag] == 0 {
				for _, record := range balancer.ListByTag(w.tenant.GenericTables(), model.TagID(tag)) {
					bytesByTag[tag] += fixedBytes + rangeBytes*len(record.PortRanges) + len(record.HealthCheck.Path)
				}
			}
			byteCount += bytesByTag[tag]
		}
	}
	for _, portID := range w.backendChanges.affectedIDs {
		addPort(portID)
	}
	for _, result := range results {
		addPort(result.GetPort().GetId())
	}
	return byteCount
}

// listAffectedBackends returns the earlier and the new backends of the changed load balancers, in ascending order.
func (w *write) listAffectedBackends() (portIDs []uint64, err error) {
	var newTags []model.TagID
	for _, tag := range slices.Sorted(maps.Keys(w.backendChanges.wasSelected)) {
		portIDs = append(portIDs, balancer.ListBackendIDs(w.tenant.GenericTables(), tag)...)
		if !w.backendChanges.wasSelected[tag] && w.countSelectors(tag) > 0 {
			newTags = append(newTags, tag)
		}
	}
	taggedIDs, err := w.findTaggedPorts(newTags)
	if err != nil {
		return nil, err
	}
	portIDs = append(portIDs, taggedIDs...)
	slices.Sort(portIDs)
	if portIDs = slices.Compact(portIDs); len(portIDs) > MaxBackendsPerWrite {
		return nil, input.NewInvalidError("operations", len(w.backendChanges.previous),
			"the changed load balancers have %d backends, but one write can change those of %d; split it", len(portIDs), MaxBackendsPerWrite)
	}
	return portIDs, nil
}

// findTaggedPorts returns the ports that have one of tags, which are in ascending order. The tags' reference counts give
// the number of those ports, so a refusal needs no scan, nor does a tag whose hints have them all. A scan ends with the last of them.
func (w *write) findTaggedPorts(tags []model.TagID) (portIDs []uint64, err error) {
	if len(tags) == 0 {
		return nil, nil
	}
	portCounts := make([]int, len(tags))
	for rule := range w.tenant.Rules() {
		for _, tag := range listRuleTags(rule) {
			if index, found := slices.BinarySearch(tags, model.TagID(tag)); found {
				portCounts[index]--
			}
		}
	}
	for index, tag := range tags {
		portCounts[index] += int(w.usage.tagUseCounts.Get(uint64(tag))) - w.countSelectors(tag)
		if err := w.checkBackendCount(tag, portCounts[index]); err != nil {
			return nil, err
		}
	}
	if w.usage.tagHints == nil && w.tenant.PortCount() > maxScannedPortCount && slices.Max(portCounts) > 0 {
		w.usage.tagHints = newTagHints(w.tenant)
	}
	var scannedTags []model.TagID
	remainingCount := 0
	for index, tag := range tags {
		if hinted := w.usage.tagHints.listPorts(w.tenant, tag); len(hinted) == portCounts[index] {
			portIDs = append(portIDs, hinted...)
		} else {
			scannedTags, remainingCount = append(scannedTags, tag), remainingCount+portCounts[index]
		}
	}
	for port := range w.tenant.Ports() {
		if remainingCount == 0 {
			break
		}
		for _, tag := range port.Tags() {
			if _, found := slices.BinarySearch(scannedTags, tag); found {
				portIDs = append(portIDs, port.ID())
				w.usage.tagHints.addPort(w.tenant, tag, port.ID())
				remainingCount--
			}
		}
	}
	return portIDs, nil
}

func (w *write) checkBackendCount(tag model.TagID, portCount int) error {
	if portCount <= balancer.MaxBackends {
		return nil
	}
	return input.NewError(input.QuotaExceeded, "backend_tag", w.GetName(resource.Tag, uint64(tag)),
		"%d ports would have this tag, but a load balancer has at most %d backends", portCount, balancer.MaxBackends)
}

// updateBackend makes the record of a port, which may be deleted, agree with its tags. It returns the tags of a new record.
func (w *write) updateBackend(portID uint64) (tags []uint32, err error) {
	balancerCount := 0
	if port, exists := w.tenant.Port(portID); exists {
		for _, tag := range port.Tags() {
			if count := w.countSelectors(tag); count > 0 {
				tags, balancerCount = append(tags, uint32(tag)), balancerCount+count
			}
		}
	}
	switch {
	case balancerCount > MaxBalancersPerPort:
		return nil, input.NewError(input.QuotaExceeded, "port", w.PortName(portID),
			"would be a backend of %d load balancers, but the limit is %d", balancerCount, MaxBalancersPerPort)
	case slices.Equal(tags, balancer.GetBackendTags(w.tenant.GenericTables(), portID)):
		return nil, nil
	case len(tags) == 0:
		w.Mutate(resource.WrapMutation(resource.NewDeletion(balancer.BackendKind, portID)))
	default:
		w.Mutate(resource.WrapMutation(resource.NewPut(balancer.BackendKind, portID, &balancer.Backend{TagIDs: tags})))
	}
	return tags, nil
}
