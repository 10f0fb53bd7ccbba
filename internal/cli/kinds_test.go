package cli

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/reflect/protoreflect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/api/fathom/v1/fathomv1connect"
	"fathom.example/fathom/client"
	"fathom.example/fathom/internal/cli/kinds"
	"fathom.example/fathom/internal/controller/kinds/kindstest"
)

// The tests of this file run for every kind and every operation of the API, so a new kind gets them by adding its samples
// to package kindstest.

func findKind(t *testing.T, name string) *kinds.Kind {
	index := slices.IndexFunc(kinds.All, func(kind *kinds.Kind) bool { return kind.Name == name })
	require.NotEqual(t, -1, index, "kinds.All lacks %s", name)
	return kinds.All[index]
}

// formatFlags returns the flags that set the fields of message. A flag has the name of its field, or the singular of it.
func formatFlags(t *testing.T, command *cobra.Command, message protoreflect.Message) (flags string) {
	for field, value := range message.Range {
		if field.Message() != nil && !field.IsList() {
			flags += formatFlags(t, command, value.Message())
			continue
		}
		name := kinds.FormatForCommandLine(string(field.Name()))
		if name == "name" {
			flags += " " + value.String()
			continue
		}
		names := []string{name, strings.TrimSuffix(name, "s"), strings.TrimSuffix(name, "es")}
		index := slices.IndexFunc(names, func(name string) bool { return command.Flag(name) != nil })
		require.NotEqual(t, -1, index, "%s has no flag for %s", command.CommandPath(), field.FullName())
		if !field.IsList() {
			flags += fmt.Sprintf(" --%s=%s", names[index], value)
			continue
		}
		for elementIndex := range value.List().Len() {
			flags += fmt.Sprintf(" --%s=%s", names[index], value.List().Get(elementIndex))
		}
	}
	return flags
}

// listResources returns the resources of kind in tenant, without the fields that a copy of them does not have in common.
func listResources(t *testing.T, kind *kinds.Kind, tenant string) []any {
	list := requireSuccess(t, kinds.FormatForCommandLine(kind.Name)+" list -t "+tenant, "{}")[kind.Plural].([]any)
	for _, resource := range list {
		maps.DeleteFunc(resource.(map[string]any), func(field string, _ any) bool {
			return slices.Contains([]string{"id", "tenant", "tenant_id", "generation", "bound_version"}, field) ||
				slices.Contains([]string{"address", "public_ip_addresses", "nat_block"}, field)
		})
	}
	return list
}

func applyWithForce(t *testing.T, content string) []any {
	return runCommand(t, "apply --force -f - -o json", content).requireFields(t, 0, "{}")["changes"].([]any)
}

func openClient(t *testing.T, token string) *client.Client {
	config, err := client.LoadConfig("")
	require.NoError(t, err)
	if token != "" {
		config.Token = token
	}
	fathom, err := client.New(config)
	require.NoError(t, err)
	t.Cleanup(fathom.Close)
	return fathom
}

func TestEveryOperationPassesThroughTokensCommandsAndFiles(t *testing.T) {
	startCluster(t)
	requireSuccess(t, "address-pool create public --prefix 198.18.0.0/16", "{}")
	operator := openClient(t, "")
	scheduler := openClient(t, requireSuccess(t, "token create scheduler --scheduler", "{}")["secret"].(string))
	for index, sample := range kindstest.ListSamples() {
		t.Run(sample.Name, func(t *testing.T) {
			tenant := fmt.Sprint("tenant-", index)
			_, err := operator.Write(t.Context(), &fathomv1.WriteRequest{Tenant: tenant, Operations: kindstest.ListSetupOperations()})
			require.NoError(t, err)
			verb, kindName, _ := strings.Cut(sample.Name, "_")
			request := &fathomv1.WriteRequest{Tenant: tenant, Operations: []*fathomv1.Operation{sample.Operation}, DryRun: true}
			owner := openClient(t, requireSuccess(t, "token create "+tenant+" -t "+tenant, "{}")["secret"].(string))
			for fathom, isAllowed := range map[*client.Client]bool{owner: sample.AllowsTenantToken, scheduler: kindName == "port"} {
				_, err = fathom.Write(t.Context(), request)
				require.Equal(t, isAllowed, connect.CodeOf(err) != connect.CodePermissionDenied, err)
			}
			if kindName == "tenant" {
				return
			}
			kind := findKind(t, kindName)
			response, err := operator.Write(t.Context(), request)
			require.NoError(t, err)
			_, resource := getOneofField(response.Results[0])
			expectedFields, err := json.Marshal(resource)
			require.NoError(t, err)

			words := []string{kinds.FormatForCommandLine(kindName), verb}
			command, _, err := NewRootCommand().Find(words)
			require.NoError(t, err)
			require.Equal(t, verb, command.Name())
			line := strings.Join(words, " ") + formatFlags(t, command, sample.Operation.ProtoReflect()) + " -t " + tenant
			requireSuccess(t, line+" --dry-run", string(expectedFields))
			requireFilesCarryChange(t, kind, tenant, sample.AllowsTenantToken, func() { requireSuccess(t, line, "{}") })
		})
	}
}

// requireFilesCarryChange checks that apply can copy the tenant after change, and can revert change if isRevertible.
func requireFilesCarryChange(t *testing.T, kind *kinds.Kind, tenant string, isRevertible bool, change func()) {
	exportBefore, resourcesBefore := runCommand(t, "tenant export "+tenant, "").stdout, listResources(t, kind, tenant)
	change()
	exportAfter, resourcesAfter := runCommand(t, "tenant export "+tenant, "").stdout, listResources(t, kind, tenant)
	require.NotEqual(t, resourcesBefore, resourcesAfter)
	require.Empty(t, applyWithForce(t, exportAfter))
	applyWithForce(t, strings.Replace(exportAfter, tenant, tenant+"-copy", 1))
	require.Equal(t, resourcesAfter, listResources(t, kind, tenant+"-copy"), "the copy")
	// A file keeps the operator's settings that it omits.
	if isRevertible {
		applyWithForce(t, exportBefore)
		require.Equal(t, resourcesBefore, listResources(t, kind, tenant), "the reverted tenant")
	}
}

func TestEveryKindHasColumnsReadsAndAQuotaFlag(t *testing.T) {
	startCluster(t)
	requireSuccess(t, "address-pool create public --prefix 198.18.0.0/16", "{}")
	_, err := openClient(t, "").Write(t.Context(), &fathomv1.WriteRequest{Tenant: "acme", Operations: kindstest.ListSetupOperations()})
	require.NoError(t, err)
	require.Len(t, kinds.All, len(kindstest.ListKindNames()))
	for index, name := range kindstest.ListKindNames() {
		kind, noun := findKind(t, name), kinds.FormatForCommandLine(name)
		resource := requireSuccess(t, noun+" get old -t acme", `{"name": "old"}`)
		require.Subset(t, slices.Collect(maps.Keys(resource)), strings.Fields(kind.Columns))
		requireTable(t, noun+" list -t acme", `(?m)^old `)
		requireFailure(t, noun+" get new -t acme", 1, "no such "+name)
		requireSuccess(t, "tenant get acme", fmt.Sprintf(`{"%s_count": %d}`, name, len(listResources(t, kind, "acme"))))
		quota := requireSuccess(t, fmt.Sprintf("tenant update acme --%s %d", getQuotaFlag(kind), 7+index), "{}")["quota"]
		require.EqualValues(t, 7+index, quota.(map[string]any)["max_"+kind.Plural])
	}
}

// olderNetworkService is a controller whose release has only subnets.
type olderNetworkService struct {
	fathomv1connect.NetworkServiceClient
	otherCode connect.Code
}

func (olderNetworkService) ListSubnets(context.Context, *fathomv1.ListRequest) (*fathomv1.ListSubnetsResponse, error) {
	return &fathomv1.ListSubnetsResponse{Subnets: []*fathomv1.Subnet{{Name: "main"}}}, nil
}

func (s olderNetworkService) ListRules(context.Context, *fathomv1.ListRequest) (*fathomv1.ListRulesResponse, error) {
	return nil, connect.NewError(s.otherCode, nil)
}

// A file without that kind would delete its resources when it is applied.
func TestExportFailsIfAKindCannotBeListed(t *testing.T) {
	all := kinds.All
	kinds.All = []*kinds.Kind{kinds.Rule, kinds.Subnet}
	defer func() { kinds.All = all }()
	r := &tenantReader{}
	for _, code := range []connect.Code{connect.CodeUnimplemented, connect.CodeUnavailable} {
		r.client = &client.Client{NetworkServiceClient: olderNetworkService{otherCode: code}}
		_, err := r.listResourcesExceptPorts(t.Context())
		require.Equal(t, code, connect.CodeOf(err))
	}
}
