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

// A new kind needs its own model here, which shares no code with the product.
func TestReferenceModelKnowsEveryOperation(t *testing.T) {
	t.Parallel()
	cases := (&fathomv1.Operation{}).ProtoReflect().Descriptor().Oneofs().ByName("kind").Fields()
	result := &fathomv1.OperationResult{Resource: &fathomv1.OperationResult_Port{Port: &fathomv1.Port{}}}
	unknownErr := newReplayer(&tenant{}, 1).applyOperation(&fathomv1.Operation{}, result)
	require.Error(t, unknownErr)
	for index := range cases.Len() {
		operation := &fathomv1.Operation{}
		operation.ProtoReflect().Mutable(cases.Get(index))
		require.NotEqual(t, unknownErr, newReplayer(&tenant{}, 1).applyOperation(operation, result), cases.Get(index).Name())
	}
}
