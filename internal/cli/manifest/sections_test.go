package manifest

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/cli/kinds"
	"fathom.example/fathom/internal/controller/catalog"
)

// widget is the element of a section that exists only in tests. Its message is a Host, and its operations are those of
// tenants, which no other section uses.
type widget struct {
	Name   string `yaml:"name"`
	Subnet string `yaml:"subnet"`
}

func (w widget) GetName() string                   { return w.Name }
func (w widget) Normalize() (kinds.Element, error) { return w, nil }

func (w widget) ListReferences() []kinds.Reference {
	return []kinds.Reference{{Field: "subnet", Kind: kinds.Subnet, Name: w.Subnet}}
}

func planWidgets(widgets kinds.Diff[widget]) (steps kinds.Steps) {
	for range widgets.Created {
		steps.AfterSubnets = append(steps.AfterSubnets, &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateTenant{}})
	}
	for range widgets.Deleted {
		steps.AfterRules = append(steps.AfterRules, &fathomv1.Operation{Kind: &fathomv1.Operation_DeleteTenant{}})
	}
	return steps
}

// registerWidgets adds the section until the test ends, so the test must not be parallel.
func registerWidgets(t *testing.T) {
	all := kinds.All
	t.Cleanup(func() { kinds.All = all })
	convert := func(host *fathomv1.Host) widget { return widget{host.Name, "main"} }
	kinds.All = append(slices.Clone(all), &kinds.Kind{Name: "widget", Plural: "widgets", Section: kinds.NewSection(convert, planWidgets)})
}

func exportWidgets(names ...string) *Manifest {
	resources := convertEach(names, func(name string) proto.Message { return &fathomv1.Host{Name: name} })
	exported := FromResources(&fathomv1.Tenant{Name: "acme", Id: 257}, append(resources, &fathomv1.Subnet{Name: "main", Prefix: "10.0.0.0/8"}))
	exported.AddBaseline()
	return exported
}

func TestRegisteredSectionIsExportedAndProtectedFromOtherWriters(t *testing.T) {
	registerWidgets(t)
	exported := formatYAML(t, exportWidgets("a"))
	require.Regexp(t, `(?s)routes: \[\]\n.*widgets:\n  - name: a\n    subnet: main\nexported: .*sections:\s+\{.*widget: sha256-.*end: true\n$`, exported)
	edited := mustParse(t, strings.Replace(exported, "name: a\n", "name: b\n", 1))
	plan, err := ComputeSafePlan(exportWidgets("a"), edited)
	require.NoError(t, err)
	require.Equal(t, []Difference{{"create", "widget", "b", "subnet: main"}, {"delete", "widget", "a", ""}}, plan.Differences)
	require.True(t, plan.IsValidFor(exportWidgets("a")))
	require.False(t, plan.IsValidFor(exportWidgets("a", "c")))
	require.Equal(t, exportWidgets("b").Exported, plan.Advance(edited, 257, nil))
	require.Equal(t, exportWidgets("a").Exported.Sections, edited.Exported.Sections, "Advance has changed its argument")

	_, err = ComputeSafePlan(exportWidgets("a", "c"), edited)
	require.ErrorContains(t, err, "delete widget c")
	plan, err = ComputeSafePlan(exportWidgets("a"), mustParse(t, "{tenant: acme, routes: []}"))
	require.NoError(t, err)
	require.Empty(t, plan.Operations, "an omitted section must be left alone")
}

func TestRegisteredSectionIsValidatedAndOrdered(t *testing.T) {
	registerWidgets(t)
	for text, message := range map[string]string{
		"widgets: [{name: a, other: b}]":                  "widgets[0].other: unknown field",
		"widgets: [{name: a}, {name: a}]":                 `widgets[1].name "a": is listed twice`,
		"widgets: [{name: a, subnet: main}], subnets: []": `widgets[0].subnet "main": is not listed in subnets`,
	} {
		file, err := Parse(strings.NewReader("{tenant: acme, " + text + "}"))
		if err == nil {
			_, err = ComputePlan(nil, file)
		}
		require.ErrorContains(t, err, message)
	}
	plan, err := ComputePlan(exportWidgets("a"), mustParse(t, `{tenant: acme, widgets: [{name: b, subnet: new}], ports: [{name: web}],
		subnets: [{name: new, prefix: "fd00::/64"}], rules: [{name: r, direction: egress, action: deny}],
		routes: [{name: r, prefix: "::/0", next_hop: web}]}`))
	require.NoError(t, err)
	names := convertEach(plan.Operations, func(operation *fathomv1.Operation) string {
		message := operation.ProtoReflect()
		return string(message.WhichOneof(message.Descriptor().Oneofs().Get(0)).Name())
	})
	require.Equal(t, strings.Fields("delete_subnet create_subnet update_tenant create_port create_route create_rule delete_tenant"), names)
}

// The expected values are those of release 563cfc69, whose request IDs and apply records must stay valid.
func TestReleasedFingerprintsDoNotDependOnLaterKinds(t *testing.T) {
	shard := catalog.NewShard(1)
	applyText(t, shard, readSample(t))
	baseline := exportTenant(t, shard).Exported
	baseline.EachPort, baseline.Sections = nil, nil
	record, err := json.Marshal(baseline)
	require.NoError(t, err)
	require.JSONEq(t, `{"TenantID": "257", "Version": 1, "Subnets": "sha256-731fe0a0d59454d4", "Rules": "sha256-601335cf3899db87",
		"Routes": "sha256-6b70eacaf3f47aa4", "Ports": ""}`, string(record))

	registerWidgets(t)
	require.Equal(t, "8545EF2EBE263B93", mustParse(t, readSample(t)).Fingerprint())
	require.Equal(t, "BE8F38B4098717C2", mustParse(t, "{tenant: acme, routes: []}").Fingerprint())
	require.Equal(t, "9F1E77829C0564AD", mustParse(t, "{tenant: acme}").Fingerprint())
	require.NotEqual(t, "9F1E77829C0564AD", mustParse(t, "{tenant: acme, widgets: []}").Fingerprint())
}
