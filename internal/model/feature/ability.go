package feature

// Ability is something that a port can need from the agent of its host. Agents of an earlier release may remain after the
// cluster's version has risen, and they ignore the fields of a port that they do not know.
//
// To add one, define it here and add its condition to the table of sessioncodec.FindMissingAbility. Waits then refuse such a
// port on an earlier agent. A trace does too, for the packets whose evaluation sets the ability.
type Ability struct {
	// Description completes the sentence "The port needs an agent that supports ...".
	Description string
	// Version is the lowest version of an agent that has the ability.
	Version Version
}

// OutsideAccess is the translation of packets to and from the outside.
var OutsideAccess = &Ability{"public addresses and NAT", Version5}

// Balancing is the work of a backend's host: it admits connections, restores their addresses and checks health.
var Balancing = &Ability{"load balancers", Version5}
