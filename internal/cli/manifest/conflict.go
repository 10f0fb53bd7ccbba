package manifest

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strings"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/kinds"
	"fathom.example/fathom/internal/model/identifier"
)

// maxListedChanges bounds the changes that one error names.
const maxListedChanges = 20

// ComputeSafePlan is ComputePlan without undoing the work of another writer, such as a VM scheduler. A port that
// only others have changed since the file's baseline stays as it is. Any other conflict is an error.
func ComputeSafePlan(current, file *Manifest) (*Plan, error) {
	if current == nil {
		return ComputePlan(nil, file)
	}
	desired, kept := keepPortsOfOthers(current, file)
	newNames, exportedNames := findRenamedPorts(current, file, kept)
	if err := checkRemovedPorts(current, file, kept, exportedNames); err != nil {
		return nil, err
	}
	plan, err := ComputePlan(current, desired.followRenames(kinds.Port, newNames))
	if err != nil {
		return nil, err
	}
	plan.exportedPortNames = exportedNames
	if err := plan.checkConflicts(file); err != nil {
		return nil, err
	}
	plan.isPortKept = map[string]bool{}
	for _, difference := range kept {
		plan.isPortKept[difference.Name] = true
	}
	plan.Differences = append(plan.Differences, kept...)
	return plan, nil
}

// keepPortsOfOthers returns file with the current state of the ports that only other writers have changed.
func keepPortsOfOthers(current, file *Manifest) (_ *Manifest, kept []Difference) {
	if file.Ports == nil || file.Exported == nil || file.Exported.TenantID != fmt.Sprint(current.tenantID) {
		return file, nil
	}
	keep := func(name, reason string) {
		kept = append(kept, Difference{"keep", "port", name, reason + " by another writer"})
	}
	var ports []Port
	for _, port := range *file.Ports {
		exported, message := file.Exported.EachPort[port.Name], current.portMessages[port.Name]
		switch {
		case file.Exported.hasPortState(port.Name, message) || exported.file != fingerprintPortEntry(port):
			ports = append(ports, port)
		case message == nil:
			keep(port.Name, "deleted")
		default:
			ports = append(ports, convertPort(message))
			keep(port.Name, "changed")
		}
	}
	listed := indexByName(*file.Ports)
	for _, port := range *current.Ports {
		_, isListed := listed[port.Name]
		if _, wasExported := file.Exported.EachPort[port.Name]; !isListed && !wasExported {
			ports = append(ports, port)
			keep(port.Name, "created")
		}
	}
	desired := *file
	desired.Ports = &ports
	return &desired, kept
}

// checkConflicts permits any change of what is still as in the file's baseline. The author of a file without one may
// not know of the tenant's VMs, so it must not delete or move a bound port.
func (p *Plan) checkConflicts(file *Manifest) error {
	var outdated, disruptive []string
	baseline := cmp.Or(file.Exported, &Baseline{})
	isSectionOutdated := map[string]bool{"port": baseline.Ports != "" && baseline.Ports != p.current.fingerprintVersion1Ports()}
	for kindName, current := range p.current.followRenames(kinds.Port, p.exportedPortNames).fingerprintSections() {
		isSectionOutdated[kindName] = cmp.Or(baseline.getFingerprint(kindName), current) != current
	}
	// A tenant's token sees no hosts, so for it every port that was ever bound counts as bound.
	showsHosts := slices.ContainsFunc(*p.current.Ports, func(port Port) bool { return port.Host != "" })
	for _, difference := range p.Differences {
		description := strings.TrimSpace(
			fmt.Sprintln(difference.Action, difference.Kind, difference.Name, difference.Details),
		)
		port := p.current.portMessages[difference.Name]
		switch {
		case isSectionOutdated[difference.Kind]:
			outdated = append(outdated, description)
		case difference.Kind == lastVersion1Kind.Name && difference.Action != "create" && file.mayBeTruncated():
			return fmt.Errorf("the file would %s: %w", description, errMayBeTruncated)
		case difference.Kind != "port" || baseline.Ports != "" && hasDefaultMAC(port):
		case baseline.TenantID != "":
			if !baseline.hasPortState(difference.Name, port) {
				outdated = append(outdated, description)
			}
		case p.endsBinding(difference.Name) && (port.GetHost() != "" || !showsHosts && port.GetGeneration() > 0):
			disruptive = append(disruptive, description)
		}
	}
	if len(outdated) > 0 {
		return newOutdatedError(outdated)
	}
	if len(disruptive) > 0 {
		return fmt.Errorf("the file would disconnect bound ports: %s; correct or remove the ports section, or use --force",
			joinChanges(disruptive))
	}
	return nil
}

func newOutdatedError(changes []string) error {
	return fmt.Errorf("the tenant has changed since the file was exported or last applied from this path, and "+
		"applying it would %s; export it again, or remove the outdated section from the file", joinChanges(changes))
}

// hasDefaultMAC reports whether the port's MAC stands for its ID, which a fingerprint of format version 1 lacks. Any
// other port may have been created again on another host.
func hasDefaultMAC(port *fathomv1.Port) bool {
	return port.GetMac() == net.HardwareAddr(identifier.DeriveMAC(port.GetId())).String()
}

func (m *Manifest) fingerprintVersion1Ports() string {
	states := convertEach(*m.Ports, func(port Port) []any { return describePortState(m.portMessages[port.Name]) })
	return fmt.Sprintf("sha256-%.8x", computeDigest(states))
}

func (p *Plan) endsBinding(portName string) bool {
	for _, operation := range p.Operations {
		if operation.GetDeletePort().GetName() == portName || operation.GetMovePort().GetName() == portName {
			return true
		}
	}
	return false
}

// CountKeptPorts returns the number of ports that stay different from the file.
func (p *Plan) CountKeptPorts() int { return len(p.isPortKept) }

// ListChangedPorts returns the names of the ports that the plan creates, updates or deletes.
func (p *Plan) ListChangedPorts() (names []string) {
	for _, difference := range p.Differences {
		if difference.Kind == "port" && difference.Action != "keep" {
			names = append(names, difference.Name)
		}
	}
	return names
}

// IsValidFor reports whether what the plan changes is the same in latest as when the plan was computed. latest needs
// only those ports that ListChangedPorts names.
func (p *Plan) IsValidFor(latest *Manifest) bool {
	latestSections, plannedSections := latest.fingerprintSections(), p.current.fingerprintSections()
	return latest.tenantID == p.current.tenantID && !slices.ContainsFunc(p.Differences, func(d Difference) bool {
		if d.Kind != "port" {
			return latestSections[d.Kind] != plannedSections[d.Kind]
		}
		return d.Action != "keep" && !latest.portMessages[d.Name].EqualVT(p.current.portMessages[d.Name])
	})
}

func joinChanges(changes []string) string {
	if len(changes) > maxListedChanges {
		return fmt.Sprintf("%s and %d more", strings.Join(changes[:maxListedChanges], ", "),
			len(changes)-maxListedChanges)
	}
	return strings.Join(changes, ", ")
}
