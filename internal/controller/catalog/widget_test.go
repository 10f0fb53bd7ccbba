package catalog

import (
	"iter"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/kinds"
	"fathom.example/fathom/internal/controller/kinds/kindstest"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/model/resource/resourcetest"
)

// The widget is a kind with the generic encoding and a counted reference, which exists only in tests. It has no part in
// the API, so its operations embed those of routes, and it shares their quota field.
type (
	widgetMessage struct{ *fathomv1.Route }
	// widgetCreation, widgetUpdate and widgetDeletion are cases of fathomv1.Operation.
	widgetCreation struct {
		*fathomv1.Operation_CreateRoute
	}
	widgetUpdate struct {
		*fathomv1.Operation_CreateRoute
	}
	widgetDeletion struct {
		*fathomv1.Operation_DeleteRoute
	}
)

func init() {
	registerKind(kinds.Kind{
		ID: resourcetest.WidgetKind, Plural: "widgets", Message: (*widgetMessage)(nil),
		Describe:         func(view kinds.View, entry kinds.Entry) proto.Message { return describeWidget(view, entry) },
		Count:            func(view kinds.View) int { return getWidgets(view.GetReplica()).Len() },
		SelectCountField: func(*fathomv1.Tenant) *uint32 { return new(uint32) },
		Quota: kinds.Quota{
			Default: 2000, Max: 10_000, SelectField: func(quota *fathomv1.Quota) *uint32 { return &quota.MaxRoutes },
		},
		Operations: []kinds.Operation{
			kinds.NewOperation(kinds.GrowthPolicy, createWidget),
			// The zero policy must be the strictest.
			kinds.NewOperation(kinds.Policy{}, updateWidget),
			kinds.NewOperation(kinds.NoGrowthPolicy, deleteWidget),
		},
		ListReferences: listWidgetReferences,
	})
}

func getWidgets(tenant *model.Tenant) *resource.Records[*resourcetest.Widget] {
	return resourcetest.GetWidgets(tenant.GenericTables())
}

func listWidgetReferences(tenant *model.Tenant) iter.Seq[uint64] {
	return func(yield func(uint64) bool) {
		for _, widget := range getWidgets(tenant).All() {
			if !yield(widget.PortID) {
				return
			}
		}
	}
}

func describeWidget(view kinds.View, entry kinds.Entry) *widgetMessage {
	widget, _ := getWidgets(view.GetReplica()).Get(entry.ID)
	return &widgetMessage{&fathomv1.Route{
		Id: entry.ID, Name: entry.Name, Prefix: widget.Prefix.String(), NextHop: view.GetName(resource.Port, widget.PortID),
	}}
}

func makeWidgetResult(view kinds.View, entry kinds.Entry) *fathomv1.OperationResult {
	return &fathomv1.OperationResult{Resource: &fathomv1.OperationResult_Route{Route: describeWidget(view, entry).Route}}
}

func storeWidget(w kinds.Write, entry kinds.Entry, fields *fathomv1.Route) (_ *fathomv1.OperationResult, err error) {
	widget := &resourcetest.Widget{}
	if widget.Prefix, err = input.ParsePrefix("prefix", fields.Prefix); err != nil {
		return nil, err
	}
	if widget.PortID, err = w.FindReference(resource.Port, "next_hop", fields.NextHop); err != nil {
		return nil, err
	}
	w.CountReference(widget.PortID, 1)
	w.Mutate(resource.WrapMutation(resource.NewPut(resourcetest.WidgetKind, entry.ID, widget)))
	return makeWidgetResult(w, entry), nil
}

// releaseWidget finds a widget, and removes its reference.
func releaseWidget(w kinds.Write, name string) (kinds.Entry, error) {
	entry, err := w.Find(resourcetest.WidgetKind, name)
	if err == nil {
		widget, _ := getWidgets(w.GetReplica()).Get(entry.ID)
		w.CountReference(widget.PortID, -1)
	}
	return entry, err
}

func createWidget(w kinds.Write, operation widgetCreation) (*fathomv1.OperationResult, error) {
	entry, err := w.Create(resourcetest.WidgetKind, operation.CreateRoute.Name)
	if err != nil {
		return nil, err
	}
	return storeWidget(w, entry, operation.CreateRoute)
}

func updateWidget(w kinds.Write, operation widgetUpdate) (*fathomv1.OperationResult, error) {
	entry, err := releaseWidget(w, operation.CreateRoute.Name)
	if err != nil {
		return nil, err
	}
	return storeWidget(w, entry, operation.CreateRoute)
}

func deleteWidget(w kinds.Write, operation widgetDeletion) (*fathomv1.OperationResult, error) {
	entry, err := releaseWidget(w, operation.DeleteRoute.Name)
	if err != nil {
		return nil, err
	}
	result := makeWidgetResult(w, entry)
	w.Mutate(resource.WrapMutation(resource.NewDeletion(resourcetest.WidgetKind, entry.ID)))
	return result, w.Delete(resourcetest.WidgetKind, entry)
}

func makeWidgetFields(name, port string) *fathomv1.Operation_CreateRoute {
	return &fathomv1.Operation_CreateRoute{CreateRoute: &fathomv1.Route{Name: name, Prefix: "10.9.0.0/16", NextHop: port}}
}

func newWidgetCreation(name, port string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: widgetCreation{makeWidgetFields(name, port)}}
}

func newWidgetDeletion(name string) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: widgetDeletion{&fathomv1.Operation_DeleteRoute{DeleteRoute: &fathomv1.DeleteResource{Name: name}}}}
}

func listWidgetSamples() []kindstest.Sample {
	return []kindstest.Sample{
		{Name: "create_widget", Admission: kindstest.TenantGrowth, Operation: newWidgetCreation("new", "old")},
		{Name: "delete_widget", Admission: kindstest.TenantNoGrowth, Operation: newWidgetDeletion("old")},
		{
			Name: "update_widget", Admission: kindstest.OperatorGrowth,
			Operation: &fathomv1.Operation{Kind: widgetUpdate{makeWidgetFields("old", "old")}},
		},
	}
}

func TestCountedReferencePreventsDeletion(t *testing.T) {
	t.Parallel()
	shard := loadChunks(t, newSampleShard(t).Capture().Chunks(), NewLoader(1))
	portDeletion := makeDeletion("target")
	_, err := shard.Write(newSampleRequest(portDeletion))
	requireRefusal(t, err, input.FailedPrecondition, `name "target": the port is in use`)
	_, err = shard.Write(newSampleRequest(newWidgetDeletion("old"), portDeletion))
	require.NoError(t, err)
}

func TestGenericKindIsStoredOnlyFromItsFeatureVersion(t *testing.T) {
	t.Parallel()
	for version, expected := range map[feature.Version][]*statev1.KindQuota{
		feature.Version4: nil,
		feature.Version5: {{Kind: uint32(resourcetest.WidgetKind), MaxCount: 5}},
	} {
		shard := NewShard(1)
		request := newSampleRequest(parseOperations(t, `{"create_tenant": {"quota": {"max_routes": 5}}}`)...)
		request.FeatureVersion = version
		result, err := shard.Write(request)
		require.NoError(t, err)
		require.Equal(t, expected, shard.settings[result.TenantID].KindQuotas)
		// At version 4, the widgets' default quota must not replace the value of the field that they share.
		require.EqualValues(t, 5, result.Results[0].GetTenant().Quota.MaxRoutes)
	}
}

func TestSnapshotWithAnUnknownKindIsRefused(t *testing.T) {
	t.Parallel()
	chunk, err := (&statev1.CatalogChunk{Names: []*statev1.Name{{Scope: 257<<3 | 7, GenericKind: 254}}}).MarshalVT()
	require.NoError(t, err)
	require.ErrorIs(t, NewLoader(1).Load(chunk), model.ErrUnknownContent)
}
