package writes

import (
	"testing"

	"github.com/stretchr/testify/require"

	commandv1 "fathom.example/fathom/api/fathom/command/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/apicall"
	"fathom.example/fathom/internal/controller/apierror"
	"fathom.example/fathom/internal/controller/apitest"
	"fathom.example/fathom/internal/controller/machine"
	"fathom.example/fathom/internal/controller/token"
	"fathom.example/fathom/internal/model/feature"
)

func TestCordonBeforeTheReservationRefusesTheWrite(t *testing.T) {
	for _, version := range []feature.Version{feature.Version5, feature.Latest} {
		set := apitest.StartControllerAtVersion(t, version)
		pipeline := newTestPipeline(set)
		ctx := apitest.NewCallContext(t.Context(), token.InitialID)
		saveCommand := func(requestID string, command *commandv1.SystemCommand) {
			apitest.RetryCall(t, func() error {
				_, err := pipeline.WriteSystem(ctx, &fathomv1.UpdateHostRequest{RequestId: requestID}, "", command.CloneVT(), nil)
				return err
			})
		}
		saveCommand("pool", &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_CreateAddressPool{
			CreateAddressPool: &fathomv1.AddressPool{Name: "default", Prefix: "203.0.113.0/24"},
		}})
		saveCommand("host", &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_EnrollHosts{
			EnrollHosts: &fathomv1.EnrollHostsRequest{Hosts: []*fathomv1.HostEnrollment{{Name: "host-1", UnderlayAddress: "192.0.2.1:6081"}}},
		}})
		request := &fathomv1.WriteRequest{Tenant: "acme", RequestId: "boot", Operations: []*fathomv1.Operation{
			{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: []string{"10.0.0.0/24"}}}},
			{Kind: &fathomv1.Operation_CreatePublicAddress{CreatePublicAddress: &fathomv1.PublicAddress{Name: "web"}}},
			{Kind: &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{Name: "web", Host: "host-1"}}},
		}}
		encoded := apicall.MustMarshal(request)
		command := &commandv1.Write{Header: machine.NewHeader("acme", "boot", encoded, token.InitialID), Request: encoded}
		require.True(t, pipeline.resolveHosts(command, request))

		saveCommand("cordon", &commandv1.SystemCommand{Kind: &commandv1.SystemCommand_UpdateHost{
			UpdateHost: &fathomv1.UpdateHostRequest{Name: "host-1", Cordoned: new(true)},
		}})
		write := &pendingWrite{request: request, command: command, featureVersion: version}
		apitest.RetryCall(t, func() error {
			if failure := pipeline.reserveAddresses(ctx, write, set.Tenants[1]); failure != nil {
				return apierror.ConvertWriteError(failure)
			}
			return nil
		})
		require.Contains(t, command.GetHeader().GetRefusal().GetMessage(), "cordoned")
	}
}
