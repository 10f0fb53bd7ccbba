package main

import (
	"context"
	"testing"

	"github.com/hashicorp/terraform-plugin-framework/diag"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
)

func TestCountedPublicAddressIsRemovedWithItsReference(t *testing.T) {
	w := newExclusiveWorkspace(t).withDualStackTenant()
	w.runCommand("fathom address-pool create default --prefix 203.0.113.0/24")
	configure := func(count, reference string) string {
		return `
		resource "fathom_public_address" "web" {
			count  = ` + count + `
			tenant = "acme"
			name   = "web"
		}` + formatBlueAndGreenPorts("public_addresses = "+reference, "")
	}
	const reference = "fathom_public_address.web[*].name"
	w.applyConfiguration(configure("1", reference))
	w.writeFile("main.tf", configure("0", reference))
	w.runCommand("tofu plan")

	t.Log("the file of that plan does not apply to one that keeps the reference")
	w.requireFailure(configure("0", `concat(["web"], `+reference+`)`), "is in use")
	require.NotEmpty(t, w.getPort("blue").PublicAddresses)

	w.applyInPlace(configure("0", reference))
	require.NotContains(t, w.runCommand("fathom public-address list --tenant acme"), "203.0.113")
}

// delayedPortReader calls afterRead between GetPort and its return.
type delayedPortReader struct {
	fathomv1connect.NetworkServiceClient
	afterRead func()
}

func (r delayedPortReader) GetPort(ctx context.Context, request *fathomv1.GetRequest) (*fathomv1.Port, error) {
	defer r.afterRead()
	return r.NetworkServiceClient.GetPort(ctx, request)
}

// memoryPrivateState is the private state of a resource outside Terraform.
type memoryPrivateState map[string][]byte

func (s memoryPrivateState) GetKey(_ context.Context, key string) ([]byte, diag.Diagnostics) {
	return s[key], nil
}

func (s memoryPrivateState) SetKey(_ context.Context, key string, value []byte) diag.Diagnostics {
	s[key] = value
	return nil
}

func TestRenamedReferrerIsNotTakenForTheAbsenceOfItsTarget(t *testing.T) {
	w := newExclusiveWorkspace(t).withDualStackTenant()
	w.runCommand("fathom address-pool create default --prefix 203.0.113.0/24 && fathom public-address create web -t acme")
	w.runCommand("fathom port create blue -t acme --public-address web")
	result := outcome{private: memoryPrivateState{}, diagnostics: new(diag.Diagnostics)}
	result.savePrivate(t.Context(), referrersKey, []referrer{{ID: w.getPort("blue").Id, Name: "blue"}})
	w.client.NetworkServiceClient = delayedPortReader{w.client.NetworkServiceClient, func() {
		w.runCommand("fathom port update blue -t acme --new-name green")
	}}
	r := &managedResource{provider: &fathomProvider{client: w.client}, kind: publicAddressKind}
	values := attributes{"tenant": types.StringValue(w.tenant), "name": types.StringValue("web")}
	_, err := r.sendDeletion(t.Context(), r.newWriteRequest(values, r.kind.buildDeletion("web")), values, result)
	require.ErrorIs(t, err, errReferrerChanged)
	require.Error(t, ignoreNotFound(err))
}
