package kinds

import (
	"reflect"

	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// Element is one resource in a file. It is a struct with yaml tags. The JSON encoding of its fields is part of the
// fingerprints in exported files, so a field that is added later needs the tag json:",omitempty".
type Element interface {
	GetName() string
	// Normalize returns the element with the spellings that the API returns. Its error starts with the name of a field.
	Normalize() (Element, error)
	// ListReferences returns the resources that the normalized element names.
	ListReferences() []Reference
}

// FollowingElement is an Element that refers to a subnet or a port, which can be renamed.
type FollowingElement interface {
	Element
	// FollowRenames returns the element with the names that newNames has for the resources of kind.
	FollowRenames(kind *Kind, newNames map[string]string) Element
}

// Reference is a field that has the name of another resource.
type Reference struct {
	Field string
	Kind  *Kind
	Name  string
}

// Diff holds the resources of one section that differ between a tenant and a file.
type Diff[T any] struct {
	Created, Deleted []T
	Updated          []Revision[T]
	// IsReferenced has the names that are in the current references of a section's element that the write does not delete.
	IsReferenced map[string]bool
}

// Revision is a resource before and after an update.
type Revision[T any] struct{ Current, Desired T }

// Steps holds a section's operations by their position in the write. The API validates each operation against the result
// of those before it, so names, prefixes and quota must be released before they are claimed.
type Steps struct {
	// BeforePorts releases what refers to ports or conflicts with subnets. Sections take turns in the reverse order of All.
	BeforePorts []*fathomv1.Operation
	// BeforeSubnets releases what ports have left. Sections take turns in the reverse order of All.
	BeforeSubnets []*fathomv1.Operation
	// AfterSubnets claims what ports refer to. Deleted ports are gone by then.
	AfterSubnets []*fathomv1.Operation
	// AfterPorts claims what refers to ports, and what rules refer to.
	AfterPorts []*fathomv1.Operation
	// AfterRules releases what ports and rules have referred to. Sections take turns in the reverse order of All.
	AfterRules []*fathomv1.Operation
}

// Section is the list under the key Kind.Plural of a file.
type Section struct {
	// ElementType implements Element, and MessageType is the API's form of it.
	ElementType, MessageType reflect.Type
	// Convert returns the normalized element for a message of MessageType.
	Convert func(proto.Message) Element
	Plan    func(Diff[Element]) Steps
}

// NewSection returns the section whose elements are of type E.
func NewSection[M proto.Message, E Element](convert func(M) E, plan func(Diff[E]) Steps) *Section {
	return &Section{
		ElementType: reflect.TypeFor[E](),
		MessageType: reflect.TypeFor[M](),
		Convert:     func(message proto.Message) Element { return convert(message.(M)) },
		Plan: func(diff Diff[Element]) Steps {
			typed := Diff[E]{IsReferenced: diff.IsReferenced}
			for _, element := range diff.Created {
				typed.Created = append(typed.Created, element.(E))
			}
			for _, element := range diff.Deleted {
				typed.Deleted = append(typed.Deleted, element.(E))
			}
			for _, revision := range diff.Updated {
				typed.Updated = append(typed.Updated, Revision[E]{revision.Current.(E), revision.Desired.(E)})
			}
			return plan(typed)
		},
	}
}
