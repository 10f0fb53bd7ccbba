package manifest

import (
	"cmp"
	"fmt"
	"reflect"

	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/kinds"
	"fathom.example/fathom/internal/model/input"
)

// resource is an element of a section.
type resource[T any] interface {
	GetName() string
	// Normalize returns the resource with the spellings that the API returns.
	Normalize() (T, error)
}

// GetName returns the field Name.
func (s Subnet) GetName() string { return s.Name }

// GetName returns the field Name.
func (p Port) GetName() string { return p.Name }

// GetName returns the field Name.
func (r Rule) GetName() string { return r.Name }

func (m *Manifest) normalize() (err error) {
	m.Tenant, err = input.NormalizeName("tenant", m.Tenant)
	err = cmp.Or(err, normalizeSection("subnets", m.Subnets), normalizeSection("ports", m.Ports), normalizeSection("rules", m.Rules))
	for kind := range iterateSectionKinds() {
		err = cmp.Or(err, normalizeSection(kind.Plural, m.sections[kind]))
	}
	return err
}

func normalizeSection[T resource[T]](field string, section *[]T) error {
	if section == nil {
		return nil
	}
	isListed := map[string]bool{}
	for i, element := range *section {
		normalized, err := element.Normalize()
		if err != nil {
			return fmt.Errorf("%s[%d].%w", field, i, err)
		}
		if isListed[normalized.GetName()] {
			return fmt.Errorf("%s[%d].name %q: is listed twice", field, i, normalized.GetName())
		}
		(*section)[i] = normalized
		isListed[normalized.GetName()] = true
	}
	return nil
}

// Normalize returns the resource with the spellings that the API returns.
func (r Rule) Normalize() (Rule, error) {
	if err := r.checkEmptyMatches(); err != nil {
		return r, err
	}
	message, err := input.NormalizeRule(r.toMessage())
	if err != nil {
		return r, err
	}
	return convertRule(message), nil
}

// checkEmptyMatches refuses an explicitly empty match list. It reads as "match nothing", but would match everything.
func (r Rule) checkEmptyMatches() error {
	fields := []string{"ports", "remote_prefixes", "remote_tags", "target_tags"}
	for index, list := range [][]string{r.Ports, r.RemotePrefixes, r.RemoteTags, r.TargetTags} {
		if list != nil && len(list) == 0 {
			return fmt.Errorf(`%s "[]": an empty list is ambiguous; remove the rule to match nothing, `+
				"or remove the field to drop this condition", fields[index])
		}
	}
	return nil
}

func (r Rule) toMessage() *fathomv1.FirewallRule {
	return &fathomv1.FirewallRule{
		Name:           r.Name,
		Direction:      r.Direction,
		Action:         r.Action,
		Priority:       (*uint32)(r.Priority),
		Protocol:       string(r.Protocol),
		Ports:          r.Ports,
		RemotePrefixes: r.RemotePrefixes,
		RemoteTags:     r.RemoteTags,
		TargetTags:     r.TargetTags,
	}
}

func convertRule(r *fathomv1.FirewallRule) Rule {
	return Rule{
		Name:           r.Name,
		Direction:      r.Direction,
		Action:         r.Action,
		Priority:       (*kinds.Decimal)(r.Priority),
		Protocol:       kinds.NonEmptyString(r.Protocol),
		Ports:          r.Ports,
		RemotePrefixes: r.RemotePrefixes,
		RemoteTags:     r.RemoteTags,
		TargetTags:     r.TargetTags,
	}
}

func convertEach[From, To any](elements []From, convert func(From) To) []To {
	var converted []To
	for _, element := range elements {
		converted = append(converted, convert(element))
	}
	return converted
}

// FromResources returns the manifest, with every section, of resources read from the API.
func FromResources(tenant *fathomv1.Tenant, resources []proto.Message) *Manifest {
	manifest := &Manifest{
		Head:         Head{FormatVersion, tenant.Name, new([]Subnet), new([]Port), new([]Rule)},
		sections:     map[*kinds.Kind]*[]kinds.Element{},
		Tail:         Tail{Exported: &Baseline{Version: tenant.Version}, End: true},
		tenantID:     tenant.Id,
		portMessages: make(map[string]*fathomv1.Port, len(resources)),
		resourceIDs:  make(map[resourceKey]uint64, len(resources)),
	}
	kindsByMessage := map[reflect.Type]*kinds.Kind{}
	for kind := range iterateSectionKinds() {
		manifest.sections[kind], kindsByMessage[kind.Section.MessageType] = new([]kinds.Element), kind
	}
	for _, message := range resources {
		var kind *kinds.Kind
		switch message := message.(type) {
		case *fathomv1.Subnet:
			kind, *manifest.Subnets = kinds.Subnet, append(*manifest.Subnets, convertSubnet(message))
		case *fathomv1.Port:
			kind, *manifest.Ports = kinds.Port, append(*manifest.Ports, convertPort(message))
			manifest.portMessages[message.Name] = message
		case *fathomv1.FirewallRule:
			kind, *manifest.Rules = kinds.Rule, append(*manifest.Rules, convertRule(message))
		default:
			kind = kindsByMessage[reflect.TypeOf(message)]
			*manifest.sections[kind] = append(*manifest.sections[kind], kind.Section.Convert(message))
		}
		identity := message.(identifiedMessage)
		manifest.resourceIDs[resourceKey{kind.Name, identity.GetName()}] = identity.GetId()
	}
	return manifest
}

type identifiedMessage interface {
	GetName() string
	GetId() uint64
}

// AddBaseline completes a result of FromResources as an export.
func (m *Manifest) AddBaseline() { m.Exported = (&Plan{current: m}).Advance(m, m.tenantID, nil) }
