package manifest

import (
	"cmp"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"

	"google.golang.org/protobuf/reflect/protoreflect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/kinds"
)

// Baseline describes the tenant as the author of a file last saw it, so that the author's edits can be told from
// those of other writers.
type Baseline struct {
	// TenantID is decimal. As a JSON number it could exceed 2^53.
	TenantID string `yaml:"tenant_id,omitempty"`
	// Version makes the baselines of two exports differ if the tenant changed between them.
	Version              uint64 `yaml:"version,omitempty"`
	ReleasedFingerprints `yaml:",inline"`
	// Sections has the fingerprints of the other sections, except that of ports, by the name of their kind.
	Sections map[string]string `yaml:"sections,omitempty" json:",omitempty"`
	// Ports is the fingerprint of the whole section, which only format version 1 has.
	Ports string `yaml:"ports,omitempty"`
	// EachPort is set if TenantID is.
	EachPort portFingerprints `yaml:"each_port,omitempty" json:",omitempty"`
	// Original is the baseline in the file, if this is that of a later apply.
	Original *Baseline `yaml:"-" json:"-"`
}

// portFingerprints is indexed by port name. Its text form is NAME:FILE:STATE for each port, separated by spaces.
type portFingerprints map[string]portFingerprint

// portFingerprint identifies a port's entry in the file, and its state in the tenant.
type portFingerprint struct{ file, state string }

func (f portFingerprints) MarshalText() ([]byte, error) {
	entries := convertEach(slices.Sorted(maps.Keys(f)), func(name string) string {
		return name + ":" + f[name].file + ":" + f[name].state
	})
	return []byte(strings.Join(entries, " ")), nil
}

func (f *portFingerprints) UnmarshalText(text []byte) error {
	*f = portFingerprints{}
	for entry := range strings.FieldsSeq(string(text)) {
		parts := strings.Split(entry, ":")
		if len(parts) != 3 {
			return errors.New("must be as exported")
		}
		(*f)[parts[0]] = portFingerprint{parts[1], parts[2]}
	}
	return nil
}

func computeDigest(value any) [sha256.Size]byte {
	// A resource holds only strings, numbers and Booleans, so it always encodes.
	encoded, _ := json.Marshal(value)
	return sha256.Sum256(encoded)
}

func fingerprintSection[T resource[T]](section *[]T) string {
	sorted := slices.SortedFunc(slices.Values(*section), func(a, b T) int {
		return strings.Compare(a.GetName(), b.GetName())
	})
	return fmt.Sprintf("sha256-%.8x", computeDigest(sorted))
}

// fingerprintSections returns the fingerprint of each section that m has, except that of ports, by the name of its kind.
func (m *Manifest) fingerprintSections() map[string]string {
	fingerprints := map[string]string{}
	if m.Subnets != nil {
		fingerprints[kinds.Subnet.Name] = fingerprintSection(m.Subnets)
	}
	if m.Rules != nil {
		fingerprints[kinds.Rule.Name] = fingerprintSection(m.Rules)
	}
	for kind, elements := range m.sections {
		fingerprints[kind.Name] = fingerprintSection(elements)
	}
	return fingerprints
}

// getFingerprint returns "" if the baseline has none for the section.
func (b *Baseline) getFingerprint(kindName string) string {
	return *cmp.Or(b.selectField(kindName), new(b.Sections[kindName]))
}

func (b *Baseline) setFingerprint(kindName, fingerprint string) {
	switch field := b.selectField(kindName); {
	case field != nil:
		*field = fingerprint
	case b.Sections == nil:
		b.Sections = map[string]string{kindName: fingerprint}
	default:
		b.Sections[kindName] = fingerprint
	}
}

func fingerprintPortEntry(port Port) string { return fmt.Sprintf("%.4x", computeDigest(port)) }

// describePortState omits the host, which a tenant's token cannot see. The generation stands for the binding.
func describePortState(message *fathomv1.Port) []any {
	port := convertPort(message)
	port.Host = ""
	return []any{port, message.Generation}
}

// fingerprintPortState returns "" for nil. It includes the bound version, because a generation can repeat after a restore.
func fingerprintPortState(port *fathomv1.Port) string {
	if port == nil {
		return ""
	}
	return fmt.Sprintf("%.6x", computeDigest(append(describePortState(port), port.Id, port.BoundVersion)))
}

// fingerprintUnmovedPortState is the fingerprint of a port that has not moved since Baseline.Version. Any later move, also
// one after a restore, has a higher bound version. The previous release uses it for every port, and can read no other.
func fingerprintUnmovedPortState(port *fathomv1.Port) string {
	return fmt.Sprintf("%.5x", computeDigest(append(describePortState(port), port.Id)))
}

// hasPortState reports whether the port with this name, which is nil if it does not exist, is as in the baseline.
func (b *Baseline) hasPortState(name string, port *fathomv1.Port) bool {
	state := b.EachPort[name].state
	if isEqual := state == fingerprintPortState(port); isEqual || port == nil {
		return isEqual
	}
	// Version does not cover a port that an apply of an earlier release has changed since the export.
	wasApplied := b.Original != nil && b.Original.EachPort[name].state != state
	// The shortest fingerprint, of still earlier releases, lacks the ID. The bound version then also shows a new creation.
	return (wasApplied || port.BoundVersion <= b.Version) &&
		(state == fingerprintUnmovedPortState(port) || state == fmt.Sprintf("%.4x", computeDigest(describePortState(port))))
}

// GetExportedTenantID returns the tenant ID in the file's baseline, or 0 if it has none.
func (m *Manifest) GetExportedTenantID() uint64 {
	id, _ := strconv.ParseUint(cmp.Or(m.Exported, &Baseline{}).TenantID, 10, 64)
	return id
}

// Advance returns the file's baseline once plan is saved with results, or nil if the file is not an export.
func (p *Plan) Advance(file *Manifest, tenantID uint64, results []*fathomv1.OperationResult) *Baseline {
	if file.Exported == nil {
		return nil
	}
	baseline := *file.Exported
	baseline.Sections = maps.Clone(baseline.Sections)
	for kindName, fingerprint := range p.completeSections(file, results).fingerprintSections() {
		baseline.setFingerprint(kindName, fingerprint)
	}
	if file.Ports == nil {
		if baseline.TenantID != "" {
			baseline.TenantID = fmt.Sprint(tenantID)
		}
		return &baseline
	}
	written := map[string]*fathomv1.Port{}
	for _, result := range results {
		written[result.GetPort().GetName()] = result.GetPort()
	}
	baseline.TenantID, baseline.Ports, baseline.EachPort = fmt.Sprint(tenantID), "", make(portFingerprints, len(*file.Ports))
	ports, fingerprints := *file.Ports, make([]portFingerprint, len(*file.Ports))
	var workers sync.WaitGroup
	for first := 0; first < len(ports); first += portsPerFingerprintWorker {
		workers.Go(func() {
			for index := first; index < min(first+portsPerFingerprintWorker, len(ports)); index++ {
				message := cmp.Or(written[ports[index].Name], p.current.portMessages[ports[index].Name])
				fingerprints[index] = p.fingerprintPort(file, ports[index], message)
			}
		})
	}
	workers.Wait()
	lastPortID := baseline.getLastPortID()
	for index, port := range ports {
		baseline.EachPort[port.Name] = fingerprints[index]
		if !p.isPortKept[port.Name] {
			lastPortID = max(lastPortID, cmp.Or(written[port.Name], p.current.portMessages[port.Name]).GetId())
		}
	}
	if lastPortID != 0 {
		baseline.setFingerprint(lastPortIDKey, fmt.Sprint(lastPortID))
	}
	return &baseline
}

// lastPortIDKey is the key in Baseline.Sections of the highest ID of a port in EachPort. Release 5 ignores it there.
const lastPortIDKey = "last_port_id"

// getLastPortID returns 0 if the baseline has none.
func (b *Baseline) getLastPortID() uint64 {
	id, _ := strconv.ParseUint(b.Sections[lastPortIDKey], 10, 64)
	return id
}

// completeSections returns file with the values that the cluster has assigned to omitted fields once the plan is saved with results.
func (p *Plan) completeSections(file *Manifest, results []*fathomv1.OperationResult) *Manifest {
	saved := p.current.followRenames(kinds.Subnet, p.subnetNames)
	completed := *file
	completed.sections = map[*kinds.Kind]*[]kinds.Element{}
	for kind, elements := range file.sections {
		savedByName := indexByName(saved.getElements(kind))
		for _, result := range results {
			result.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
				if string(field.Name()) == kind.Name {
					element := kind.Section.Convert(value.Message().Interface())
					savedByName[element.GetName()] = element
				}
				return true
			})
		}
		section := slices.Clone(*elements)
		for index, element := range section {
			if current := savedByName[element.GetName()]; current != nil {
				section[index] = completeElement(current, element)
			}
		}
		completed.sections[kind] = &section
	}
	return &completed
}

const portsPerFingerprintWorker = 10_000

// fingerprintPort describes port, an entry of file, whose state after the plan is message.
func (p *Plan) fingerprintPort(file *Manifest, port Port, message *fathomv1.Port) portFingerprint {
	if p.isPortKept[port.Name] {
		return file.Exported.EachPort[port.Name]
	}
	entry := fingerprintPortEntry(port)
	if p.isPortOutdated[port.Name] {
		return portFingerprint{entry, "outdated"} // This matches no port.
	}
	if message != nil && message.BoundVersion <= file.Exported.Version {
		// A changed port keeps the long fingerprint, because hasPortState does not compare its bound version.
		if short := fingerprintUnmovedPortState(message); file == p.current || short == file.Exported.EachPort[port.Name].state {
			return portFingerprint{entry, short}
		}
	}
	return portFingerprint{entry, fingerprintPortState(message)}
}
