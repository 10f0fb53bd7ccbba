// Package manifest reads and writes the declarative description of a tenant, and
// computes the operations that turn one description into another.
package manifest

import (
	"errors"
	"io"
	"strconv"

	"go.yaml.in/yaml/v4"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/base/yamlfile"
	"fathom.example/fathom/internal/model/input"
)

// FormatVersion is the version of an export. Unlike version 1, it requires the key end.
const FormatVersion = 2

// MaxFileSize is the limit on a manifest in bytes. It holds a tenant at the default quotas.
const MaxFileSize = 32 << 20

// Manifest describes a tenant. A nil section leaves that kind of resource alone;
// any other section lists all resources of its kind.
type Manifest struct {
	FormatVersion decimal   `yaml:"format_version"`
	Tenant        string    `yaml:"tenant"`
	Subnets       *[]Subnet `yaml:"subnets,omitempty"`
	Ports         *[]Port   `yaml:"ports,omitempty"`
	Rules         *[]Rule   `yaml:"rules,omitempty"`
	Routes        *[]Route  `yaml:"routes,omitempty"`
	// Exported is set by an export. See ComputeSafePlan.
	Exported *Baseline `yaml:"exported,flow,omitempty"`
	// End is the last key, so a truncated file lacks it.
	End bool `yaml:"end,omitempty"`

	// FromResources sets these. portMessages is indexed by name.
	tenantID     uint64
	portMessages map[string]*fathomv1.Port
	resourceIDs  map[resourceKey]uint64
}

// Rule is an element of Manifest.Rules.
type Rule struct {
	Name           string         `yaml:"name"`
	Direction      string         `yaml:"direction"`
	Action         string         `yaml:"action"`
	Priority       *decimal       `yaml:"priority,omitempty"`
	Protocol       nonEmptyString `yaml:"protocol,omitempty"`
	Ports          portList       `yaml:"ports,flow,omitempty"`
	RemotePrefixes stringList     `yaml:"remote_prefixes,flow,omitempty"`
	RemoteTags     stringList     `yaml:"remote_tags,flow,omitempty"`
	TargetTags     stringList     `yaml:"target_tags,flow,omitempty"`
}

// Route is an element of Manifest.Routes.
type Route struct {
	Name    string `yaml:"name"`
	Prefix  string `yaml:"prefix"`
	NextHop string `yaml:"next_hop"`
}

// stringList is a sequence, or one scalar whose elements are separated by commas or line breaks.
type stringList []string

func (l *stringList) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*l = input.SplitText(node.Value)
		return nil
	}
	return node.Decode((*[]string)(l))
}

// portList is a stringList whose elements may also be whole numbers such as 443.0.
type portList stringList

func (l *portList) UnmarshalYAML(node *yaml.Node) error {
	if err := (*stringList)(l).UnmarshalYAML(node); err != nil {
		return err
	}
	for index, text := range *l {
		if number, err := yamlfile.ParseWholeNumber(input.Trim(text)); err == nil {
			(*l)[index] = strconv.FormatUint(number, 10)
		}
	}
	return nil
}

// nonEmptyString refuses an empty string, which an unset template variable produces, and which would select the default.
type nonEmptyString string

func (s *nonEmptyString) UnmarshalYAML(node *yaml.Node) error {
	if input.Trim(node.Value) == "" {
		return errors.New("must be one value that is not empty; omit the key for the default")
	}
	*s = nonEmptyString(node.Value)
	return nil
}

// decimal refuses the octal, hexadecimal and fractional numbers that YAML accepts.
type decimal uint32

func (d *decimal) UnmarshalYAML(node *yaml.Node) error { return decodeDecimal(node, d) }

func decodeDecimal[T ~uint32 | ~uint64](node *yaml.Node, value *T) error {
	number, err := yamlfile.ParseWholeNumber(input.Trim(node.Value))
	if err != nil {
		return err
	}
	if uint64(T(number)) != number {
		return errors.New("is too large")
	}
	*value = T(number)
	return nil
}

// fileFormat refuses null, which could mean either "leave alone" or "none".
var fileFormat = yamlfile.Format{Version: FormatVersion, MaxSize: MaxFileSize, RefusesNull: true}

// Parse reads, validates and normalizes a manifest in YAML or JSON.
func Parse(reader io.Reader) (*Manifest, error) {
	manifest := &Manifest{FormatVersion: 1}
	if err := fileFormat.Decode(reader, manifest); err != nil {
		return nil, err
	}
	if !manifest.End && manifest.FormatVersion > 1 || manifest.mayBeTruncated() && manifest.Routes == nil {
		return nil, errMayBeTruncated
	}
	return manifest, manifest.normalize()
}

var errMayBeTruncated = errors.New(`end: is missing, so the file may be truncated; if it is complete, append "end: true"`)

// mayBeTruncated is true for an export in format version 1, whose last section is routes.
func (m *Manifest) mayBeTruncated() bool { return m.Exported != nil && !m.End }

// WriteYAML writes the manifest in the form that Parse reads.
func (m *Manifest) WriteYAML(writer io.Writer) error {
	content, err := yamlfile.Encode(m)
	if err != nil {
		return err
	}
	_, err = writer.Write(content)
	return err
}

// ToMap returns the manifest as generic values, for encoding as JSON.
func (m *Manifest) ToMap() (map[string]any, error) {
	var node yaml.Node
	if err := node.Encode(m); err != nil {
		return nil, err
	}
	values := map[string]any{}
	return values, node.Decode(&values)
}
