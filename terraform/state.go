package main

import (
	"context"
	"encoding/json"

	"github.com/hashicorp/terraform-plugin-framework/diag"
	"github.com/hashicorp/terraform-plugin-framework/tfsdk"
	"github.com/hashicorp/terraform-plugin-framework/types"
)

const (
	// canonicalKey names the private state that holds the cluster's form of the resource as of the stored state.
	// The cluster turns "TCP" into "tcp", so drift is a difference from that form, not from the user's spelling.
	canonicalKey = "canonical"
	// waitKey names the private state that holds the versionWait of the resource's last write.
	waitKey = "wait"
)

// privateState is the part of a resource's state that only the provider sees.
type privateState interface {
	GetKey(ctx context.Context, key string) ([]byte, diag.Diagnostics)
	SetKey(ctx context.Context, key string, value []byte) diag.Diagnostics
}

// outcome is what the responses to Terraform have in common. state is nil in a plan and in a deletion.
type outcome struct {
	state       *tfsdk.State
	private     privateState
	diagnostics *diag.Diagnostics
}

func (o outcome) saveState(ctx context.Context, values attributes) {
	object, diagnostics := types.ObjectValue(o.state.Schema.Type().(types.ObjectType).AttrTypes, values)
	o.diagnostics.Append(diagnostics...)
	o.diagnostics.Append(o.state.Set(ctx, object)...)
}

// canonicalForm holds the text of the cluster's value of each attribute.
type canonicalForm map[string]string

// versionWait holds the parameters of the wait for one write.
type versionWait struct {
	TenantID uint64 `json:"tenant_id"`
	Version  uint64 `json:"version"`
}

// loadPrivate leaves target unchanged if key is absent, as it is for a new or imported resource.
func (o outcome) loadPrivate(ctx context.Context, key string, target any) {
	encoded, diagnostics := o.private.GetKey(ctx, key)
	o.diagnostics.Append(diagnostics...)
	if len(encoded) > 0 {
		addError(o.diagnostics, "Cannot decode the state", json.Unmarshal(encoded, target))
	}
}

func (o outcome) savePrivate(ctx context.Context, key string, value any) {
	encoded, err := json.Marshal(value)
	addError(o.diagnostics, "Cannot encode the state", err)
	o.diagnostics.Append(o.private.SetKey(ctx, key, encoded)...)
}

func (o outcome) deletePrivate(ctx context.Context, key string) {
	o.diagnostics.Append(o.private.SetKey(ctx, key, nil)...)
}

// addError adds err to diagnostics, and reports whether it is not nil.
func addError(diagnostics *diag.Diagnostics, summary string, err error) bool {
	if err != nil {
		diagnostics.AddError(summary, err.Error())
	}
	return err != nil
}

func getAttributes(
	ctx context.Context, get func(context.Context, any) diag.Diagnostics, diagnostics *diag.Diagnostics,
) attributes {
	var object types.Object
	diagnostics.Append(get(ctx, &object)...)
	return object.Attributes()
}
