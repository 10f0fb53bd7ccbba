// Package feature defines the cluster feature version, which selects the
// semantics of writes: the fields that they may have, their validation and their
// defaults. Every log entry states its version, so all builds that can apply an
// entry reach the same state, and the others stop.
package feature

// Version is a cluster feature version. A cluster's version never decreases.
type Version uint32

const (
	// Version1 has the semantics of the first release.
	Version1 Version = 1
	// Version2 has the fields, validation rules and defaults that the second release added.
	Version2 Version = 2
	// Version3 has the commands and fields that the third release added.
	Version3 Version = 3
	// Version4 has the commands, fields and validation rules that the fourth release added.
	Version4 Version = 4
	// Version5 has the kinds, commands and fields that the fifth release added.
	Version5 Version = 5
	// Version6 has every field that released_fields.txt does not list, and the validation rules that release 5 lacks.
	Version6 Version = 6
	// Latest is the highest version that this build supports. A new cluster starts with it.
	Latest = Version6
)
