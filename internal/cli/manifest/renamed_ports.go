package manifest

// A baseline lists ports by name, so another writer's rename looks like a deletion and a creation.

import (
	"fmt"
	"maps"
	"slices"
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
			unrenamed := port.CloneVT()
			if unrenamed.Name = name; hasDefaultMAC(port) || file.Exported.hasPortState(name, unrenamed) {
				newNames[name], exportedNames[port.Name] = port.Name, name
			}
		}
	}
	return newNames, exportedNames
}

// checkRemovedPorts refuses a file that deletes a port which may still exist under another name.
func checkRemovedPorts(current, file *Manifest, kept []Difference, exportedNames map[string]string) error {
	if len(kept) == 0 {
		return nil
	}
	baseline, listed := file.Exported, indexByName(*file.Ports)
	var newName string
	for _, difference := range kept {
		port := current.portMessages[difference.Name]
		isIdentified := exportedNames[difference.Name] != "" || string(listed[difference.Name].MAC) == port.GetMac()
		// An export of release 5 has no last ID. The bound version then shows the age of a port that has not moved.
		if port != nil && !isIdentified && (port.Id <= baseline.getLastPortID() || baseline.getLastPortID() == 0 && port.BoundVersion <= baseline.Version) {
			newName = port.Name
		}
	}
	var changes []string
	for _, name := range slices.Sorted(maps.Keys(baseline.EachPort)) {
		if _, isListed := listed[name]; !isListed && newName != "" && current.portMessages[name] == nil {
			changes = append(changes, fmt.Sprintf("delete port %s (which may have been renamed to %s)", name, newName))
		}
	}
	if len(changes) > 0 {
		return newOutdatedError(changes)
	}
	return nil
}
