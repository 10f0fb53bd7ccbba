package main

import (
	"bytes"
	"context"
	"encoding/json"
	"slices"
	"strings"

	"github.com/hashicorp/terraform-plugin-go/tfprotov6"
	"github.com/vmihailenco/msgpack/v5"
	"github.com/vmihailenco/msgpack/v5/msgpcode"

	"fathom.example/fathom/internal/model/input"
)

// recordingServer gives the planRecord what the plugin framework hides.
type recordingServer struct {
	tfprotov6.ProviderServer
	record *planRecord
}

// In the plugin protocol, an unknown value may be a MessagePack extension with a map of refinements.
const (
	refinedUnknownExtension = 12
	stringPrefixRefinement  = 2
)

// newTenantKey is the context key of the name of the planned tenant whose unknown id is a resource's tenant.
type newTenantKey struct{}

// PlanResourceChange refines a new tenant's unknown id with its prefix "NAME/", which Terraform passes on to the
// resources that refer to it.
func (s recordingServer) PlanResourceChange(
	ctx context.Context, request *tfprotov6.PlanResourceChangeRequest,
) (*tfprotov6.PlanResourceChangeResponse, error) {
	_, tenant, _ := cutAttribute(request.Config, "tenant")
	name, hasNewTenant := strings.CutSuffix(decodeUnknownPrefix(tenant), "/")
	if hasNewTenant {
		ctx = context.WithValue(ctx, newTenantKey{}, name)
	}
	response, err := s.ProviderServer.PlanResourceChange(ctx, request)
	if err != nil {
		return nil, err
	}
	if hasNewTenant {
		refineTenantID(response.PlannedState, "tenant", name)
	}
	_, encodedName, _ := cutAttribute(response.PlannedState, "name")
	if strings.HasSuffix(request.TypeName, "_"+tenantKind.name) && msgpack.Unmarshal(encodedName, &name) == nil {
		refineTenantID(response.PlannedState, idAttribute, name)
	}
	return response, nil
}

// refineTenantID does nothing if the attribute is known, or tenantName is invalid.
func refineTenantID(object *tfprotov6.DynamicValue, attributeName, tenantName string) {
	before, id, after := cutAttribute(object, attributeName)
	if name, err := input.NormalizeName("name", tenantName); err == nil && len(id) > 0 && msgpcode.IsExt(id[0]) {
		object.MsgPack = slices.Concat(before, encodeUnknownPrefix(name+"/"), after)
	}
}

// cutAttribute splits the encoding of object around the value of one attribute. All results are nil if it has none.
func cutAttribute(object *tfprotov6.DynamicValue, name string) (before, value, after []byte) {
	if object == nil {
		return nil, nil, nil
	}
	reader := bytes.NewReader(object.MsgPack)
	decoder := msgpack.NewDecoder(reader)
	count, _ := decoder.DecodeMapLen() // It is at most 0 for anything but a map.
	for range count {
		key, keyErr := decoder.DecodeString()
		if value, err := decoder.DecodeRaw(); keyErr == nil && err == nil && key == name {
			end := len(object.MsgPack) - reader.Len()
			return object.MsgPack[:end-len(value)], value, object.MsgPack[end:]
		}
	}
	return nil, nil, nil
}

// encodeUnknownPrefix returns an unknown string that starts with prefix, which has at most 250 bytes.
func encodeUnknownPrefix(prefix string) []byte {
	refinements, _ := msgpack.Marshal(map[int]string{stringPrefixRefinement: prefix}) // This type always encodes.
	return append([]byte{msgpcode.Ext8, byte(len(refinements)), refinedUnknownExtension}, refinements...)
}

// decodeUnknownPrefix returns "" unless value is an unknown string with a known prefix.
func decodeUnknownPrefix(value []byte) string {
	decoder := msgpack.NewDecoder(bytes.NewReader(value))
	var refinements map[int]any
	if extension, _, err := decoder.DecodeExtHeader(); err != nil || extension != refinedUnknownExtension || decoder.Decode(&refinements) != nil {
		return ""
	}
	prefix, _ := refinements[stringPrefixRefinement].(string)
	return prefix
}

// UpgradeResourceState is the only call that has the state of a tainted resource in a plan without a refresh.
func (s recordingServer) UpgradeResourceState(
	ctx context.Context, request *tfprotov6.UpgradeResourceStateRequest,
) (*tfprotov6.UpgradeResourceStateResponse, error) {
	var state struct{ Tenant, Name, ID string }
	if request.RawState != nil && json.Unmarshal(request.RawState.JSON, &state) == nil {
		_, kindName, _ := strings.Cut(request.TypeName, "_")
		if kindName == tenantKind.name {
			state.Tenant = state.Name
		}
		prior := resourceIdentity{parseReference(state.Tenant).name, input.Trim(state.Name), parseReference(state.ID).id}
		s.record.addEntry(recordEntry{Kind: kindName, Action: actionLoad, Prior: prior})
	}
	return s.ProviderServer.UpgradeResourceState(ctx, request)
}
