package catalog

import (
	"cmp"
	"slices"

	statev1 "fathom.example/fathom/api/fathom/state/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/model/feature"
	"fathom.example/fathom/internal/model/input"
	"fathom.example/fathom/internal/model/resource"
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
	MaxPortQuota       = 2_000_000
	DefaultRuleQuota   = 2000
	MaxRuleQuota       = 10_000
	DefaultWriteRate   = 20_000
	MaxWriteRate       = 1_000_000
)

// maxVersion4PortQuota is MaxPortQuota before feature.Version5.
const maxVersion4PortQuota = 1_000_000

// Quota returns a tenant's effective quota. The controller enforces MaxWritesPerSecond.
func (s *Shard) Quota(tenantID uint64) *fathomv1.Quota {
	return s.describeQuota(tenantID, feature.Latest)
}

func (s *Shard) describeQuota(tenantID uint64, version feature.Version) *fathomv1.Quota {
	settings := s.settings[tenantID]
	quota := &fathomv1.Quota{MaxWritesPerSecond: cmp.Or(settings.GetMaxWritesPerSecond(), DefaultWriteRate)}
	for kind := range iterateEnabledKinds(version) {
		*kind.Quota.SelectField(quota) = kind.getLimit(settings)
	}
	return quota
}

// findStoredLimit returns nil if settings, which may be nil, has no field or element for the kind.
func (k *registeredKind) findStoredLimit(settings *statev1.TenantSettings) *uint32 {
	if settings != nil && k.Quota.SelectStoredField != nil {
		return k.Quota.SelectStoredField(settings)
	}
	quotas := settings.GetKindQuotas()
	if index := slices.IndexFunc(quotas, func(quota *statev1.KindQuota) bool { return quota.Kind == uint32(k.ID) }); index >= 0 {
		return &quotas[index].MaxCount
	}
	return nil
}

func (k *registeredKind) getLimit(settings *statev1.TenantSettings) uint32 {
	if stored := k.findStoredLimit(settings); stored != nil && *stored != 0 {
		return *stored
	}
	return k.Quota.Default
}

func (k *registeredKind) storeLimit(settings *statev1.TenantSettings, limit uint32) {
	if stored := k.findStoredLimit(settings); stored != nil {
		*stored = limit
	} else {
		settings.KindQuotas = append(settings.KindQuotas, &statev1.KindQuota{Kind: uint32(k.ID), MaxCount: limit})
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
	for kind := range iterateEnabledKinds(w.featureVersion) {
		maxLimit := kind.Quota.Max
		if kind.ID == resource.Port && w.featureVersion < feature.Version5 {
			maxLimit = maxVersion4PortQuota
		}
		if limit := *kind.Quota.SelectField(quota); limit > maxLimit {
			return input.NewInvalidError("quota.max_"+kind.Plural, limit, "must be at most %d", maxLimit)
		} else if limit != 0 {
			kind.storeLimit(settings, limit)
		}
	}
	if quota.MaxWritesPerSecond > MaxWriteRate {
		return input.NewInvalidError("quota.max_writes_per_second", quota.MaxWritesPerSecond, "must be at most %d", MaxWriteRate)
	}
	settings.MaxWritesPerSecond = cmp.Or(quota.MaxWritesPerSecond, settings.MaxWritesPerSecond)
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
	w.OnRollback(func() {
		delete(w.settings, tenantID)
		if existed {
			w.settings[tenantID] = previous
		}
	})
	return w.editedSettings
}

// checkQuota refuses the new resource name if the tenant has reached its quota of kind.
func (w *write) checkQuota(kind *registeredKind, name string) error {
	if limit := kind.getLimit(w.settings[w.tenant.ID()]); kind.Count(&w.tenantView) >= int(limit) {
		return input.NewError(input.QuotaExceeded, "name", name, "the tenant has reached its quota of %d %s", limit, kind.Plural)
	}
	return nil
}
