package core

import (
	"net/netip"
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/balancer"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/namequery"
)

func TestBalancerNamesResolveOnlyInTheirTenant(t *testing.T) {
	f := newNamesFixture(t, 0)
	address := netip.MustParseAddr("10.0.0.100")
	f.Commit(tenantID, resource.WrapMutation(resource.NewPut(balancer.Kind, tenantID+40<<8, &model.Balancer{Address: address, Label: "db"})))
	addressQuestion := namequery.Question{Type: namequery.TypeIPv4, Kind: namequery.KindBalancer, Label: "db"}
	for question, expected := range map[namequery.Question]namequery.Answer{
		addressQuestion:  {Addresses: []netip.Addr{address}},
		databaseQuestion: {Addresses: []netip.Addr{serverAddress}},
		{Type: namequery.TypeIPv6, Kind: namequery.KindBalancer, Label: "db"}:     {},
		{Type: namequery.TypeIPv4, Kind: namequery.KindBalancer, Label: "client"}: {Status: namequery.StatusNotFound},
		{Type: namequery.TypeReverse, Address: address}:                           {Kind: namequery.KindBalancer, Label: "db"},
	} {
		require.Equal(t, expected, f.resolveName(question, nil), "%+v", question)
	}
	require.Equal(t, namequery.StatusNotFound, f.resolveName(addressQuestion, func(header *geneve.Header) {
		header.TenantID, header.Source.PortID = otherTenantID, otherTenantID+clientOffset
	}).Status)
}
