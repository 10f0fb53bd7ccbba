package manifest

import (
	"cmp"
	"errors"
	"slices"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/kinds"
	"fathom.example/fathom/internal/model/input"
)

// The errors of RecoverPlan.
var (
	ErrOtherContent   = errors.New("it has other content than the file")
	ErrContentUnknown = errors.New("other writes hide whether it had the file's content; compare with --dry-run")
)

// SavedWrite is a write in a tenant's audit log.
type SavedWrite struct {
	Operations []*fathomv1.Operation
	// LaterOperations has those of all later writes, oldest first.
	LaterOperations []*fathomv1.Operation
	// HasFingerprint is set if its request ID has the Fingerprint of the file in question.
	HasFingerprint bool
	// IsUnconditional is set if the write did not require the sections that it changed to be as its plan had read them.
	IsUnconditional bool
}

// MarkOutdatedPorts makes Advance treat the ports that laterOperations change as changed by other writers.
func (p *Plan) MarkOutdatedPorts(laterOperations []*fathomv1.Operation) {
	p.isPortOutdated = map[string]bool{}
	for _, operation := range laterOperations {
		if existing, introduced := findTarget(operation); existing.kind == "port" {
			p.isPortOutdated[existing.name], p.isPortOutdated[introduced.name] = true, true
		}
	}
}

// RecoverPlan returns a plan without operations, for Advance, if write made the tenant match file.
func RecoverPlan(current, file *Manifest, write SavedWrite) (*Plan, error) {
	saved := map[resourceKey]*fathomv1.Operation{}
	for _, operation := range write.Operations {
		existing, introduced := findTarget(operation)
		saved[existing], saved[introduced] = operation, operation
	}
	// existedAfterWrite has the resources that later writes have changed.
	existedAfterWrite := map[resourceKey]bool{}
	for _, operation := range slices.Backward(write.LaterOperations) {
		existing, introduced := findTarget(operation)
		existedAfterWrite[introduced], existedAfterWrite[existing] = false, true
	}
	file.markIndirectChanges(existedAfterWrite)
	plan := &Plan{current: current, isPortKept: map[string]bool{}}
	plan.MarkOutdatedPorts(write.LaterOperations)
	_, kept := keepPortsOfOthers(current, file)
	for _, difference := range kept {
		if saved[resourceKey{"port", difference.Name}] == nil {
			plan.isPortKept[difference.Name] = true
		}
	}
	if write.HasFingerprint {
		return plan, nil
	}
	creations := file.indexCreations()
	isSectionChecked := map[string]bool{}
	for key, operation := range saved {
		if key.name != "" && convertToCreation(operation) != nil && creations[key] == nil {
			return nil, ErrOtherContent
		}
		isSectionChecked[key.kind] = key.kind != "port" && !write.IsUnconditional
	}
	comparison := &Plan{current: current}
	comparison.compareManifests(file.omitHiddenHosts(current, saved))
	var err error
	for _, difference := range comparison.Differences {
		key := resourceKey{difference.Kind, difference.Name}
		existed, hasChanged := existedAfterWrite[key]
		creation := convertToCreation(saved[key])
		differed := !hasChanged || existed != (creations[key] != nil) || creation != nil && !creation.EqualVT(creations[key])
		switch {
		case key.kind == "port" && plan.isPortKept[key.name]:
		case differed && (saved[key] != nil || isSectionChecked[key.kind]):
			return nil, ErrOtherContent
		case differed, existed && creation == nil:
			// Another writer may have changed the resource between the plan and the write, or later.
			err = ErrContentUnknown
		}
	}
	return plan, err
}

// markIndirectChanges adds the resources of m that refer to a changed one, whose deletion or renaming changes them too.
func (m *Manifest) markIndirectChanges(existedAfterWrite map[resourceKey]bool) {
	for kind := range iterateSectionKinds() {
		for _, element := range m.getElements(kind) {
			key := resourceKey{kind.Name, element.GetName()}
			for _, target := range element.ListReferences() {
				if _, hasChanged := existedAfterWrite[key]; !hasChanged && existedAfterWrite[resourceKey{target.Kind.Name, target.Name}] {
					existedAfterWrite[key] = true
				}
			}
		}
	}
}

// omitHiddenHosts returns m without the hosts that a tenant's token cannot see, of the ports that saved has updated.
func (m *Manifest) omitHiddenHosts(current *Manifest, saved map[resourceKey]*fathomv1.Operation) *Manifest {
	visible := *m
	if m.Ports != nil {
		visible.Ports = new(convertEach(*m.Ports, func(port Port) Port {
			if message := current.portMessages[port.Name]; message.GetHost() == "" && message.GetGeneration() > 0 &&
				saved[resourceKey{"port", port.Name}].GetUpdatePort() != nil {
				port.Host = ""
			}
			return port
		}))
	}
	return &visible
}

// convertToCreation returns the creation of the resource that operation defines, or nil if it sets only some fields.
func convertToCreation(operation *fathomv1.Operation) *fathomv1.Operation {
	if update := operation.GetUpdateRule(); slices.Equal(update.GetUpdateFields(), input.RuleFields) {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_CreateRule{CreateRule: update.Rule}}
	}
	if existing, introduced := findTarget(operation); existing.name != "" || introduced.name == "" {
		return nil
	}
	return operation
}

func (m *Manifest) indexCreations() map[resourceKey]*fathomv1.Operation {
	plan := &Plan{}
	diff := manifestDiff{sections: map[*kinds.Kind]kinds.Diff[kinds.Element]{}}
	diff.subnets.Created = *cmp.Or(m.Subnets, new([]Subnet))
	diff.ports.Created = slices.Clone(*cmp.Or(m.Ports, new([]Port)))
	diff.rules.Created = *cmp.Or(m.Rules, new([]Rule))
	for kind, elements := range m.sections {
		diff.sections[kind] = kinds.Diff[kinds.Element]{Created: slices.Clone(*elements)}
	}
	plan.addOperations(diff)
	creations := map[resourceKey]*fathomv1.Operation{}
	for _, operation := range plan.Operations {
		_, introduced := findTarget(operation)
		creations[introduced] = operation
	}
	return creations
}
