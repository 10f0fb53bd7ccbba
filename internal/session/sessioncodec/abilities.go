package sessioncodec

import (
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model/feature"
)

// portAbilities has an element for each part of a port that a supported agent may ignore, with the result that the port does
// not work as the API says.
var portAbilities = []struct {
	ability    *feature.Ability
	isRequired func(*sessionv1.Port) bool
}{
	{feature.OutsideAccess, func(port *sessionv1.Port) bool { return port.ExternalAccess != nil }},
	{feature.Balancing, func(port *sessionv1.Port) bool { return len(port.Balancers) > 0 }},
}

// FindMissingAbility returns an ability that port needs and an agent of agentVersion lacks, or nil.
func FindMissingAbility(port *sessionv1.Port, agentVersion feature.Version) *feature.Ability {
	for _, entry := range portAbilities {
		if agentVersion < entry.ability.Version && entry.isRequired(port) {
			return entry.ability
		}
	}
	return nil
}
