package manifest

import (
	"cmp"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
)

// resourceKey names a resource of a tenant. kind is as in Difference.
type resourceKey struct{ kind, name string }

// findTarget returns the existing resource that operation changes or deletes, and the one whose name it introduces.
// Either may have an empty name.
func findTarget(operation *fathomv1.Operation) (existing, introduced resourceKey) {
	for _, names := range []struct{ kind, existing, introduced string }{
		{
			"subnet", cmp.Or(operation.GetUpdateSubnet().GetName(), operation.GetDeleteSubnet().GetName()),
			cmp.Or(operation.GetCreateSubnet().GetName(), operation.GetUpdateSubnet().GetNewName()),
		},
		{
			"port",
			cmp.Or(operation.GetUpdatePort().GetName(), operation.GetMovePort().GetName(), operation.GetDeletePort().GetName()),
			operation.GetCreatePort().GetName(),
		},
		{
			"rule", cmp.Or(operation.GetUpdateRule().GetRule().GetName(), operation.GetDeleteRule().GetName()),
			operation.GetCreateRule().GetName(),
		},
		{
			"route", cmp.Or(operation.GetUpdateRoute().GetName(), operation.GetDeleteRoute().GetName()),
			operation.GetCreateRoute().GetName(),
		},
	} {
		if names.existing != "" || names.introduced != "" {
			return resourceKey{names.kind, input.Trim(names.existing)}, resourceKey{names.kind, input.Trim(names.introduced)}
		}
	}
	return existing, introduced
}

// addExpectedIDs makes the first operation on each existing resource fail if another one has taken its name.
func (p *Plan) addExpectedIDs() {
	isNamed := map[resourceKey]bool{}
	for _, operation := range p.Operations {
		existing, introduced := findTarget(operation)
		if !isNamed[existing] {
			operation.ExpectedId = p.current.resourceIDs[existing]
		}
		isNamed[existing], isNamed[introduced] = true, true
	}
}
