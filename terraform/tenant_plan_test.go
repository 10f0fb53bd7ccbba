package main

import (
	"testing"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"github.com/stretchr/testify/require"
)

func TestValidationIgnoresConflictsAmongListedResources(t *testing.T) {
	newResource := func(kind *resourceKind, name string, values attributes) tenantResource {
		values["name"] = types.StringValue(name)
		return tenantResource{kindName: kind.name, name: name, id: 1, creation: kind.buildCreation(values)}
	}
	newPort := func(name, address string) tenantResource {
		return newResource(portKind, name, attributes{"addresses": types.ListValueMust(types.StringType, []attr.Value{types.StringValue(address)})})
	}
	newPrefix := func(kind *resourceKind, name, prefix string) tenantResource {
		return newResource(kind, name, attributes{"prefix": types.StringValue(prefix)})
	}
	validateCreation := func(created tenantResource) error {
		return tenantPlan{
			name: "acme",
			current: []tenantResource{
				newResource(tenantKind, "acme", attributes{}), newPrefix(subnetKind, "main", "10.0.0.0/24"),
				newPrefix(routeKind, "peer", "10.2.0.0/25"),
				newPort("deleted", "10.0.0.9"), newPort("successor", "10.0.0.9"), newPort("in-deleted-subnet", "10.1.0.9"),
			},
			entries: []recordEntry{
				{Kind: created.kindName, Planned: resourceIdentity{Tenant: "acme", Name: created.name}, Creation: created.creation},
			},
		}.validateResult(actionDelete)
	}
	require.NoError(t, validateCreation(newPort("db", "10.0.0.10")))
	require.ErrorContains(t, validateCreation(newPort("db", "10.0.0.9")), `port "db"`)
	require.ErrorContains(t, validateCreation(newPrefix(subnetKind, "new", "10.2.0.0/24")), `route "peer"`)
}
