package manifest

import (
	"cmp"
	"fmt"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
)

// resource is an element of a section.
type resource[T any] interface {
	getName() string
	// normalize returns the resource with the spellings that the API returns.
	normalize() (T, error)
}

func (s Subnet) getName() string { return s.Name }
func (p Port) getName() string   { return p.Name }
func (r Rule) getName() string   { return r.Name }
func (r Route) getName() string  { return r.Name }

func (m *Manifest) normalize() (err error) {
	m.Tenant, err = input.NormalizeName("tenant", m.Tenant)
	return cmp.Or(err, normalizeSection("subnets", m.Subnets), normalizeSection("ports", m.Ports),
		normalizeSection("rules", m.Rules), normalizeSection("routes", m.Routes))
}

func normalizeSection[T resource[T]](field string, section *[]T) error {
	if section == nil {
		return nil
	}
	isListed := map[string]bool{}
	for i, element := range *section {
		normalized, err := element.normalize()
		if err != nil {
			return fmt.Errorf("%s[%d].%w", field, i, err)
		}
		if isListed[normalized.getName()] {
			return fmt.Errorf("%s[%d].name %q: is listed twice", field, i, normalized.getName())
		}
		(*section)[i] = normalized
		isListed[normalized.getName()] = true
	}
	return nil
}

func (r Route) normalize() (Route, error) {
	base, err := Subnet{Name: r.Name, Prefix: r.Prefix}.normalize()
	nextHop, nextHopErr := input.NormalizeNextHop(r.NextHop)
	return Route{base.Name, base.Prefix, nextHop}, cmp.Or(err, nextHopErr)
}

func (r Rule) normalize() (Rule, error) {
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
		Priority:       (*decimal)(r.Priority),
		Protocol:       nonEmptyString(r.Protocol),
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
func FromResources(
	tenant *fathomv1.Tenant, subnets []*fathomv1.Subnet, ports []*fathomv1.Port, rules []*fathomv1.FirewallRule,
	routes []*fathomv1.Route,
) *Manifest {
	manifest := &Manifest{
		FormatVersion: FormatVersion,
		Tenant:        tenant.Name,
		Subnets:       new(convertEach(subnets, convertSubnet)),
		Ports:         new(convertEach(ports, convertPort)),
		Rules:         new(convertEach(rules, convertRule)),
		Routes: new(convertEach(routes, func(r *fathomv1.Route) Route {
			return Route{r.Name, r.Prefix, r.NextHop}
		})),
		Exported:     &Baseline{Version: tenant.Version},
		End:          true,
		tenantID:     tenant.Id,
		portMessages: map[string]*fathomv1.Port{},
		resourceIDs:  map[resourceKey]uint64{},
	}
	for _, port := range ports {
		manifest.portMessages[port.Name] = port
	}
	addResourceIDs(manifest, "subnet", subnets)
	addResourceIDs(manifest, "port", ports)
	addResourceIDs(manifest, "rule", rules)
	addResourceIDs(manifest, "route", routes)
	return manifest
}

func addResourceIDs[T interface {
	GetName() string
	GetId() uint64
}](manifest *Manifest, kind string, resources []T) {
	for _, resource := range resources {
		manifest.resourceIDs[resourceKey{kind, resource.GetName()}] = resource.GetId()
	}
}

// AddBaseline completes a result of FromResources as an export.
func (m *Manifest) AddBaseline() { m.Exported = (&Plan{current: m}).Advance(m, m.tenantID, nil) }
