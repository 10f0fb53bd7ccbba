package manifest

import (
	"strings"

	"google.golang.org/protobuf/reflect/protoreflect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
)

// resourceKey names a resource of a tenant. kind is as in Difference.
type resourceKey struct{ kind, name string }

// findTarget returns the existing resource that operation changes or deletes, and the one whose name it introduces.
// Either may have an empty name. The case of every operation is named VERB_KIND.
func findTarget(operation *fathomv1.Operation) (existing, introduced resourceKey) {
	wrapper := operation.ProtoReflect()
	field := wrapper.WhichOneof(wrapper.Descriptor().Oneofs().ByName("kind"))
	if field == nil {
		return existing, introduced
	}
	verb, kind, _ := strings.Cut(string(field.Name()), "_")
	if kind == "tenant" {
		return existing, introduced
	}
	fields := wrapper.Get(field).Message()
	newName := getStringField(fields, "new_name")
	// An update may nest the resource in a field that has the name of its kind.
	if nested := fields.Descriptor().Fields().ByName(protoreflect.Name(kind)); nested != nil && nested.Message() != nil {
		fields = fields.Get(nested).Message()
	}
	if verb == "create" {
		return resourceKey{kind, ""}, resourceKey{kind, getStringField(fields, "name")}
	}
	return resourceKey{kind, getStringField(fields, "name")}, resourceKey{kind, newName}
}

// getStringField returns the trimmed value of a field, or "" if message has no such field.
func getStringField(message protoreflect.Message, name protoreflect.Name) string {
	if field := message.Descriptor().Fields().ByName(name); field != nil {
		return input.Trim(message.Get(field).String())
	}
	return ""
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
