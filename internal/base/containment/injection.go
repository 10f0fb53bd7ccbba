package containment

import (
	"fmt"
	"sync/atomic"
)

// Site is a point in the code at which a test can inject a panic.
type Site string

// The sites.
const (
	SiteDecode         Site = "decode"
	SiteChange         Site = "change"
	SitePortTable      Site = "port_table"
	SiteRuleIndex      Site = "rule_index"
	SiteLabelIndex     Site = "label_index"
	SiteSnapshotTenant Site = "snapshot_tenant"
	SiteSnapshotPort   Site = "snapshot_port"
	SiteParse          Site = "parse"
	SiteVerdict        Site = "verdict"
	SiteRewrite        Site = "rewrite"
	SitePort           Site = "port"
	SiteRule           Site = "rule"
	SiteRuleScan       Site = "rule_scan"
)

// The sites of controllers; replicas have SiteRegistry and SiteSnapshotLoad for the system shard too. Those of a whole shard take its index in place of a tenant ID.
const (
	SiteWrite         Site = "write"
	SiteDryRun        Site = "dry_run"
	SiteRead          Site = "read"
	SiteRegistry      Site = "registry"
	SiteSnapshotWrite Site = "snapshot_write"
	SiteSnapshotLoad  Site = "snapshot_load"
	SiteFeedSnapshot  Site = "feed_snapshot"
)

// AtVersion returns the site of one version, so that a replay of earlier ones does not panic.
func (s Site) AtVersion(version uint64) Site { return Site(fmt.Sprint(s, "-", version)) }

// Injector reports whether the work for a tenant is to panic at site.
type Injector func(site Site, tenantID uint64) bool

var injector atomic.Pointer[Injector]

// SetInjectorForTest replaces the injector of the process, or removes it if next is nil. Only test files call it, which a
// test of this package checks, so no input can cause such a panic in a release build.
func SetInjectorForTest(next Injector) {
	if next == nil {
		injector.Store(nil)
	} else {
		injector.Store(&next)
	}
}

// IsInjecting lets a loop skip its calls of InjectPanic.
func IsInjecting() bool { return injector.Load() != nil }

// InjectPanic panics if a test has asked for that.
func InjectPanic(site Site, tenantID uint64) {
	if IsInjecting() {
		callInjector(site, tenantID)
	}
}

// InjectPanicAtVersion is InjectPanic for site.AtVersion(version).
func InjectPanicAtVersion(site Site, tenantID, version uint64) {
	if IsInjecting() {
		callInjector(site.AtVersion(version), tenantID)
	}
}

func callInjector(site Site, tenantID uint64) {
	if current := injector.Load(); current != nil && (*current)(site, tenantID) {
		panic(fmt.Sprintf("injected at %s for tenant %d", site, tenantID))
	}
}
