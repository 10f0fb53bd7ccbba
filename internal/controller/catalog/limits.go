package catalog

import (
	"cmp"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/input"
)

// Fixed limits. They affect the result of a write, so all controllers must agree on them.
const (
	// MaxTagsPerTenant counts distinct tags in use.
	MaxTagsPerTenant   = 1 << 16
	MaxTenantsPerShard = 1_000_000
	MaxHostCount       = 4_000_000
	MaxHostsPerEnroll  = 1000
)

// Default quotas, and the highest that an operator can set.
const (
	DefaultSubnetQuota = 256
	MaxSubnetQuota     = 1024
	DefaultPortQuota   = 100_000
	MaxPortQuota       = 1_000_000
	DefaultRuleQuota   = 2000
	MaxRuleQuota       = 10_000
	DefaultRouteQuota  = 2000
	MaxRouteQuota      = 10_000
	DefaultWriteRate   = 20_000
	MaxWriteRate       = 1_000_000
)

// Quota returns a tenant's effective quota. The controller enforces MaxWritesPerSecond.
func (s *Shard) Quota(tenantID uint64) *fathomv1.Quota {
	settings := s.settings[tenantID]
	return &fathomv1.Quota{
		MaxSubnets:         cmp.Or(settings.GetMaxSubnets(), DefaultSubnetQuota),
		MaxPorts:           cmp.Or(settings.GetMaxPorts(), DefaultPortQuota),
		MaxRules:           cmp.Or(settings.GetMaxRules(), DefaultRuleQuota),
		MaxRoutes:          cmp.Or(settings.GetMaxRoutes(), DefaultRouteQuota),
		MaxWritesPerSecond: cmp.Or(settings.GetMaxWritesPerSecond(), DefaultWriteRate),
	}
}

// cloneSettings returns a copy to modify: stored settings are shared with captures.
func (s *Shard) cloneSettings(tenantID uint64) *statev1.TenantSettings {
	if settings := s.settings[tenantID]; settings != nil {
		return settings.CloneVT()
	}
	return &statev1.TenantSettings{TenantId: tenantID}
}

// setQuota stores the non-zero limits. A limit below current use only blocks new resources.
func (w *write) setQuota(quota *fathomv1.Quota) error {
	if quota == nil {
		return nil
	}
	settings := w.editSettings()
	for _, limit := range []struct {
		field          string
		value, maximum uint32
		stored         *uint32
	}{
		{"quota.max_subnets", quota.MaxSubnets, MaxSubnetQuota, &settings.MaxSubnets},
		{"quota.max_ports", quota.MaxPorts, MaxPortQuota, &settings.MaxPorts},
		{"quota.max_rules", quota.MaxRules, MaxRuleQuota, &settings.MaxRules},
		{"quota.max_routes", quota.MaxRoutes, MaxRouteQuota, &settings.MaxRoutes},
		{"quota.max_writes_per_second", quota.MaxWritesPerSecond, MaxWriteRate, &settings.MaxWritesPerSecond},
	} {
		if limit.value > limit.maximum {
			return input.NewInvalidError(limit.field, limit.value, "must be at most %d", limit.maximum)
		}
		*limit.stored = cmp.Or(limit.value, *limit.stored)
	}
	return nil
}

// editSettings returns the write's own copy of the tenant's settings, which replaces the stored ones.
func (w *write) editSettings() *statev1.TenantSettings {
	if w.editedSettings != nil {
		return w.editedSettings
	}
	tenantID := w.tenant.ID()
	previous, existed := w.settings[tenantID]
	w.editedSettings = w.cloneSettings(tenantID)
	w.settings[tenantID] = w.editedSettings
	w.onRollback(func() {
		delete(w.settings, tenantID)
		if existed {
			w.settings[tenantID] = previous
		}
	})
	return w.editedSettings
}

// checkQuota refuses the new resource name if count resources of its kind reach quota.
func checkQuota(resource kind, name string, count int, quota uint32) error {
	if count >= int(quota) {
		return input.NewError(input.QuotaExceeded, "name", name, "the tenant has reached its quota of %d %ss", quota,
			resource)
	}
	return nil
}
