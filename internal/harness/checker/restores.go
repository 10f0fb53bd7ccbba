package checker

// A restore counts as one more write of each tenant, which returns it to an earlier state. The checker renumbers the
// versions that follow, so that they stay consecutive although the cluster's jump to the epoch.

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

// impossibleVersion is above every renumbered version.
const impossibleVersion = 1 << 62

// tenantRestore is a restore that follows the creation of a tenant.
type tenantRestore struct {
	*simv1.Restore
	// version is the renumbered epoch.
	version uint64
}

// renumberVersion converts a version of the cluster.
func (t *tenant) renumberVersion(version uint64) uint64 {
	renumbered := version
	for _, restore := range t.restores {
		if version >= restore.Epoch {
			renumbered = restore.version + version - restore.Epoch
		} else if renumbered >= restore.version {
			return impossibleVersion
		}
	}
	return renumbered
}

// addRestores adds a write for each of restores that concerns the tenant, and renumbers the versions of its API history.
func (t *tenant) addRestores(restores []*simv1.Restore) {
	byEpoch := func(a, b *simv1.Restore) int { return cmp.Compare(a.Epoch, b.Epoch) }
	for _, restore := range slices.SortedFunc(slices.Values(restores), byEpoch) {
		if slices.ContainsFunc(t.savedWrites, func(write *simv1.Write) bool { return write.ReturnTime < restore.Time }) {
			t.restores = append(t.restores, tenantRestore{restore, t.reserveVersions(restore) + 1})
		}
	}
	for _, write := range t.savedWrites {
		write.Version = t.renumberVersion(write.Version)
	}
	for _, read := range t.reads {
		read.Version = t.renumberVersion(read.Version)
	}
	for _, removal := range t.portRemovals {
		removal.BoundVersion = t.renumberVersion(removal.BoundVersion)
	}
	for _, wait := range t.waits {
		wait.Version = t.renumberVersion(wait.Version)
		for _, restore := range t.restores {
			if restore.Time < wait.InvokeTime {
				// A host of the previous epoch may enforce discarded writes.
				wait.Version = max(wait.Version, restore.version)
			}
		}
	}
	for _, restore := range t.restores {
		t.savedWrites = append(t.savedWrites, &simv1.Write{Version: restore.version, InvokeTime: restore.Time, ReturnTime: restore.Time})
	}
}

// reserveVersions returns the highest renumbered version that can precede restore. A write that is still in progress
// can be saved in both epochs, so it adds one of unknown outcome.
func (t *tenant) reserveVersions(restore *simv1.Restore) (lastVersion uint64) {
	pendingTimes := slices.DeleteFunc(slices.Clone(t.unknownInvokeTimes), func(invokeTime int64) bool { return invokeTime > restore.Time })
	for _, write := range t.savedWrites {
		if write.Version < restore.Epoch {
			lastVersion = max(lastVersion, write.Version)
		} else if write.InvokeTime < restore.Time {
			pendingTimes = append(pendingTimes, write.InvokeTime)
		}
	}
	for _, read := range t.reads {
		if read.Version < restore.Epoch {
			lastVersion = max(lastVersion, read.Version)
		}
	}
	for _, earlier := range t.restores {
		lastVersion = max(lastVersion, earlier.Epoch)
	}
	t.unknownInvokeTimes = append(t.unknownInvokeTimes, pendingTimes...)
	return t.renumberVersion(lastVersion) + uint64(len(pendingTimes))
}

// findRestore returns the restore that made version, or nil.
func (t *tenant) findRestore(version uint64) *tenantRestore {
	for index, restore := range t.restores {
		if restore.version == version {
			return &t.restores[index]
		}
	}
	return nil
}

// findRestoredVersion returns the version that the backup holds, which is 0 if it lacks the tenant. If writes overlap
// the backup, the reads of the epoch's first version must tell. t.commits must end before restore.
func (t *tenant) findRestoredVersion(restore *tenantRestore, findings *tally) (version uint64, found bool) {
	var oldest uint64
	for index, saved := range t.commits {
		if saved.returnTime < restore.BackupStartTime {
			oldest = uint64(index) + 1
		}
	}
	reads := slices.DeleteFunc(slices.Clone(t.reads), func(read *simv1.Read) bool { return read.Version != restore.version })
	if len(reads) > 0 {
		oldest = max(oldest, 1)
	}
	newest := t.getNewestVersion(restore.BackupEndTime)
	var candidates []uint64
	for version := oldest; version <= newest; version++ {
		if !slices.ContainsFunc(reads, func(read *simv1.Read) bool { return t.compareRead(read, version) != "" }) {
			candidates = append(candidates, version)
		}
	}
	if len(candidates) == 0 {
		findings.addViolation(PromiseDurability, restore.Time, func() string {
			return fmt.Sprintf("tenant %d: the reads of epoch %d match none of the versions %d to %d, which its backup can hold",
				t.id, restore.Epoch, oldest, newest)
		})
		return 0, false
	}
	return candidates[0], len(candidates) == 1
}

// applyRestore makes the state of restoredVersion that of version.
func (r *replayer) applyRestore(version, restoredVersion uint64) {
	t := r.tenant
	t.subnets = append(t.subnets, restoreResources(r.subnets, t.subnets, version, restoredVersion,
		func(subnet *subnetState) string { return subnet.name })...)
	t.rules = append(t.rules, restoreResources(r.rules, t.rules, version, restoredVersion,
		func(rule *ruleState) string { return rule.name })...)
	t.routes = append(t.routes, restoreResources(r.routes, t.routes, version, restoredVersion,
		func(route *routeState) string { return route.name })...)
	t.publicAddresses = append(t.publicAddresses, restoreResources(r.publicAddresses, t.publicAddresses, version, restoredVersion,
		func(address *publicAddressState) string { return address.name })...)
	allPorts := slices.Concat(slices.Collect(maps.Values(t.ports))...)
	for _, port := range restoreResources(r.ports, allPorts, version, restoredVersion, func(port *portState) string { return port.name }) {
		if previous := findPort(t.ports[port.id], version-1, new(uint64)); previous == nil || previous.boundVersion != port.boundVersion {
			port.boundVersion, port.moved = version, false
		}
		t.ports[port.id] = append(t.ports[port.id], port)
		t.indexAccess(port)
		for _, address := range port.addresses {
			t.owners[address] = append(t.owners[address], port)
		}
	}
}

// restoreResources replaces current, from version on, with copies of the elements of all that restoredVersion has.
func restoreResources[State any, Pointer interface {
	*State
	resource
}](current map[string]Pointer, all []Pointer, version, restoredVersion uint64, getName func(Pointer) string) (copies []Pointer) {
	for _, state := range current {
		state.getLifetime().to = min(state.getLifetime().to, version)
	}
	clear(current)
	for _, state := range all {
		if state.getLifetime().contains(restoredVersion) {
			copied := Pointer(new(*state))
			*copied.getLifetime() = lifetime{version, noEnd}
			current[getName(copied)] = copied
			copies = append(copies, copied)
		}
	}
	return copies
}
