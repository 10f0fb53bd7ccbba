// Package conditional lets a client use a new field of a write if the cluster has it, and do without it during an upgrade.
package conditional

import (
	"strings"

	"connectrpc.com/connect"

	"fathom.example/fathom/internal/model/feature"
)

// IsUnsupportedField reports whether err refuses a field that the controller or the cluster's feature version lacks.
func IsUnsupportedField(err error) bool {
	switch connect.CodeOf(err) {
	case connect.CodeFailedPrecondition:
		return strings.Contains(err.Error(), "requires feature version")
	case connect.CodeInvalidArgument:
		return strings.Contains(err.Error(), feature.ErrUnknownField.Error())
	default:
		return false
	}
}
