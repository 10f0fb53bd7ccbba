// Package manifest reads and writes the declarative description of a tenant, and
// computes the operations that turn one description into another.
package manifest

import (
	"bytes"
	"io"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/yamlfile"
	"fathom.example/fathom/internal/cli/kinds"
)

// FormatVersion is the version of an export. Unlike version 1, it requires the key end.
const FormatVersion = 2

// MaxFileSize is the limit on a manifest in bytes. It holds the export of a tenant at the highest port quota.
const MaxFileSize = 512 << 20

// Manifest describes a tenant. A nil section leaves that kind of resource alone;
// any other section lists all resources of its kind.
type Manifest struct {
	Head
	// sections has those of the kinds that describe their own. In a file they are between Head and Tail.
	sections map[*kinds.Kind]*[]kinds.Element
	Tail

	// FromResources sets these. portMessages is indexed by name.
	tenantID     uint64
	portMessages map[string]*fathomv1.Port
	resourceIDs  map[resourceKey]uint64
}

// Head has the first keys of a file.
type Head struct {
	FormatVersion kinds.Decimal `yaml:"format_version"`
	Tenant        string        `yaml:"tenant"`
	Subnets       *[]Subnet     `yaml:"subnets,omitempty"`
	Ports         *[]Port       `yaml:"ports,omitempty"`
	Rules         *[]Rule       `yaml:"rules,omitempty"`
}

// Tail has the last keys of a file.
type Tail struct {
	// Exported is set by an export. See ComputeSafePlan.
	Exported *Baseline `yaml:"exported,flow,omitempty"`
	// End is the last key, so a truncated file lacks it.
	End bool `yaml:"end,omitempty"`
}

// Rule is an element of Manifest.Rules.
type Rule struct {
	Name           string               `yaml:"name"`
	Direction      string               `yaml:"direction"`
	Action         string               `yaml:"action"`
	Priority       *kinds.Decimal       `yaml:"priority,omitempty"`
	Protocol       kinds.NonEmptyString `yaml:"protocol,omitempty"`
	Ports          kinds.PortList       `yaml:"ports,flow,omitempty"`
	RemotePrefixes kinds.StringList     `yaml:"remote_prefixes,flow,omitempty"`
	RemoteTags     kinds.StringList     `yaml:"remote_tags,flow,omitempty"`
	TargetTags     kinds.StringList     `yaml:"target_tags,flow,omitempty"`
}

// fileFormat refuses null, which could mean either "leave alone" or "none".
var fileFormat = yamlfile.Format{Version: FormatVersion, MaxSize: MaxFileSize, RefusesNull: true}

// Parse reads, validates and normalizes a manifest in YAML or JSON.
func Parse(reader io.Reader) (*Manifest, error) {
	file := (&Manifest{Head: Head{FormatVersion: 1}}).newFile()
	if err := fileFormat.Decode(reader, file.Interface()); err != nil {
		return nil, err
	}
	manifest := convertFile(file)
	if !manifest.End && manifest.FormatVersion > 1 || manifest.mayBeTruncated() && manifest.sections[lastVersion1Kind] == nil {
		return nil, errMayBeTruncated
	}
	return manifest, manifest.normalize()
}

// omitPorts returns the content of a file that has an empty list in place of the ports, which are encoded separately.
func (m *Manifest) omitPorts() any {
	remainder := *m
	if m.Ports != nil {
		remainder.Ports = &[]Port{}
	}
	return remainder.newFile().Interface()
}

// WriteYAML writes the manifest in the form that Parse reads.
func (m *Manifest) WriteYAML(writer io.Writer) error {
	content, err := yamlfile.Encode(m.omitPorts())
	if err != nil {
		return err
	}
	if head, tail, hasPorts := bytes.Cut(content, []byte("\nports: []\n")); hasPorts {
		if _, err := writer.Write(content[:len(head)+1]); err != nil {
			return err
		}
		if err := yamlfile.WriteRecords(writer, "ports", *m.Ports); err != nil {
			return err
		}
		content = tail
	}
	_, err = writer.Write(content)
	return err
}

// ToMap returns the manifest as generic values, for encoding as JSON.
func (m *Manifest) ToMap() (map[string]any, error) {
	values, err := yamlfile.Convert[map[string]any](m.omitPorts())
	if err == nil && m.Ports != nil {
		values["ports"], err = yamlfile.ConvertRecords(*m.Ports)
	}
	return values, err
}
