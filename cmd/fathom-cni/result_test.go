package main

import (
	"testing"

	"github.com/containernetworking/cni/pkg/types"
	current "github.com/containernetworking/cni/pkg/types/100"
	"github.com/stretchr/testify/require"

	agentv1 "fathom.example/fathom/api/fathom/agent/v1"
)

func TestResultHasEachDNSSettingOnce(t *testing.T) {
	var result current.Result
	require.NoError(t, extendResult(&result, &agentv1.Port{AddressConfigurations: []*agentv1.AddressConfiguration{
		{Prefix: "10.0.0.5/24", DnsServers: []string{"10.0.0.1"}, SearchDomain: "a.example", SearchDomains: []string{"a.example", "internal"}},
		{Prefix: "10.0.0.6/24", DnsServers: []string{"10.0.0.1"}, SearchDomains: []string{"b.example"}},
		{Prefix: "fd00::5/64"},
	}}))
	require.Equal(t, types.DNS{Nameservers: []string{"10.0.0.1"}, Search: []string{"a.example", "internal", "b.example"}}, result.DNS)
}
