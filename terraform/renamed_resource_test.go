package main

import (
	"fmt"
	"testing"

	"github.com/hashicorp/terraform-plugin-framework/types"
	"github.com/stretchr/testify/require"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

func TestApplyRestoresTheNamesThatAnotherWriterChanged(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	configuration := formatSubnet("main", "10.1.0.0/24") + formatPort("null", "[fathom_subnet.main.name]") + egressRoute
	w.applyConfiguration(configuration)
	expected := w.getPort("db")
	w.runCommand("fathom port update db -t acme --new-name sql && fathom subnet update main -t acme --new-name other")
	require.Contains(t, w.applyInPlace(configuration), "0 added, 3 changed, 0 destroyed")
	require.EqualExportedValues(t, expected, w.getPort("db"))
}

func TestRefreshFindsAPortWhoseRenameDidNotReachTheState(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.applyConfiguration(dualStackPort)
	t.Log("another port has taken the former name")
	w.runCommand("fathom port update db -t acme --new-name sql && fathom port create db -t acme")
	expectedVersion := w.getTenantVersion()
	w.applyInPlace(editText(dualStackPort, `= "db"`, `= "sql"`))
	require.Equal(t, expectedVersion, w.getTenantVersion())
	require.Contains(t, w.runCommand("tofu state show fathom_port.db"), fmt.Sprint("acme/sql/", w.getPort("sql").Id))
}

func TestPortThatIsRenamedAfterThePlanDoesNotCountAsDeleted(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.applyConfiguration(dualStackPort)
	w.runCommand("tofu plan -destroy -out saved.tfplan && fathom port update db -t acme --new-name sql")
	require.Contains(t, w.runFailingApply("saved.tfplan"), `port "db" was renamed to "sql"`)
	w.runCommand("tofu destroy -auto-approve")
	require.Empty(t, w.listPortIDs())
}

func TestSharedListingHasAllPagesAndIsRenewedAfterARename(t *testing.T) {
	w := newWorkspace(t)
	w.runCommand("fathom tenant create acme --subnet 10.0.0.0/16")
	// The first page of a listing has fewer ports.
	for batch := range 3 {
		request := &fathomv1.WriteRequest{Tenant: w.tenant}
		for index := range 400 {
			request.Operations = append(request.Operations, buildPortCreation(&fathomv1.CreatePort{Name: fmt.Sprint("a-", batch, "-", index)}))
		}
		_, err := retryThrottledWrite(t.Context(), w.client, request)
		require.NoError(t, err)
	}
	page, err := w.client.ListPorts(t.Context(), &fathomv1.ListRequest{Tenant: w.tenant})
	require.NoError(t, err)
	require.NotEmpty(t, page.NextPageToken)

	name := "a-0-0"
	values := attributes{"tenant": types.StringValue(w.tenant), "name": types.StringValue(name)}
	values.setID(w.getPort(name).Id)
	port := &managedResource{kind: portKind, provider: &fathomProvider{client: w.client}}
	for _, newName := range []string{"y", "z"} {
		w.runCommand(fmt.Sprintf("fathom port update %s -t acme --new-name %s", name, newName))
		name = newName
		renamed, err := port.findRenamedResource(t.Context(), values)
		require.NoError(t, err)
		require.Equal(t, name, getMessageName(renamed))
	}
	w.runCommand("fathom port delete z -t acme")
	renamed, err := port.findRenamedResource(t.Context(), values)
	require.NoError(t, err)
	require.Nil(t, renamed)
}

func TestHostTokenFindsARenamedPort(t *testing.T) {
	w := newWorkspace(t).withDualStackTenant()
	w.useToken("host", "--host host-1 --tenant acme")
	w.applyConfiguration(dualStackPort)
	w.runCommand("fathom port update db -t acme --new-name sql")
	require.Contains(t, w.runCommand("tofu plan"), "0 to add, 1 to change")
	w.applyInPlace(editText(dualStackPort, `= "db"`, `= "sql"`))
	w.runCommand("fathom port update sql -t acme --new-name postgres && tofu destroy -auto-approve")
	require.Empty(t, w.listPortIDs())
}
