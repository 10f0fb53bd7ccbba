package manifest

import (
	"cmp"
	"fmt"
	"reflect"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/kinds"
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
	// subnetNames has the new names of the subnets that Operations rename, by their current names.
	subnetNames map[string]string
	// exportedPortNames has the names in the file's baseline of the ports that others have renamed, by their current names.
	exportedPortNames map[string]string
	// isPortOutdated has the ports that others have changed between the write of a recovered plan and current.
	isPortOutdated map[string]bool
}

// GetCurrent returns the state that the plan starts from.
func (p *Plan) GetCurrent() *Manifest { return p.current }

// ComputePlan returns the write that turns current, which is nil if the tenant
// does not exist, into desired. current needs the sections that desired has.
func ComputePlan(current, desired *Manifest) (*Plan, error) {
	plan := &Plan{}
	isNewTenant := current == nil
	if isNewTenant {
		current = FromResources(&fathomv1.Tenant{Name: desired.Tenant}, []proto.Message{input.NewDefaultRule(feature.Latest)})
		plan.add(&fathomv1.Operation{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{}}})
		plan.Differences = []Difference{{Action: "create", Kind: "tenant", Name: desired.Tenant}}
	}
	plan.current = current
	if err := desired.checkReferences(); err != nil {
		return nil, err
	}
	diff := plan.compareManifests(desired)
	if isNewTenant && desired.Rules != nil {
		// The default rule depends on the cluster's feature version, so it is replaced even if it seems to match.
		diff.rules = kinds.Diff[Rule]{Deleted: *current.Rules, Created: *desired.Rules}
	}
	plan.addOperations(diff)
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

// manifestDiff holds the resources that differ between two manifests.
type manifestDiff struct {
	subnets  kinds.Diff[Subnet]
	ports    kinds.Diff[Port]
	rules    kinds.Diff[Rule]
	sections map[*kinds.Kind]kinds.Diff[kinds.Element]
}

// addOperations adds those that apply diff. The API validates each operation against the result of those before it, so
// names, prefixes, addresses and quota are all released before any is claimed.
func (p *Plan) addOperations(diff manifestDiff) {
	steps := planSections(diff.sections)
	p.add(steps.BeforePorts...)
	p.releasePorts(diff.ports)
	p.add(steps.BeforeSubnets...)
	p.changeSubnets(matchSubnets(diff.subnets))
	p.add(steps.AfterSubnets...)
	p.claimPorts(diff.ports)
	p.add(steps.AfterPorts...)
	p.changeRules(diff.rules)
	p.add(steps.AfterRules...)
}

// compareManifests sets Differences.
func (p *Plan) compareManifests(desired *Manifest) manifestDiff {
	completePort := func(current, port Port) Port {
		return keepAssignedFields(current, desired.Exported.omitExportedHost(p.current.portMessages[port.Name], port))
	}
	diff := manifestDiff{
		subnets:  compareSections(p, kinds.Subnet.Name, p.current.Subnets, desired.Subnets, nil),
		ports:    compareSections(p, kinds.Port.Name, p.current.Ports, desired.Ports, completePort),
		rules:    compareSections(p, kinds.Rule.Name, p.current.Rules, desired.Rules, nil),
		sections: map[*kinds.Kind]kinds.Diff[kinds.Element]{},
	}
	// A reference to a renamed subnet is no difference, so its element keeps what the cluster has assigned.
	p.subnetNames = matchSubnets(diff.subnets).listNewNames()
	current := p.current.followRenames(kinds.Subnet, p.subnetNames)
	for kind := range iterateSectionKinds() {
		diff.sections[kind] = compareSections(p, kind.Name, current.sections[kind], desired.sections[kind], completeElement)
	}
	current.markReferences(diff.sections)
	return diff
}

func indexByName[T resource[T]](elements []T) map[string]T {
	index := make(map[string]T, len(elements))
	for _, element := range elements {
		index[element.GetName()] = element
	}
	return index
}

// compareSections adds the differences to plan. complete, unless nil, fills omitted fields of an existing resource.
func compareSections[T resource[T]](
	plan *Plan, kind string, current, desired *[]T, complete func(current, desired T) T,
) (diff kinds.Diff[T]) {
	if desired == nil {
		return diff
	}
	remaining := indexByName(*current)
	for _, element := range *desired {
		existing, exists := remaining[element.GetName()]
		delete(remaining, element.GetName())
		if exists && complete != nil {
			element = complete(existing, element)
		}
		if exists && reflect.DeepEqual(existing, element) {
			continue
		}
		if !exists {
			details := describeFields(reflect.Zero(reflect.TypeOf(element)).Interface(), element, newValues)
			diff.Created = append(diff.Created, element)
			plan.Differences = append(plan.Differences, Difference{"create", kind, element.GetName(), details})
		} else if details := describeFields(existing, element, oldAndNewValues); details != "" {
			diff.Updated = append(diff.Updated, kinds.Revision[T]{Current: existing, Desired: element})
			plan.Differences = append(plan.Differences, Difference{"update", kind, element.GetName(), details})
		}
	}
	for _, existing := range *current {
		if _, isUnlisted := remaining[existing.GetName()]; isUnlisted {
			diff.Deleted = append(diff.Deleted, existing)
			plan.Differences = append(plan.Differences, Difference{"delete", kind, existing.GetName(), ""})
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

func (p *Plan) add(operations ...*fathomv1.Operation) {
	p.Operations = append(p.Operations, operations...)
}

func (p *Plan) releasePorts(ports kinds.Diff[Port]) {
	for _, port := range ports.Deleted {
		p.add(&fathomv1.Operation{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: port.Name}}})
	}
	for _, port := range ports.Updated {
		for _, fields := range port.Desired.listReleases(port.Current) {
			p.add(&fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{
				UpdatePort: &fathomv1.UpdatePort{Name: port.Current.Name, UpdateFields: fields},
			}})
		}
	}
}

func (p *Plan) claimPorts(ports kinds.Diff[Port]) {
	for _, update := range ports.Updated {
		port := update.Desired
		if port.Host != update.Current.Host {
			p.add(&fathomv1.Operation{
				Kind: &fathomv1.Operation_MovePort{MovePort: &fathomv1.MovePort{Name: port.Name, Host: string(port.Host)}},
			})
		}
		port.Host = update.Current.Host
		if describeFields(update.Current, port, oldAndNewValues) != "" {
			p.add(port.buildUpdate(update.Current))
		}
	}
	// Requested addresses are claimed first, so that allocation does not take them. The order of default MACs
	// is that of IDs, so the ports of a copied tenant are created in their original order.
	slices.SortStableFunc(ports.Created, func(a, b Port) int {
		return cmp.Or(min(len(b.Addresses), 1)-min(len(a.Addresses), 1), cmp.Compare(a.MAC, b.MAC))
	})
	for _, port := range ports.Created {
		p.add(port.buildCreation())
	}
}

func (p *Plan) changeRules(rules kinds.Diff[Rule]) {
	for _, rule := range rules.Deleted {
		p.add(kinds.BuildRuleDeletion(rule.Name))
	}
	for _, rule := range rules.Updated {
		update := &fathomv1.UpdateRule{Rule: rule.Desired.toMessage(), UpdateFields: input.RuleFields}
		// A file cannot have an empty list, so its author has removed the key.
		update.AllowMatchAll = input.FindEmptiedMatchList(rule.Current.toMessage(), update.Rule) != ""
		p.add(&fathomv1.Operation{Kind: &fathomv1.Operation_UpdateRule{UpdateRule: update}})
	}
	for _, rule := range rules.Created {
		p.add(&fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: rule.toMessage()}})
	}
}
