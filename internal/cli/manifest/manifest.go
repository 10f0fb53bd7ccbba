// Package manifest reads and writes the declarative description of a tenant, and
// computes the operations that turn one description into another.
package manifest

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

// FormatVersion is the version of the file format.
const FormatVersion = 1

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
}

// Subnet is an element of Manifest.Subnets.
type Subnet struct {
	Name   string `yaml:"name"`
	Prefix string `yaml:"prefix"`
}

// Port is an element of Manifest.Ports. An empty Host, Addresses or MAC keeps the assigned value.
type Port struct {
	Name         string     `yaml:"name"`
	Host         string     `yaml:"host,omitempty"`
	Addresses    stringList `yaml:"addresses,flow,omitempty"`
	MAC          string     `yaml:"mac,omitempty"`
	Tags         stringList `yaml:"tags,flow,omitempty"`
	IPForwarding bool       `yaml:"ip_forwarding,omitempty"`
}

// Rule is an element of Manifest.Rules.
type Rule struct {
	Name           string     `yaml:"name"`
	Direction      string     `yaml:"direction"`
	Action         string     `yaml:"action"`
	Priority       *decimal   `yaml:"priority,omitempty"`
	Protocol       string     `yaml:"protocol,omitempty"`
	Ports          stringList `yaml:"ports,flow,omitempty"`
	RemotePrefixes stringList `yaml:"remote_prefixes,flow,omitempty"`
	RemoteTags     stringList `yaml:"remote_tags,flow,omitempty"`
	TargetTags     stringList `yaml:"target_tags,flow,omitempty"`
}

// Route is an element of Manifest.Routes.
type Route struct {
	Name    string `yaml:"name"`
	Prefix  string `yaml:"prefix"`
	NextHop string `yaml:"next_hop"`
}

// stringList is a sequence, or one scalar that stands for a sequence of one.
type stringList []string

func (l *stringList) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*l = stringList{node.Value}
		return nil
	}
	return node.Decode((*[]string)(l))
}

// decimal refuses the octal, hexadecimal and fractional numbers that YAML accepts.
type decimal uint32

func (d *decimal) UnmarshalYAML(node *yaml.Node) error {
	text := strings.TrimSpace(node.Value)
	number, err := strconv.ParseUint(text, 10, 32)
	if *d = decimal(number); err != nil || strconv.FormatUint(number, 10) != text {
		return fmt.Errorf("line %d: value %q: must be a decimal number without a sign or leading zeros", node.Line, node.Value)
	}
	return nil
}

// Parse reads, validates and normalizes a manifest in YAML or JSON.
func Parse(reader io.Reader) (*Manifest, error) {
	content, err := io.ReadAll(io.LimitReader(reader, MaxFileSize+1))
	if err != nil {
		return nil, err
	}
	if len(content) > MaxFileSize {
		return nil, fmt.Errorf("the file exceeds the limit of %d bytes", MaxFileSize)
	}
	if err := checkDocument(content); err != nil {
		return nil, err
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	manifest := &Manifest{FormatVersion: FormatVersion}
	if err := decoder.Decode(manifest); errors.Is(err, io.EOF) {
		return nil, errors.New("the file is empty")
	} else if err != nil {
		return nil, err
	}
	if manifest.FormatVersion != FormatVersion {
		return nil, fmt.Errorf(`format_version "%d": must be %d`, manifest.FormatVersion, FormatVersion)
	}
	return manifest, manifest.normalize()
}

// checkDocument refuses what the decoder would ignore: further documents and null values.
func checkDocument(content []byte) error {
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	for index := 0; ; index++ {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return explainSyntaxError(err, content)
		case index == 0:
			if err := checkNulls(document.Content[0], "document"); err != nil {
				return err
			}
		case !isNull(document.Content[0]):
			return fmt.Errorf("line %d: a second document; a file describes one tenant", document.Line)
		}
	}
}

// syntaxErrorCauses are common in pasted text. The parser's messages do not name them, and two are invisible.
var syntaxErrorCauses = []struct {
	pattern     *regexp.Regexp
	description string
}{
	{regexp.MustCompile("(?m)^```"), "a Markdown code fence; remove it"},
	{regexp.MustCompile(`(?m)^ *\t`), "a tab in its indentation; use spaces"},
	{regexp.MustCompile(`\x{a0}`), "a no-break space (U+00A0); use an ordinary space"},
}

func explainSyntaxError(err error, content []byte) error {
	for _, cause := range syntaxErrorCauses {
		if location := cause.pattern.FindIndex(content); location != nil {
			return fmt.Errorf("%w (line %d has %s)", err, 1+bytes.Count(content[:location[0]], []byte("\n")), cause.description)
		}
	}
	return err
}

func isNull(node *yaml.Node) bool { return node.Kind == yaml.ScalarNode && node.ShortTag() == "!!null" }

// checkNulls refuses null, which could mean either "leave alone" or "none".
func checkNulls(node *yaml.Node, field string) error {
	if isNull(node) {
		return fmt.Errorf("line %d: %s %q: has no value; give one, write [] for an empty list, or remove it", node.Line, field, node.Value)
	}
	for i, child := range node.Content {
		if node.Kind == yaml.MappingNode && i%2 == 1 {
			field = node.Content[i-1].Value
		}
		if err := checkNulls(child, field); err != nil {
			return err
		}
	}
	return nil
}

// WriteYAML writes the manifest in the form that Parse reads.
func (m *Manifest) WriteYAML(writer io.Writer) error {
	encoder := yaml.NewEncoder(writer)
	encoder.SetIndent(2)
	return errors.Join(encoder.Encode(m), encoder.Close())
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
