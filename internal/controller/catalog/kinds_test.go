package catalog

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/kinds/kindstest"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
	"fathom.example/fathom/internal/model/resource/resourcetest"
)

// The tests of this file run for every registered kind and every operation of the API, so a new kind gets them by adding
// its samples to package kindstest.

func listSamples() []kindstest.Sample { return append(kindstest.ListSamples(), listWidgetSamples()...) }

func newSampleRequest(operations ...*fathomv1.Operation) Request {
	reserved := kindstest.ListReservedAddresses(operations, byte(10*len(operations)))
	return Request{Tenant: "acme", Operations: operations, HostIDs: testHostIDs, ReservedAddresses: reserved}
}

// newSampleShard returns a shard whose tenant ID is as large as those that follow the clock.
func newSampleShard(t *testing.T) *Shard {
	shard := NewShard(1)
	shard.JumpEpoch(1_800_000_000_000_000)
	_, err := shard.Write(newSampleRequest(append(kindstest.ListSetupOperations(), newWidgetCreation("old", "target"))...))
	require.NoError(t, err)
	return shard
}

func forEachSample(t *testing.T, test func(*testing.T, kindstest.Sample, *Shard, Request)) {
	t.Parallel()
	for _, sample := range listSamples() {
		t.Run(sample.Name, func(t *testing.T) {
			request := newSampleRequest(sample.Operation)
			if sample.Name == "create_tenant" {
				request.Tenant = "new"
			}
			test(t, sample, newSampleShard(t), request)
		})
	}
}

// dumpState returns everything that a later write or read can depend on, without the memory layout.
func dumpState(t *testing.T, shard *Shard) []string {
	for shard.HasDeferredWork() {
		shard.RunDeferredWork()
	}
	lines := append(dumpReplica(shard.replica), dumpShard(t, shard), fmt.Sprint(shard.settings, shard.names.entries.Len()))
	for entry := range shard.names.capture() {
		lines = append(lines, fmt.Sprint(entry))
	}
	for _, usage := range shard.usages {
		lines = append(lines, dumpUsage(usage))
	}
	shard.AdvanceCounter(func(counter uint64) uint64 {
		lines = append(lines, fmt.Sprint("counter ", counter, " bytes ", shard.replica.EstimateBytes()))
		return counter
	})
	slices.Sort(lines)
	return lines
}

// getFieldVersion returns the first feature version whose log entries may have field.
func getFieldVersion(message proto.Message, field protoreflect.FieldDescriptor) feature.Version {
	encoded := append(protowire.AppendTag(nil, field.Number(), protowire.BytesType), 0)
	version := feature.Version1
	for feature.GetSchema(message).CheckFields(encoded, version) != nil {
		version++
	}
	return version
}

func TestEveryOperationIsRegisteredAndHasASample(t *testing.T) {
	t.Parallel()
	for _, field := range kindstest.ListOperationFields() {
		name := string(field.Name())
		operation := &fathomv1.Operation{}
		operation.ProtoReflect().Mutable(field)
		registered := findOperation(operation)
		require.NotNil(t, registered, "no registered kind implements %s", name)
		require.Regexp(t, "^[a-z]+_"+registered.kind.String()+"$", name, "an operation is named VERB_KIND")
		require.GreaterOrEqual(t, getFieldVersion(operation, field), registered.kind.GetFeatureVersion(),
			"%s can be logged before its kind exists", name)
		if strings.HasPrefix(name, "create_") {
			require.Equal(t, getFieldVersion(operation, field), registered.kind.GetFeatureVersion(), name)
		}

		merged := &fathomv1.Operation{}
		for _, sample := range kindstest.ListSamples() {
			if sample.Name == name {
				proto.Merge(merged, sample.Operation)
			}
		}
		require.NotNil(t, merged.Kind, "package kindstest has no sample of %s", name)
		if strings.HasPrefix(name, "create_") || strings.HasPrefix(name, "update_") {
			requireInputFieldsAreSet(t, merged.ProtoReflect().Get(field).Message())
		}
	}
}

func requireInputFieldsAreSet(t *testing.T, message protoreflect.Message) {
	// These are output only, or select how the other fields apply.
	otherFields := strings.Fields("id router_address used_address_count next_hop_deleted update_fields allow_match_all " +
		"address lost block_count used_block_count dns_name backend_count backends")
	fields := message.Descriptor().Fields()
	for index := range fields.Len() {
		if field := fields.Get(index); !slices.Contains(otherFields, string(field.Name())) {
			require.True(t, message.Has(field), "no sample in package kindstest sets %s", field.FullName())
		}
	}
}

// A stored ID must never change, so a new kind is added here too.
func TestKindIDsAreStable(t *testing.T) {
	t.Parallel()
	actual := map[string]int{}
	for kind := range resource.Kinds() {
		actual[kind.Name] = int(kind.ID)
	}
	expected := map[string]int{
		"tenant": 0, "subnet": 1, "port": 2, "rule": 3, "route": 4, "tag": 5, "host": 6, "widget": 255,
		"address_pool": 16, "uplink": 17, "reservation": 18, "public_address": 19, "nat": 20, "port_access": 21,
		"load_balancer": 22, "port_backend": 23,
	}
	require.Equal(t, expected, actual)
}

func TestEveryKindSelectsItsOwnFields(t *testing.T) {
	t.Parallel()
	for _, kind := range registeredKinds {
		if kind.ID == resourcetest.WidgetKind {
			continue
		}
		tenant := &fathomv1.Tenant{Quota: &fathomv1.Quota{}}
		*kind.SelectCountField(tenant), *kind.Quota.SelectField(tenant.Quota) = 1, 2
		require.Regexp(t, fmt.Sprintf(`^quota:\{max_%s:2\} +%s_count:1$`, kind.Plural, kind.ID), tenant.String())
		quotaField := tenant.Quota.ProtoReflect().Descriptor().Fields().ByName(protoreflect.Name("max_" + kind.Plural))
		require.Equal(t, kind.ID.GetFeatureVersion(), getFieldVersion(tenant.Quota, quotaField), kind.Plural)
		require.Equal(t, kind.ID >= resource.FirstGenericKindID, kind.Quota.SelectStoredField == nil, kind.Plural)
		require.True(t, 0 < kind.Quota.Default && kind.Quota.Default <= kind.Quota.Max, kind.Plural)
	}
}

func TestDryRunAndFailureRevertEveryOperation(t *testing.T) {
	forEachSample(t, func(t *testing.T, _ kindstest.Sample, shard *Shard, request Request) {
		expected := dumpState(t, shard)
		dryRun, failure := request, request
		dryRun.DryRun = true
		dryResult, err := shard.Write(dryRun)
		require.NoError(t, err)
		require.Equal(t, expected, dumpState(t, shard), "after a dry run")

		failure.Operations = []*fathomv1.Operation{request.Operations[0], {}}
		_, err = shard.Write(failure)
		require.Error(t, err)
		require.Equal(t, expected, dumpState(t, shard), "after a failure")

		result, err := shard.Write(request)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(dryResult.Results), fmt.Sprint(result.Results))
		require.NotEqual(t, expected, dumpState(t, shard))
	})
}

func TestSnapshotsAndTheFeedCarryEveryOperation(t *testing.T) {
	forEachSample(t, func(t *testing.T, sample kindstest.Sample, shard *Shard, request Request) {
		snapshot, stateAtSnapshot := shard.Capture(), dumpState(t, shard)
		replica := loadChunks(t, shard.Replica().Capture().Chunks(), model.NewLoader(1, model.Options{}))
		result, err := shard.Write(request)
		require.NoError(t, err)
		expected := dumpState(t, shard)
		require.Equal(t, expected, dumpState(t, loadChunks(t, shard.Capture().Chunks(), NewLoader(1))), "a later snapshot")
		var delta model.Delta
		require.NoError(t, replica.Apply(result.Change, &delta))
		// Packets depend only on the mappings of ports, and a public address or NAT that has any cannot lose them.
		if len(result.Change.Mutations) > 0 && !strings.HasSuffix(sample.Name, "_public_address") && !strings.HasSuffix(sample.Name, "_nat") {
			selectsFlows := delta.AffectsAllFlows || len(delta.Ports)+len(delta.Rules)+len(delta.Prefixes) > 0
			require.True(t, selectsFlows, "the change has no effect, so direct rules would outlive it")
		}
		require.Equal(t, dumpReplica(shard.Replica()), dumpReplica(replica))

		follower := loadChunks(t, snapshot.Chunks(), NewLoader(1))
		require.Equal(t, stateAtSnapshot, dumpState(t, follower), "an earlier snapshot")
		followerResult, err := follower.Write(request)
		require.NoError(t, err)
		require.Equal(t, fmt.Sprint(result), fmt.Sprint(followerResult))
		require.Equal(t, expected, dumpState(t, follower))
	})
}

func TestAdmissionOfEveryOperation(t *testing.T) {
	forEachSample(t, func(t *testing.T, sample kindstest.Sample, shard *Shard, request Request) {
		require.Equal(t, sample.AllowsTenantToken, !RequiresOperator(sample.Operation), "AllowsTenantToken")
		require.Equal(t, sample.EnlargesReplica, EnlargesReplica(sample.Operation), "EnlargesReplica")
		initialBytes := shard.Replica().EstimateBytes()
		_, err := shard.Write(request)
		require.NoError(t, err)
		growth := shard.Replica().EstimateBytes() - initialBytes
		if strings.HasPrefix(sample.Name, "create_") {
			require.Positive(t, growth, "the replica's size omits the new resource")
		}
		// Only an operator can set the rate limits of a port, which may need an overflow record of a fixed size.
		if growth > 0 && sample.AllowsTenantToken {
			require.True(t, sample.EnlargesReplica, "the operation escapes the memory limit")
		}
	})
}

func TestUnregisteredOperationIsClosed(t *testing.T) {
	t.Parallel()
	operation := &fathomv1.Operation{Kind: struct {
		*fathomv1.Operation_DeleteRule
	}{}}
	require.True(t, RequiresOperator(operation))
	require.True(t, EnlargesReplica(operation))
	_, err := newSampleShard(t).Write(newSampleRequest(operation))
	requireRefusal(t, err, input.InvalidArgument, "empty or unknown")
}

func TestEveryOperationNeedsTheFeatureVersionOfItsKind(t *testing.T) {
	forEachSample(t, func(t *testing.T, sample kindstest.Sample, shard *Shard, request Request) {
		required := findOperation(sample.Operation).kind.GetFeatureVersion()
		for request.FeatureVersion = feature.Version1; request.FeatureVersion < required; request.FeatureVersion++ {
			_, err := shard.Write(request)
			requireRefusal(t, err, input.FailedPrecondition, fmt.Sprint("requires feature version ", required))
		}
		request.FeatureVersion = feature.Latest
		_, err := shard.Write(request)
		require.NoError(t, err)
	})
}

func TestEveryKindHasNamesIDsAndAQuota(t *testing.T) {
	forEachSample(t, func(t *testing.T, sample kindstest.Sample, shard *Shard, request Request) {
		kind := kindsByID[findOperation(sample.Operation).kind]
		if kind == nil {
			return // Tenants are not resources of a tenant.
		}
		tenant, err := shard.FindTenant("acme")
		require.NoError(t, err)
		count := kind.Count(shard.newView(tenant))
		old, err := shard.describeResource(kind, "acme", "old")
		require.NoError(t, err, "ListSetupOperations must create one")
		require.IsType(t, kind.Message, old)
		oldID := reflect.ValueOf(old).Elem().FieldByName("Id").Uint()

		isCreation := strings.HasPrefix(sample.Name, "create_")
		if isCreation {
			setQuota(t, shard, kind, count)
			_, err = shard.Write(request)
			requireRefusal(t, err, input.QuotaExceeded, fmt.Sprintf("quota of %d %s", count, kind.Plural))
			setQuota(t, shard, kind, count+1)
		} else {
			sample.Operation.ExpectedId = oldID + 1
			_, err = shard.Write(request)
			requireRefusal(t, err, input.NotFound, "expected_id")
			sample.Operation.ExpectedId = oldID
		}
		result, err := shard.Write(request)
		require.NoError(t, err)

		_, oldErr := shard.describeResource(kind, "acme", "old")
		created, newErr := shard.describeResource(kind, "acme", "new")
		if isCreation {
			require.NoError(t, newErr)
			require.Contains(t, strings.Join(strings.Fields(result.Results[0].String()), " "), strings.Join(strings.Fields(fmt.Sprint(created)), " "))
			count++
			_, err = shard.Write(request)
			requireRefusal(t, err, input.AlreadyExists, `name "new"`)
		} else if strings.HasPrefix(sample.Name, "delete_") {
			requireRefusal(t, oldErr, input.NotFound, "no such "+kind.ID.String())
			count--
		}
		require.Equal(t, count, kind.Count(shard.newView(tenant)))
	})
}

func setQuota(t *testing.T, shard *Shard, kind *registeredKind, limit int) {
	update := &fathomv1.UpdateTenant{Quota: &fathomv1.Quota{}}
	*kind.Quota.SelectField(update.Quota) = uint32(limit)
	_, err := shard.Write(newSampleRequest(&fathomv1.Operation{Kind: &fathomv1.Operation_UpdateTenant{UpdateTenant: update}}))
	require.NoError(t, err)
}
