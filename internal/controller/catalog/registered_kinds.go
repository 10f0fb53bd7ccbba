package catalog

import (
	"iter"
	"math"
	"reflect"
	"strings"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/kinds"
	"fathom.example/fathom/internal/controller/kinds/public"
	"fathom.example/fathom/internal/controller/kinds/route"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/resource"
)

// The order of the kinds decides which of two invalid quotas a stored refusal names, so a new kind comes last.
func init() {
	registerOperations(resource.Tenant, tenantOperations)
	for _, kind := range []kinds.Kind{subnetKind, portKind, ruleKind, route.Kind, public.AddressKind, public.NATKind, balancerKind} {
		registerKind(kind)
	}
}

type registeredKind struct {
	kinds.Kind
	// indexOffset selects the element of tenantUsage.indexes, if the kind has BuildIndex.
	indexOffset int
}

type registeredOperation struct {
	kinds.Operation
	kind resource.KindID
}

// These are not changed after initialization.
var (
	registeredKinds  []*registeredKind
	kindsByID        [math.MaxUint8 + 1]*registeredKind
	kindsByMessage   = map[reflect.Type]*registeredKind{}
	operationsByType = map[reflect.Type]*registeredOperation{}
	indexedKindCount int
)

func registerKind(kind kinds.Kind) {
	registered := &registeredKind{kind, indexedKindCount}
	if kind.BuildIndex != nil {
		indexedKindCount++
	}
	registeredKinds = append(registeredKinds, registered)
	kindsByID[kind.ID], kindsByMessage[reflect.TypeOf(kind.Message)] = registered, registered
	registerOperations(kind.ID, kind.Operations)
}

func registerOperations(kind resource.KindID, operations []kinds.Operation) {
	for _, operation := range operations {
		operationsByType[operation.Type] = &registeredOperation{operation, kind}
	}
}

// newBuiltinOperation is kinds.NewOperation for tenants, subnets, ports and rules. They share the allocation of addresses
// and tags, so they are part of this package and see the whole write.
func newBuiltinOperation[Case any](
	policy kinds.Policy, execute func(*write, Case) (*fathomv1.OperationResult, error),
) kinds.Operation {
	return kinds.NewOperation(policy, func(w kinds.Write, operation Case) (*fathomv1.OperationResult, error) {
		return execute(w.(*write), operation)
	})
}

// findOperation returns nil for an empty operation.
func findOperation(operation *fathomv1.Operation) *registeredOperation {
	return operationsByType[reflect.TypeOf(operation.GetKind())]
}

// iterateEnabledKinds yields the kinds that exist in version. The result of a write is stored, so it must not mention a
// kind that a replica of the previous release does not know.
func iterateEnabledKinds(version feature.Version) iter.Seq[*registeredKind] {
	return func(yield func(*registeredKind) bool) {
		for _, kind := range registeredKinds {
			if kind.ID.GetFeatureVersion() <= version && !yield(kind) {
				return
			}
		}
	}
}

// formatEnabledKinds returns a phrase such as "subnet, port or rule".
func formatEnabledKinds(version feature.Version) string {
	var names []string
	for kind := range iterateEnabledKinds(version) {
		names = append(names, kind.ID.String())
	}
	return strings.Join(names[:len(names)-1], ", ") + " or " + names[len(names)-1]
}

// RequiresOperator reports whether a tenant's token may not submit operation. That is so unless its kind allows it.
// It is false for an empty operation, which Write refuses as invalid.
func RequiresOperator(operation *fathomv1.Operation) bool {
	if operation.GetKind() == nil {
		return false
	}
	registered := findOperation(operation)
	return registered == nil || registered.AllowsTenantToken == nil || !registered.AllowsTenantToken(operation)
}

// EnlargesReplica reports whether operation must be refused while replicas are at their memory limit. That is so unless
// its kind exempts it. It is false for an empty operation, which Write refuses as invalid.
func EnlargesReplica(operation *fathomv1.Operation) bool {
	if operation.GetKind() == nil {
		return false
	}
	registered := findOperation(operation)
	return registered == nil || registered.IsExemptFromMemoryLimit == nil || !registered.IsExemptFromMemoryLimit(operation)
}
