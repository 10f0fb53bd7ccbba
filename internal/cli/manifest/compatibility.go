package manifest

import (
	"errors"
	"fmt"

	"fathom.example/fathom/internal/cli/kinds"
)

// Exported files, apply records and request IDs outlive a release. Their formats had a position for the routes before
// kinds described their own sections, and this file keeps it. Later kinds need no entry here.

// ReleasedFingerprints are the fingerprints of whole sections that have keys of their own in a Baseline.
type ReleasedFingerprints struct {
	Subnets string `yaml:"subnets,omitempty"`
	Rules   string `yaml:"rules,omitempty"`
	Routes  string `yaml:"routes,omitempty"`
}

// selectField returns nil for a kind whose fingerprint is in Baseline.Sections.
func (f *ReleasedFingerprints) selectField(kindName string) *string {
	return map[string]*string{kinds.Subnet.Name: &f.Subnets, kinds.Rule.Name: &f.Rules, kinds.Route.Name: &f.Routes}[kindName]
}

// Fingerprint identifies the tenant and the sections of a file.
func (m *Manifest) Fingerprint() string {
	parts := []any{m.Tenant, m.Subnets, m.Ports, m.Rules, m.sections[kinds.Route]}
	for kind := range iterateSectionKinds() {
		if kind != kinds.Route && m.sections[kind] != nil {
			parts = append(parts, kind.Plural, m.sections[kind])
		}
	}
	return fmt.Sprintf("%.8X", computeDigest(parts))
}

var errMayBeTruncated = errors.New(`end: is missing, so the file may be truncated; if it is complete, append "end: true"`)

// lastVersion1Kind has the last section of an export in format version 1.
var lastVersion1Kind = kinds.Route

// mayBeTruncated is true for an export in format version 1, which has no key end.
func (m *Manifest) mayBeTruncated() bool { return m.Exported != nil && !m.End }
