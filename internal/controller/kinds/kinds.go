// Package kinds defines what the catalog needs to know about a kind of tenant resource. Each package below it has one
// kind, and catalog/registered_kinds.go lists them.
//
// A kind's code runs in the replicated state machine. Its results and its refusals, which are stored too, may depend
// only on the state and the operation. Once released, they may change only with a new feature version.
package kinds

import (
	"iter"
	"reflect"

	"google.golang.org/protobuf/proto"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/resource"
)

// Kind is a kind of named resource that belongs to a tenant.
type Kind struct {
	// ID is registered by the kind's package below internal/model, together with its name and feature version.
	ID resource.KindID
	// Plural is in snake_case, as in the API's fields.
	Plural string
	// Message is a nil pointer of the type that Describe returns.
	Message proto.Message
	// Describe returns the API's form of an existing resource.
	Describe func(View, Entry) proto.Message
	// Count returns the number of the tenant's resources, in constant time.
	Count func(View) int
	// SelectCountField returns the field that reports Count.
	SelectCountField func(*fathomv1.Tenant) *uint32
	Quota            Quota
	Operations       []Operation

	// BuildIndex is optional. It derives what only controllers need from a new or loaded tenant. Operations keep the
	// result current, and revert their changes to it with Write.OnRollback.
	BuildIndex func(*model.Tenant) any
	// ListReferences is required if an operation calls Write.CountReference. It yields the target of each such reference
	// that the tenant's resources of this kind hold, because a snapshot does not store the counts.
	ListReferences func(*model.Tenant) iter.Seq[uint64]
}

// Quota limits the number of one tenant's resources of a kind.
type Quota struct {
	// Max is the highest limit that an operator can set.
	Default, Max uint32
	// SelectField returns the field that sets and reports the limit.
	SelectField func(*fathomv1.Quota) *uint32
	// SelectStoredField is nil for a kind with the generic encoding, whose limit is in TenantSettings.KindQuotas.
	SelectStoredField func(*statev1.TenantSettings) *uint32
}

// Entry identifies an existing resource.
type Entry struct {
	ID   uint64
	Name string
}

// View reads one tenant. During a write it includes the effect of the operations so far.
type View interface {
	// GetReplica returns the tenant's replicated state, for reading only.
	GetReplica() *model.Tenant
	// GetIndex returns the result of the kind's BuildIndex.
	GetIndex(kind resource.KindID) any
	// GetName returns the name of one of the tenant's resources, or "" if it does not exist.
	GetName(kind resource.KindID, id uint64) string
}

// Write is a write to one tenant. If an operation fails, or the write is a dry run, the catalog reverts the effect of
// every method. Each error is an *input.Error that names the field and the value.
type Write interface {
	View
	// GetFeatureVersion returns the version whose validation and defaults apply.
	GetFeatureVersion() feature.Version
	// Create checks the "name" field and the quota, and returns the entry of the new resource. The caller must put the
	// resource before it creates another, because that consumes the ID.
	Create(kind resource.KindID, name string) (Entry, error)
	// Find returns the entry for the "name" field, and checks the operation's expected_id.
	Find(kind resource.KindID, name string) (Entry, error)
	// Delete frees the name of a resource, unless a counted reference to it exists. The caller also applies the mutation.
	Delete(kind resource.KindID, entry Entry) error
	// FindReference returns the ID of the resource that field names.
	FindReference(kind resource.KindID, field, name string) (uint64, error)
	// CountReference adds (delta 1) or removes (delta -1) a reference that prevents the deletion of targetID.
	CountReference(targetID uint64, delta int32)
	// CheckNextHopID compares id with the operation's expected_next_hop_id. The catalog refuses an operation that has
	// that field but does not call this method.
	CheckNextHopID(id uint64) error
	// TakeReservedAddress returns the next of the addresses that the system shard has reserved for the write, or nil.
	TakeReservedAddress() *commandv1.ReservedAddress
	// Mutate changes the replica. A mutation that the replica refuses is a defect, and panics.
	Mutate(mutation *statev1.Mutation)
	// OnRollback adds a step to the write's undo log.
	OnRollback(step func())
}

// Operation implements one case of fathomv1.Operation.
type Operation struct {
	// Type is that of the operation's field Kind.
	Type    reflect.Type
	Execute func(Write, *fathomv1.Operation) (*fathomv1.OperationResult, error)
	Policy
}

// Policy says when a controller admits an operation. A nil function is false, so the zero value is the strictest policy.
type Policy struct {
	// AllowsTenantToken reports whether a tenant's own token may submit the operation. An operator always may.
	AllowsTenantToken func(*fathomv1.Operation) bool
	// IsExemptFromMemoryLimit reports whether the operation is accepted although replicas are at their memory limit.
	// It must be false for an operation that can make a replica grow without bound.
	IsExemptFromMemoryLimit func(*fathomv1.Operation) bool
}

// MatchAll is a function of Policy that is true for every operation.
func MatchAll(*fathomv1.Operation) bool { return true }

// The usual policies of a tenant's own resources.
var (
	// GrowthPolicy is for an operation that may enlarge the replicas.
	GrowthPolicy = Policy{AllowsTenantToken: MatchAll}
	// NoGrowthPolicy is for a deletion, and for an update of a resource that has a bounded, small size.
	NoGrowthPolicy = Policy{AllowsTenantToken: MatchAll, IsExemptFromMemoryLimit: MatchAll}
)

// NewOperation returns the operation for the case Case, such as *fathomv1.Operation_CreatePort.
func NewOperation[Case any](policy Policy, execute func(Write, Case) (*fathomv1.OperationResult, error)) Operation {
	return Operation{
		Type: reflect.TypeFor[Case](),
		Execute: func(w Write, operation *fathomv1.Operation) (*fathomv1.OperationResult, error) {
			return execute(w, any(operation.Kind).(Case))
		},
		Policy: policy,
	}
}
