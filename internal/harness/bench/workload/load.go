package workload

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"time"

	"fathom.example/fathom/internal/base/yamlfile"
)

// maxFileBytes bounds a YAML file that DecodeFile reads.
const maxFileBytes = 1 << 20

const maxExtensionDepth = 4

// Overrides are the command-line settings that modify a workload. Zero values change nothing.
type Overrides struct {
	// Scale multiplies fleet counts and total rates.
	Scale    float64
	Duration time.Duration
	// ChangeRate replaces changes.rate after scaling.
	ChangeRate float64
	// ChangeTenant directs all of changes.rate to one named tenant, and lifts its write quota.
	ChangeTenant string
	Seed         uint64
	Controllers  int
	// Arguments are added to cluster.arguments. Each is ROLE=ARGUMENT.
	Arguments []string
}

// Load reads the workload file at path, applies overrides and validates the result. The result has a nonzero seed.
func Load(path string, overrides Overrides) (*Workload, error) {
	workload := getDefaults()
	if err := workload.decode(path, 0); err != nil {
		return nil, err
	}
	workload.collectTenantTraffic()
	if err := workload.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if err := workload.applyOverrides(overrides); err != nil {
		return nil, err
	}
	if err := workload.Validate(); err != nil {
		return nil, fmt.Errorf("%s with the command-line overrides: %w", path, err)
	}
	return &workload, nil
}

// decode applies the files that path extends, and then path. depth is the number of files that extend path.
func (w *Workload) decode(path string, depth int) error {
	var own Workload
	if err := DecodeFile(path, &own); err != nil {
		return err
	}
	if own.Extends != "" {
		if depth == maxExtensionDepth {
			return fmt.Errorf("%s: extends: %q exceeds the limit of %d levels", path, own.Extends, maxExtensionDepth)
		}
		basePath := own.Extends
		if !filepath.IsAbs(basePath) {
			basePath = filepath.Join(filepath.Dir(path), basePath)
		}
		if err := w.decode(basePath, depth+1); err != nil {
			return err
		}
	}
	return DecodeFile(path, w)
}

// collectTenantTraffic moves the traffic classes of the named tenants to the end of w.Traffic.
func (w *Workload) collectTenantTraffic() {
	for index := range w.Tenants.Named {
		tenant := &w.Tenants.Named[index]
		for _, class := range tenant.Traffic {
			class.Tenant = cmp.Or(class.Tenant, tenant.Name)
			w.Traffic = append(w.Traffic, class)
		}
		tenant.Traffic = nil
	}
}

// DecodeFile decodes the single YAML document at path into value, and refuses unknown fields.
func DecodeFile(path string, value any) error {
	return yamlfile.Format{Version: FormatVersion, MaxSize: maxFileBytes}.DecodeFile(path, value)
}

func (w *Workload) applyOverrides(overrides Overrides) error {
	var v validator
	checkRange(&v, "--scale", overrides.Scale, 0, 10)
	checkRange(&v, "--duration", overrides.Duration, 0, maxDuration)
	checkRange(&v, "--change-rate", overrides.ChangeRate, 0, maxChangeRate)
	v.require(overrides.ChangeTenant == "" || w.HasTenant(overrides.ChangeTenant), "--change-tenant",
		overrides.ChangeTenant, "is not in tenants.named")
	if err := errors.Join(v.errors...); err != nil {
		return err
	}
	if overrides.Scale != 0 {
		w.applyScale(overrides.Scale)
	}
	w.Duration = cmp.Or(overrides.Duration, w.Duration)
	w.Changes.Rate = cmp.Or(overrides.ChangeRate, w.Changes.Rate)
	w.Cluster.Controllers = cmp.Or(overrides.Controllers, w.Cluster.Controllers)
	w.Seed = cmp.Or(overrides.Seed, w.Seed, 1+rand.Uint64N(1e9))
	if overrides.ChangeTenant != "" {
		for index := range w.Tenants.Named {
			tenant := &w.Tenants.Named[index]
			tenant.ChangeShare = 0
			if tenant.Name == overrides.ChangeTenant {
				tenant.ChangeShare = 1
				tenant.MaxWritesPerSecond = maxChangeRate
			}
		}
	}
	for _, assignment := range overrides.Arguments {
		role, argument, ok := strings.Cut(assignment, "=")
		if !ok {
			return fmt.Errorf("--argument: %q must be ROLE=ARGUMENT", assignment)
		}
		if w.Cluster.Arguments == nil {
			w.Cluster.Arguments = map[Keyword][]string{}
		}
		w.Cluster.Arguments[Keyword(role)] = append(w.Cluster.Arguments[Keyword(role)], argument)
	}
	return nil
}

// HasTenant reports whether tenants.named contains name.
func (w *Workload) HasTenant(name string) bool {
	for _, tenant := range w.Tenants.Named {
		if tenant.Name == name {
			return true
		}
	}
	return false
}

// CountTargets returns the number of processes or hosts of each role in a local cluster for this workload.
func (w *Workload) CountTargets() map[Keyword]int {
	return map[Keyword]int{
		RoleController: w.Cluster.Controllers,
		RoleFrontend:   max(w.Cluster.Frontends, w.divideHosts(w.Cluster.HostsPerFrontend)),
		RoleGateway:    w.Cluster.Gateways,
		RoleSimhost:    w.divideHosts(w.GetHostsPerSimhost()),
		RoleHost:       w.Fleet.Hosts,
	}
}

// GetHostsPerSimhost returns the most hosts in one simulator of a local cluster.
func (w *Workload) GetHostsPerSimhost() int {
	return min(w.Cluster.HostsPerSimhost, w.divideHosts(w.Cluster.Simhosts))
}

// divideHosts divides the number of hosts by divisor, and rounds up.
func (w *Workload) divideHosts(divisor int) int { return (w.Fleet.Hosts + divisor - 1) / divisor }
