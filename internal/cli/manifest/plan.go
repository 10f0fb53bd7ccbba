package manifest

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
)

// Difference describes the change to one resource.
type Difference struct {
	// Action is "create", "update" or "delete", or "keep" for a port that stays different from the file.
	Action, Kind, Name string
	// Details lists the fields that differ, as "field: old -> new".
	Details string
}

// Plan is one atomic write. It has no operations if nothing differs.
type Plan struct {
	Operations  []*fathomv1.Operation
	Differences []Difference

	// current is the state that Operations start from.
	current    *Manifest
	isPortKept map[string]bool
	// isPortOutdated has the ports that others have changed between the write of a recovered plan and current.
	isPortOutdated map[string]bool
}

// sectionDiff holds the resources of one section that differ.
type sectionDiff[T any] struct {
	created, deleted []T
	updated          []revision[T]
}

type revision[T any] struct{ current, desired T }

// ComputePlan returns the write that turns current, which is nil if the tenant
// does not exist, into desired. current needs the sections that desired has.
func ComputePlan(current, desired *Manifest) (*Plan, error) {
	plan := &Plan{}
	isNewTenant := current == nil
	if isNewTenant {
		rules := []*fathomv1.FirewallRule{input.NewDefaultRule(feature.Latest)}
		current = FromResources(&fathomv1.Tenant{Name: desired.Tenant}, nil, nil, rules, nil)
		plan.add(&fathomv1.Operation{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{}}})
		plan.Differences = []Difference{{Action: "create", Kind: "tenant", Name: desired.Tenant}}
	}
	plan.current = current
	if err := checkNextHops(desired); err != nil {
		return nil, err
	}
	subnets, ports, rules, routes := plan.compareManifests(desired)
	if isNewTenant && desired.Rules != nil {
		// The default rule depends on the cluster's feature version, so it is replaced even if it seems to match.
		rules = sectionDiff[Rule]{deleted: *current.Rules, created: *desired.Rules}
	}

	// The API validates each operation against the result of those before it, so
	// names, prefixes, addresses and quota are all released before any is claimed.
	plan.releaseRoutes(routes)
	plan.releasePorts(ports)
	plan.changeSubnets(subnets)
	plan.claimPorts(ports)
	plan.claimRoutes(routes)
	plan.changeRules(rules)
	plan.addExpectedIDs()
	if count := len(plan.Operations); count > input.MaxOperationsPerWrite {
		return nil, fmt.Errorf(
			"the difference needs %d operations, but one atomic write has at most %d; apply it in smaller steps",
			count,
			input.MaxOperationsPerWrite,
		)
	}
	return plan, nil
}

// compareManifests sets Differences.
func (p *Plan) compareManifests(
	desired *Manifest,
) (sectionDiff[Subnet], sectionDiff[Port], sectionDiff[Rule], sectionDiff[Route]) {
	completePort := func(current, port Port) Port {
		return keepAssignedFields(current, desired.Exported.omitExportedHost(p.current.portMessages[port.Name], port))
	}
	return compareSections(p, "subnet", p.current.Subnets, desired.Subnets, nil),
		compareSections(p, "port", p.current.Ports, desired.Ports, completePort),
		compareSections(p, "rule", p.current.Rules, desired.Rules, nil),
		compareSections(p, "route", p.current.Routes, desired.Routes, nil)
}

// checkNextHops refuses a route to a port that the manifest deletes, which would drop.
func checkNextHops(desired *Manifest) error {
	if desired.Ports == nil || desired.Routes == nil {
		return nil
	}
	ports := indexByName(*desired.Ports)
	for i, route := range *desired.Routes {
		if _, found := ports[route.NextHop]; !found && route.NextHop != input.DropNextHop {
			return fmt.Errorf("routes[%d].next_hop %q: is not listed in ports", i, route.NextHop)
		}
	}
	return nil
}

func indexByName[T resource[T]](elements []T) map[string]T {
	index := make(map[string]T, len(elements))
	for _, element := range elements {
		index[element.getName()] = element
	}
	return index
}

// compareSections adds the differences to plan. complete, unless nil, fills omitted fields of an existing resource.
func compareSections[T resource[T]](
	plan *Plan, kind string, current, desired *[]T, complete func(current, desired T) T,
) (diff sectionDiff[T]) {
	if desired == nil {
		return diff
	}
	remaining := indexByName(*current)
	for _, element := range *desired {
		existing, exists := remaining[element.getName()]
		delete(remaining, element.getName())
		if exists && complete != nil {
			element = complete(existing, element)
		}
		if exists && reflect.DeepEqual(existing, element) {
			continue
		}
		if !exists {
			details := describeFields(existing, element, newValues)
			diff.created = append(diff.created, element)
			plan.Differences = append(plan.Differences, Difference{"create", kind, element.getName(), details})
		} else if details := describeFields(existing, element, oldAndNewValues); details != "" {
			diff.updated = append(diff.updated, revision[T]{existing, element})
			plan.Differences = append(plan.Differences, Difference{"update", kind, element.getName(), details})
		}
	}
	for _, existing := range *current {
		if _, isUnlisted := remaining[existing.getName()]; isUnlisted {
			diff.deleted = append(diff.deleted, existing)
			plan.Differences = append(plan.Differences, Difference{"delete", kind, existing.getName(), ""})
		}
	}
	return diff
}

// fieldDetail selects the values that describeFields shows.
type fieldDetail uint8

const (
	newValues fieldDetail = iota
	oldAndNewValues
)

// describeFields lists the fields, other than the name, that differ between two structs.
func describeFields(before, after any, detail fieldDetail) string {
	format := func(value reflect.Value) string {
		value = reflect.Indirect(value)
		if !value.IsValid() {
			return ""
		}
		return fmt.Sprint(value)
	}
	var details []string
	for field, value := range reflect.ValueOf(after).Fields() {
		name, _, _ := strings.Cut(field.Tag.Get("yaml"), ",")
		oldText := format(reflect.ValueOf(before).FieldByIndex(field.Index))
		newText := format(value)
		if name == "name" || oldText == newText {
			continue
		}
		if detail == oldAndNewValues {
			newText = cmp.Or(oldText, "none") + " -> " + newText
		}
		details = append(details, name+": "+newText)
	}
	return strings.Join(details, "; ")
}

func (p *Plan) add(operation *fathomv1.Operation) { p.Operations = append(p.Operations, operation) }

func (p *Plan) releaseRoutes(routes sectionDiff[Route]) {
	// An updated route is recreated, so that routes can exchange prefixes.
	updated := convertEach(routes.updated, func(r revision[Route]) Route { return r.current })
	for _, route := range slices.Concat(routes.deleted, updated) {
		p.add(&fathomv1.Operation{
			Kind: &fathomv1.Operation_DeleteRoute{DeleteRoute: &fathomv1.DeleteResource{Name: route.Name}},
		})
	}
}

func (p *Plan) claimRoutes(routes sectionDiff[Route]) {
	updated := convertEach(routes.updated, func(r revision[Route]) Route { return r.desired })
	for _, route := range slices.Concat(routes.created, updated) {
		p.add(&fathomv1.Operation{Kind: &fathomv1.Operation_CreateRoute{
			CreateRoute: &fathomv1.Route{Name: route.Name, Prefix: route.Prefix, NextHop: route.NextHop},
		}})
	}
}

func (p *Plan) releasePorts(ports sectionDiff[Port]) {
	for _, port := range ports.deleted {
		p.add(&fathomv1.Operation{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: port.Name}}})
	}
	for _, port := range ports.updated {
		if !slices.Equal(port.current.Addresses, port.desired.Addresses) {
			p.add(&fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{
				UpdatePort: &fathomv1.UpdatePort{Name: port.current.Name, UpdateFields: []string{"addresses"}},
			}})
		}
	}
}

func (p *Plan) claimPorts(ports sectionDiff[Port]) {
	for _, update := range ports.updated {
		port := update.desired
		if port.Host != update.current.Host {
			p.add(&fathomv1.Operation{
				Kind: &fathomv1.Operation_MovePort{MovePort: &fathomv1.MovePort{Name: port.Name, Host: string(port.Host)}},
			})
		}
		port.Host = update.current.Host
		if describeFields(update.current, port, oldAndNewValues) != "" {
			p.add(port.buildUpdate(update.current))
		}
	}
	// Requested addresses are claimed first, so that allocation does not take them. The order of default MACs
	// is that of IDs, so the ports of a copied tenant are created in their original order.
	slices.SortStableFunc(ports.created, func(a, b Port) int {
		return cmp.Or(min(len(b.Addresses), 1)-min(len(a.Addresses), 1), cmp.Compare(a.MAC, b.MAC))
	})
	for _, port := range ports.created {
		p.add(port.buildCreation())
	}
}

func (p *Plan) changeRules(rules sectionDiff[Rule]) {
	for _, rule := range rules.deleted {
		p.add(&fathomv1.Operation{
			Kind: &fathomv1.Operation_DeleteRule{DeleteRule: &fathomv1.DeleteResource{Name: rule.Name}},
		})
	}
	for _, rule := range rules.updated {
		update := &fathomv1.UpdateRule{Rule: rule.desired.toMessage(), UpdateFields: input.RuleFields}
		// A file cannot have an empty list, so its author has removed the key.
		update.AllowMatchAll = input.FindEmptiedMatchList(rule.current.toMessage(), update.Rule) != ""
		p.add(&fathomv1.Operation{Kind: &fathomv1.Operation_UpdateRule{UpdateRule: update}})
	}
	for _, rule := range rules.created {
		p.add(&fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: rule.toMessage()}})
	}
}
