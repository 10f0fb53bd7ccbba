package manifest

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"strings"
)

// maxListedChanges bounds the changes that one error names.
const maxListedChanges = 20

// Fingerprints identify the content of each section at the time of an export.
type Fingerprints struct {
	Subnets string `yaml:"subnets,omitempty"`
	Ports   string `yaml:"ports,omitempty"`
	Rules   string `yaml:"rules,omitempty"`
	Routes  string `yaml:"routes,omitempty"`
}

// computeFingerprints omits hosts, which a tenant's token cannot see. A port's generation stands for its binding.
func (m *Manifest) computeFingerprints() *Fingerprints {
	ports := convertEach(*m.Ports, func(port Port) []any {
		port.Host = ""
		return []any{port, m.portGenerations[port.Name]}
	})
	return &Fingerprints{
		Subnets: computeFingerprint(m.Subnets),
		Ports:   computeFingerprint(ports),
		Rules:   computeFingerprint(m.Rules),
		Routes:  computeFingerprint(m.Routes),
	}
}

func computeFingerprint(section any) string {
	// A section holds only strings, numbers and Booleans, so it always encodes.
	encoded, _ := json.Marshal(section)
	digest := sha256.Sum256(encoded)
	return fmt.Sprintf("sha256-%x", digest[:8])
}

func (f *Fingerprints) getByKind(kind string) string {
	if f == nil {
		return ""
	}
	return map[string]string{"subnet": f.Subnets, "port": f.Ports, "rule": f.Rules, "route": f.Routes}[kind]
}

// CheckConflicts refuses a plan that would undo the work of another writer, such as a VM scheduler. current is
// the result of FromResources, or nil if the tenant does not exist.
//
// An exported section may be changed freely if the tenant's section is still as exported. The author of a section
// without a fingerprint may not know of the tenant's VMs, so it must not delete or move a bound port.
func (p *Plan) CheckConflicts(current, desired *Manifest) error {
	if current == nil {
		return nil
	}
	var outdated []string
	var disruptive []string
	for _, difference := range p.Differences {
		description := strings.TrimSpace(
			fmt.Sprintln(difference.Action, difference.Kind, difference.Name, difference.Details),
		)
		exported := desired.Exported.getByKind(difference.Kind)
		if exported != "" && exported != current.Exported.getByKind(difference.Kind) {
			outdated = append(outdated, description)
		}
		if exported == "" && difference.Kind == "port" && p.endsBinding(difference.Name) &&
			current.isPortBound[difference.Name] {
			disruptive = append(disruptive, description)
		}
	}
	if len(outdated) > 0 {
		return fmt.Errorf("the tenant has changed since the file was exported, and applying it would %s; "+
			"export it again, remove the outdated section from the file, or use --force", joinChanges(outdated))
	}
	if len(disruptive) > 0 {
		return fmt.Errorf("the file would disconnect bound ports: %s; correct or remove the ports section, or use --force",
			joinChanges(disruptive))
	}
	return nil
}

func (p *Plan) endsBinding(portName string) bool {
	for _, operation := range p.Operations {
		if operation.GetDeletePort().GetName() == portName || operation.GetMovePort().GetName() == portName {
			return true
		}
	}
	return false
}

func joinChanges(changes []string) string {
	if len(changes) > maxListedChanges {
		return fmt.Sprintf("%s and %d more", strings.Join(changes[:maxListedChanges], ", "),
			len(changes)-maxListedChanges)
	}
	return strings.Join(changes, ", ")
}
