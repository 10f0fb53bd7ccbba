package feature

import (
	"cmp"
	_ "embed"
	"fmt"
	"strings"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

//go:embed released_fields.txt
var releasedFieldTable string

// fieldKey identifies a field as an encoding does, so that renaming the field does not change its version.
type fieldKey struct {
	message protoreflect.FullName
	number  protowire.Number
}

// getReleasedFields returns the first version of each field that a released log entry may have.
var getReleasedFields = sync.OnceValue(func() map[fieldKey]Version {
	versionByField := map[fieldKey]Version{}
	for line := range strings.Lines(releasedFieldTable) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		var name protoreflect.FullName
		var number protowire.Number
		var version Version
		if _, err := fmt.Sscan(line, &name, &number, &version); err != nil {
			panic(fmt.Errorf("released_fields.txt: line %q: %w", line, err))
		}
		versionByField[fieldKey{name.Parent(), number}] = version
	}
	return versionByField
})

// getFieldVersion returns the first version in which a log entry may have the field number of message. A field that
// no release has needs Latest. So a new field stays out of the log, where it would stop the replicas of the previous
// release, until the upgrade is finalized, and its author has nothing to register.
func getFieldVersion(message protoreflect.FullName, number protowire.Number) Version {
	return cmp.Or(getReleasedFields()[fieldKey{message, number}], Latest)
}
