package main

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"connectrpc.com/connect"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"google.golang.org/protobuf/proto"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// maxListingCount bounds the listings for one resource, which concurrent renames can invalidate.
const maxListingCount = 5

type nameIndexKey struct{ kind, tenant string }

// findRenamedResource returns the resource with the ID of values, or nil if it is deleted or the token cannot list it.
// Another writer may have renamed it, or an apply whose result did not reach the state.
//
// The API reads only by name, so this lists the tenant. The resources of one run share that listing: an ID that it lacks
// never returns, and a name that it has is verified.
func (r *managedResource) findRenamedResource(ctx context.Context, values attributes) (proto.Message, error) {
	id, key := values.getNumericID(), nameIndexKey{r.kind.name, r.getTenant(values).name}
	if r.kind.listNames == nil || id == 0 {
		return nil, nil
	}
	for range maxListingCount {
		shared, _ := r.provider.nameIndexes.LoadOrStore(key, sync.OnceValues(func() (map[uint64]string, error) {
			return r.listNames(ctx, key.tenant)
		}))
		namesByID, err := shared.(func() (map[uint64]string, error))()
		if host := values.getString("host"); host != "" && connect.CodeOf(err) == connect.CodePermissionDenied {
			namesByID, err = r.listPortNamesOnHost(ctx, host)
		}
		switch code := connect.CodeOf(err); {
		case code == connect.CodeAborted: // A rename has invalidated the page token.
		case code == connect.CodePermissionDenied:
			return nil, nil
		case err != nil || namesByID[id] == "":
			return nil, ignoreNotFound(err)
		default:
			renamed := maps.Clone(values)
			renamed["name"] = types.StringValue(namesByID[id])
			current, err := r.readResource(ctx, renamed)
			if ignoreNotFound(err) != nil {
				return nil, err
			}
			if err == nil && getMessageID(current) == id {
				return current, nil
			}
		}
		r.provider.nameIndexes.Delete(key)
	}
	return nil, fmt.Errorf("%s %q: concurrent renames in tenant %q invalidated %d listings; try again", r.kind.name,
		values.getString("name"), key.tenant, maxListingCount)
}

// listPortNamesOnHost serves a host token, which can list only the ports of its host.
func (r *managedResource) listPortNamesOnHost(ctx context.Context, host string) (namesByID map[uint64]string, _ error) {
	bound, err := r.provider.client.ListHostPorts(ctx, &fathomv1.GetHostRequest{Name: host})
	namesByID = map[uint64]string{}
	for _, entry := range bound.GetPorts() {
		namesByID[entry.GetPort().GetId()] = entry.GetPort().GetName()
	}
	return namesByID, err
}

func (r *managedResource) listNames(ctx context.Context, tenant string) (namesByID map[uint64]string, err error) {
	namesByID = map[uint64]string{}
	// The pages of a large tenant can use up the token's share of the controller.
	isThrottled := func(err error) bool { return connect.CodeOf(err) == connect.CodeResourceExhausted }
	for pageToken := ""; ; {
		request := &fathomv1.ListRequest{Tenant: tenant, PageToken: pageToken}
		err = retryWhile(ctx, isThrottled, throttleTimeout, func() (err error) {
			pageToken, err = r.kind.listNames(ctx, r.provider.client, request, namesByID)
			return err
		})
		if err != nil || pageToken == "" {
			return namesByID, err
		}
	}
}
