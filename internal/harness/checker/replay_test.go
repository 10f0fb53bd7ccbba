package checker

import (
	"testing"

	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func updateSubnet(request *fathomv1.UpdateSubnet) change {
	return change{operation: &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateSubnet{UpdateSubnet: request}}}
}

func TestSubnetUpdateKeepsTheFieldsThatItOmits(t *testing.T) {
	b := newBuilder(t)
	for index, request := range []*fathomv1.UpdateSubnet{
		{Name: "subnet-1", DnsServers: []string{"10.0.0.11"}},
		{Name: "subnet-1", NewName: "renamed"},
		{Name: "renamed", NewName: "ignored", Prefix: "10.9.0.0/24", UpdateFields: []string{"dns_servers"}},
		{Name: "renamed", SearchDomain: "example.com"},
	} {
		b.write(acme, 100+10*index, updateSubnet(request))
	}
	b.report(1, 200, 5)
	b.deliver(b.send(300), db, gateway)
	result := b.check()
	require.Empty(t, result.Violations)
	require.Empty(t, result.Exemptions)
}
