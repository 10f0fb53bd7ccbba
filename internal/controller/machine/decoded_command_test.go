package machine

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestReusedCommandKeepsNothingOfEarlierEntries(t *testing.T) {
	fullRequest := &fathomv1.WriteRequest{
		Tenant: "acme", RequestId: "1", ExpectedVersion: new(uint64(3)), ExpectedTenantId: 4,
		Operations: []*fathomv1.Operation{newPortCreation("a", "host-1"), newPortDeletion("b")},
	}
	largeRequest := &fathomv1.WriteRequest{Tenant: strings.Repeat("a", maxPooledRequestSize)}
	newWrite := func(request *fathomv1.WriteRequest, write *commandv1.Write) *commandv1.Write {
		write.Request, _ = request.MarshalVT()
		return write
	}
	full := newWrite(fullRequest, &commandv1.Write{
		Header: &commandv1.Header{
			Key: []byte("key"), ContentHash: 1, TokenId: 2, Refusal: &fathomv1.WriteError{Message: "refused"},
			EarliestSendClockMs: new(int64(5)), FormerKey: []byte("former"), FormerContentHash: 6,
		},
		TokenTenantId: 7, HostIds: map[string]uint64{"host-1": 8}, RegistryIndex: 9, TokenHostId: 10,
		AuthenticationIndex: new(uint64(11)), DiscardedGeneration: 12, ReservedAddresses: []*commandv1.ReservedAddress{{}},
	})
	empty := &commandv1.Write{Header: &commandv1.Header{}}
	large := newWrite(largeRequest, &commandv1.Write{Header: &commandv1.Header{}})

	var decoded decodedCommand
	for _, expected := range []*commandv1.TenantCommand{
		{FeatureVersion: 5, Writes: []*commandv1.Write{full, full}, HostBarrier: &commandv1.HostBarrier{HostId: 1}},
		{Writes: []*commandv1.Write{empty}, SettledDepartures: &commandv1.SettledDepartures{Epoch: 1}},
		{Writes: []*commandv1.Write{large, empty, full}},
		{Writes: []*commandv1.Write{full, large, empty}},
		{},
	} {
		encoded, err := expected.MarshalVT()
		require.NoError(t, err)
		require.NoError(t, decoded.UnmarshalVT(encoded))
		require.True(t, proto.Equal(expected, &decoded.TenantCommand), "decoded %v, expected %v", &decoded.TenantCommand, expected)
		require.Len(t, decoded.requests, len(expected.Writes))
		for index, write := range expected.Writes {
			var expectedRequest fathomv1.WriteRequest
			require.NoError(t, expectedRequest.UnmarshalVT(write.Request))
			require.True(t, proto.Equal(&expectedRequest, decoded.requests[index]), "request %d", index)
		}
		decoded.reset()
	}
	require.Error(t, decoded.UnmarshalVT([]byte{writesField<<3 | 2, 5, 0}), "a truncated write")
}
