package core

import (
	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model/external"
)

// encodeAccess returns nil for nil. Every change of an access also puts its port, so the port's host gets it.
func encodeAccess(access *external.Access) *sessionv1.ExternalAccess {
	if access == nil {
		return nil
	}
	message := &sessionv1.ExternalAccess{}
	for _, mapping := range access.Mappings {
		if mapping.IsBlock() {
			message.NatAddress = mapping.Public.AsSlice()
			message.NatFirstPort, message.NatPortCount = uint32(mapping.FirstPort), uint32(mapping.PortCount)
		} else {
			message.PublicAddresses = append(message.PublicAddresses, mapping.Public.AsSlice())
		}
	}
	return message
}
