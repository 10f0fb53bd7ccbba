package sessioncodec

import (
	"testing"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
)

func TestCopyPortKeepsEveryField(t *testing.T) {
	port := &sessionv1.Port{
		TenantId: 1, PortId: 2, Generation: 3, BoundVersion: 4, Mac: []byte{5}, Addresses: []*sessionv1.PortAddress{{}},
		IpForwarding: true, MaxBitsPerSecond: 8, MaxPacketsPerSecond: 9, UnderlayMtu: 10, ExternalAccess: &sessionv1.ExternalAccess{NatFirstPort: 1},
		Balancers: []*sessionv1.Balancer{{Id: 1}}, Draining: true,
	}
	fields := port.ProtoReflect().Descriptor().Fields()
	for index := range fields.Len() {
		require.True(t, port.ProtoReflect().Has(fields.Get(index)), "the test must set %s", fields.Get(index).Name())
	}
	require.True(t, port.EqualVT(copyPort(port)))
}

func TestRepeatedDNSSettingsNeverComeFromAnotherTenant(t *testing.T) {
	router := []byte{10, 0, 0, 1}
	require.ErrorContains(t, ExpandPorts([]*sessionv1.Port{
		{TenantId: 1, Addresses: []*sessionv1.PortAddress{{Router: router, SearchDomain: "first.example"}}},
		{TenantId: 2, Addresses: []*sessionv1.PortAddress{{Router: router, RepeatsDns: true}}},
	}), "repeats_dns")
}
