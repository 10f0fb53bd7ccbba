package main

import (
	"slices"
	"sync"

	"fathom.example/fathom/internal/model/input"
)

// unplannedResources has the refreshed resources that no plan has had as its prior state. Terraform refreshes a tainted
// resource, and then plans it only as a creation.
type unplannedResources struct {
	mutex sync.Mutex
	// tenants has the names of the resources' tenants, by "KIND/NAME".
	tenants map[string][]string
}

func (r *managedResource) getUnplannedKey(values attributes) string {
	return r.kind.name + "/" + input.Trim(values.getString("name"))
}

// setUnplanned adds the resource with the state prior to unplannedResources, or removes it.
func (r *managedResource) setUnplanned(prior attributes, isUnplanned bool) {
	unplanned, key, tenant := &r.provider.unplanned, r.getUnplannedKey(prior), r.getTenant(prior).name
	unplanned.mutex.Lock()
	defer unplanned.mutex.Unlock()
	if unplanned.tenants == nil {
		unplanned.tenants = map[string][]string{}
	}
	unplanned.tenants[key] = slices.DeleteFunc(unplanned.tenants[key], func(other string) bool { return other == tenant })
	if isUnplanned {
		unplanned.tenants[key] = append(unplanned.tenants[key], tenant)
	}
}

// findTaintedResource returns the resource that the creation planned replaces, or the zero value.
func (r *managedResource) findTaintedResource(planned attributes) replacedResource {
	unplanned := &r.provider.unplanned
	unplanned.mutex.Lock()
	defer unplanned.mutex.Unlock()
	for _, tenant := range unplanned.tenants[r.getUnplannedKey(planned)] {
		if tenant == r.getTenant(planned).name || getDeletionRecord().hasResource(tenantKind, "", tenant) {
			return replacedResource{tenant, planned.getString("name")}
		}
	}
	return replacedResource{}
}
