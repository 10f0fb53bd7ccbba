package manifest

import (
	"fmt"
	"iter"
	"reflect"
	"slices"

	"fathom.example/fathom/internal/cli/kinds"
)

// iterateSectionKinds yields the kinds that describe their own section, in the order of kinds.All.
func iterateSectionKinds() iter.Seq[*kinds.Kind] {
	return func(yield func(*kinds.Kind) bool) {
		for _, kind := range kinds.All {
			if kind.Section != nil && !yield(kind) {
				return
			}
		}
	}
}

// newFile returns a pointer to a struct that has the content of m, with a field for each key of a file. The set of keys
// depends on kinds.All, and the decoder checks a file against the type, so the type is built at run time.
func (m *Manifest) newFile() reflect.Value {
	fields := []reflect.StructField{{Name: "Head", Type: reflect.TypeFor[Head](), Tag: `yaml:",inline"`}}
	for kind := range iterateSectionKinds() {
		fields = append(fields, reflect.StructField{
			Name: getFieldName(kind), Type: reflect.PointerTo(reflect.SliceOf(kind.Section.ElementType)),
			Tag: reflect.StructTag(fmt.Sprintf(`yaml:"%s,omitempty"`, kind.Plural)),
		})
	}
	fields = append(fields, reflect.StructField{Name: "Tail", Type: reflect.TypeFor[Tail](), Tag: `yaml:",inline"`})
	file := reflect.New(reflect.StructOf(fields))
	file.Elem().FieldByName("Head").Set(reflect.ValueOf(m.Head))
	file.Elem().FieldByName("Tail").Set(reflect.ValueOf(m.Tail))
	for kind, elements := range m.sections {
		field := file.Elem().FieldByName(getFieldName(kind))
		field.Set(reflect.New(field.Type().Elem()))
		for _, element := range *elements {
			field.Elem().Set(reflect.Append(field.Elem(), reflect.ValueOf(element)))
		}
	}
	return file
}

// convertFile reverses newFile.
func convertFile(file reflect.Value) *Manifest {
	manifest := &Manifest{
		Head:     file.Elem().FieldByName("Head").Interface().(Head),
		Tail:     file.Elem().FieldByName("Tail").Interface().(Tail),
		sections: map[*kinds.Kind]*[]kinds.Element{},
	}
	for kind := range iterateSectionKinds() {
		if list := file.Elem().FieldByName(getFieldName(kind)).Elem(); list.IsValid() {
			elements := make([]kinds.Element, list.Len())
			for index := range elements {
				elements[index] = list.Index(index).Interface().(kinds.Element)
			}
			manifest.sections[kind] = &elements
		}
	}
	return manifest
}

func getFieldName(kind *kinds.Kind) string { return "Section_" + kind.Plural }

// getElements returns nil if m lacks the section of kind.
func (m *Manifest) getElements(kind *kinds.Kind) []kinds.Element {
	if elements := m.sections[kind]; elements != nil {
		return *elements
	}
	return nil
}

// indexResources returns the kinds whose sections m has, and the resources in them.
func (m *Manifest) indexResources() (hasSection map[*kinds.Kind]bool, isListed map[resourceKey]bool) {
	hasSection = map[*kinds.Kind]bool{kinds.Subnet: m.Subnets != nil, kinds.Port: m.Ports != nil, kinds.Rule: m.Rules != nil}
	isListed = map[resourceKey]bool{}
	addNames(isListed, kinds.Subnet, m.Subnets)
	addNames(isListed, kinds.Port, m.Ports)
	addNames(isListed, kinds.Rule, m.Rules)
	for kind, elements := range m.sections {
		hasSection[kind] = true
		addNames(isListed, kind, elements)
	}
	return hasSection, isListed
}

func addNames[T resource[T]](isListed map[resourceKey]bool, kind *kinds.Kind, section *[]T) {
	if section != nil {
		for _, element := range *section {
			isListed[resourceKey{kind.Name, element.GetName()}] = true
		}
	}
}

// checkReferences refuses a reference to a resource that the manifest deletes.
func (m *Manifest) checkReferences() error {
	hasSection, isListed := m.indexResources()
	for kind := range iterateSectionKinds() {
		for index, element := range m.getElements(kind) {
			for _, target := range element.ListReferences() {
				if hasSection[target.Kind] && !isListed[resourceKey{target.Kind.Name, target.Name}] {
					return fmt.Errorf("%s[%d].%s %q: is not listed in %s", kind.Plural, index, target.Field, target.Name, target.Kind.Plural)
				}
			}
		}
	}
	return nil
}

// followRenames returns m with the references to resources of kind replaced according to newNames.
func (m *Manifest) followRenames(kind *kinds.Kind, newNames map[string]string) *Manifest {
	renamed := *m
	renamed.sections = map[*kinds.Kind]*[]kinds.Element{}
	for sectionKind, elements := range m.sections {
		followed := slices.Clone(*elements)
		for index, element := range followed {
			if following, ok := element.(kinds.FollowingElement); ok {
				followed[index] = following.FollowRenames(kind, newNames)
			}
		}
		renamed.sections[sectionKind] = &followed
	}
	return &renamed
}

// completeElement returns element with the values of current in the fields that it leaves to the cluster.
func completeElement(current, element kinds.Element) kinds.Element {
	if assigned, hasAssignedFields := element.(kinds.AssignedElement); hasAssignedFields {
		return assigned.KeepAssignedFields(current)
	}
	return element
}

// markReferences sets IsReferenced in diffs, which start from m.
func (m *Manifest) markReferences(diffs map[*kinds.Kind]kinds.Diff[kinds.Element]) {
	for kind, diff := range diffs {
		diff.IsReferenced = map[string]bool{}
		diffs[kind] = diff
	}
	for kind := range iterateSectionKinds() {
		deleted := indexByName(diffs[kind].Deleted)
		for _, element := range m.getElements(kind) {
			for _, target := range element.ListReferences() {
				if names := diffs[target.Kind].IsReferenced; names != nil && deleted[element.GetName()] == nil {
					names[target.Name] = true
				}
			}
		}
	}
}

// planSections merges the steps of all sections.
func planSections(diffs map[*kinds.Kind]kinds.Diff[kinds.Element]) (merged kinds.Steps) {
	for kind := range iterateSectionKinds() {
		steps := kind.Section.Plan(diffs[kind])
		merged.BeforePorts = slices.Concat(steps.BeforePorts, merged.BeforePorts)
		merged.BeforeSubnets = slices.Concat(steps.BeforeSubnets, merged.BeforeSubnets)
		merged.AfterSubnets = append(merged.AfterSubnets, steps.AfterSubnets...)
		merged.AfterPorts = append(merged.AfterPorts, steps.AfterPorts...)
		merged.AfterRules = slices.Concat(steps.AfterRules, merged.AfterRules)
	}
	return merged
}
