package simulation

import (
	"slices"

	"fathom.example/fathom/internal/agent/core"
)

// verifyPorts requires that each port of a tenant on h is as in some version at or above reportedVersion.
func (o *oracle) verifyPorts(h *host, tenantID, reportedVersion uint64) {
	for _, port := range h.machine.ListPorts() {
		describesPort := func(version *tenantVersion) bool { return version.describesPort(h.id, port) }
		if port.TenantID == tenantID && !slices.ContainsFunc(o.tenants[tenantID][reportedVersion:], describesPort) {
			o.recordViolation("enforcement", "%s reported version %d with the outdated port %+v", h.name,
				reportedVersion, port)
		}
	}
}

func (v *tenantVersion) describesPort(hostID uint64, held *core.Port) bool {
	port := v.ports[held.ID]
	if port == nil || port.HostId != hostID || port.Generation != held.Generation {
		return false
	}
	for _, subnet := range held.Subnets {
		if subnet.Addr().Is4() && subnet.Bits() != subnets[0].Bits()-v.subnetGrowthBits {
			return false
		}
	}
	return port.IpForwarding == held.Message.IpForwarding && slices.Equal(port.addresses, held.Addresses)
}
