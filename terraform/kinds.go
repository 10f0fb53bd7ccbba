package main

import (
	"context"

	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/client"
)

// resourceKinds has the descriptor of each resource type. A descriptor is in the file that is named after its kind.
var resourceKinds = []*resourceKind{tenantKind, subnetKind, portKind, ruleKind, routeKind, publicAddressKind, natKind, loadBalancerKind}

// resourceKind is what differs between the types of resources.
type resourceKind struct {
	name string
	// definitions holds the attributes other than id, name and in_force.
	definitions   map[string]schema.Attribute
	get           func(ctx context.Context, fathom *client.Client, request *fathomv1.GetRequest) (proto.Message, error)
	buildCreation func(planned attributes) []*fathomv1.Operation
	// buildUpdate returns no operation if the attributes that differ have no effect on the cluster.
	buildUpdate   func(planned, prior attributes) []*fathomv1.Operation
	buildDeletion func(name string) *fathomv1.Operation

	// The remaining fields are optional.

	// placeholders stand for strings that are unknown until apply, so that the other attributes are still validated.
	placeholders attributes
	// isRecreatedByRename is set if the API cannot rename the kind. One write then deletes and creates the resource,
	// so that no packet is processed without either of them.
	isRecreatedByRename bool
	// listNames adds one page of resources to namesByID. It is set if a rename keeps the resource's ID.
	listNames func(
		ctx context.Context, fathom *client.Client, request *fathomv1.ListRequest, namesByID map[uint64]string,
	) (nextPageToken string, _ error)
	// planRename reports whether a new name replaces the resource. Without it, a new name is an update.
	planRename func(ctx context.Context, provider *fathomProvider, plan *resourcePlan) (isReplacement bool, _ error)
	// completePlan plans the attributes that the configuration does not determine. It also runs if no attribute changes.
	completePlan func(ctx context.Context, fathom *client.Client, plan *resourcePlan) error
	// sendChange makes one attempt to apply plan, in place of a write of managedResource.buildOperations.
	sendChange func(ctx context.Context, r *managedResource, plan *resourcePlan) (*fathomv1.WriteResponse, error)
	// addWrittenValues completes plan.planned and canonical from written, the result of the change.
	addWrittenValues func(ctx context.Context, plan *resourcePlan, written proto.Message, canonical canonicalForm)
	// readOther completes a refresh whose result of get is current. It adds to values the attributes that current lacks.
	readOther func(ctx context.Context, fathom *client.Client, values attributes, current proto.Message, result outcome) error
	// checkDeletion returns an error to keep the resource. It may add a condition to deletion.
	checkDeletion func(ctx context.Context, fathom *client.Client, deletion *fathomv1.WriteRequest, result outcome) error
	// isInUse reports whether err refuses an update or deletion because another resource uses this one. Such a write is
	// retried, and inUseAdvice follows its last error.
	isInUse     func(err error) bool
	inUseAdvice string
	// referringAttribute is the attribute by which ports and NATs refer to a resource of the kind.
	referringAttribute string
}

var tenantAttribute = newRequiredString("The id or name of the tenant. With the id, replacing the tenant replaces this too.")
