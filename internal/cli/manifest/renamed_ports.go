package manifest

// A baseline lists ports by name, so another writer's rename looks like a deletion and a creation.

import (
	"fmt"
	"maps"
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// findRenamedPorts maps the names of the unedited ports in file that other writers have renamed to their current names, and
// back. kept is the result of keepPortsOfOthers.
func findRenamedPorts(current, file *Manifest, kept []Difference) (newNames, exportedNames map[string]string) {
	newNames, exportedNames = map[string]string{}, map[string]string{}
	if len(kept) == 0 {
		return newNames, exportedNames
	}
	listed, listedNamesByMAC := indexByName(*file.Ports), map[string]string{}
	for _, difference := range kept {
		if port := listed[difference.Name]; port.MAC != "" {
			listedNamesByMAC[string(port.MAC)] = port.Name
		}
	}
	for _, difference := range kept {
		port := current.portMessages[difference.Name]
		if name := listedNamesByMAC[port.GetMac()]; name != "" && name != port.Name {
			// A port that was created with the MAC of a deleted one has another ID.
			if hasDefaultMAC(port) || file.Exported.isOnlyRenamed(name, port) {
				newNames[name], exportedNames[port.Name] = port.Name, name
			}
		}
	}
	return newNames, exportedNames
}

// isOnlyRenamed reports whether port is, apart from its name, the baseline's port with this name.
func (b *Baseline) isOnlyRenamed(name string, port *fathomv1.Port) bool {
	unrenamed := port.CloneVT()
	unrenamed.Name = name
	return b.hasPortState(name, unrenamed)
}

// checkRemovedPorts refuses a file that deletes a port which may still exist under another name.
func checkRemovedPorts(current, file *Manifest, kept []Difference, exportedNames map[string]string) error {
	if len(kept) == 0 {
		return nil
	}
	baseline, listed := file.Exported, indexByName(*file.Ports)
	var oldPorts, newPorts []*fathomv1.Port
	for _, difference := range kept {
		port := current.portMessages[difference.Name]
		switch {
		case port == nil, exportedNames[port.Name] != "", string(listed[port.Name].MAC) == port.Mac:
		// Release 5 does not raise the last ID. The bound version then shows the age of an exported port that has not moved.
		// A port that was never bound has none, and counts as old only without a last ID.
		case port.Id <= baseline.getLastPortID(), port.BoundVersion <= baseline.Version && (port.BoundVersion != 0 || baseline.getLastPortID() == 0):
			oldPorts = append(oldPorts, port)
		case baseline.Original != nil: // An apply of that release may have created it.
			newPorts = append(newPorts, port)
		}
	}
	var changes []string
	for _, name := range slices.Sorted(maps.Keys(baseline.EachPort)) {
		if _, isListed := listed[name]; isListed || current.portMessages[name] != nil {
			continue
		}
		candidates := oldPorts
		if index := slices.IndexFunc(newPorts, func(port *fathomv1.Port) bool { return baseline.isOnlyRenamed(name, port) }); index >= 0 {
			candidates = newPorts[index:]
		}
		if len(candidates) > 0 {
			changes = append(changes, fmt.Sprintf("delete port %s (which may have been renamed to %s)", name, candidates[0].Name))
		}
	}
	if len(changes) > 0 {
		return newOutdatedError(changes)
	}
	return nil
}
