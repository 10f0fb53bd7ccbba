package workload

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"time"

	"go.yaml.in/yaml/v3"
)

// maxFileBytes bounds a YAML file that DecodeFile reads.
const maxFileBytes = 1 << 20

const maxExtensionDepth = 4

// fullSamplingScale is the smallest scale at which the probe counts are not reduced.
const fullSamplingScale = 0.1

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
		if err := w.decode(filepath.Join(filepath.Dir(path), own.Extends), depth+1); err != nil {
			return err
		}
	}
	return DecodeFile(path, w)
}

// DecodeFile decodes the single YAML document at path into value, and refuses unknown fields.
func DecodeFile(path string, value any) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	content, err := io.ReadAll(io.LimitReader(file, maxFileBytes+1))
	if err != nil {
		return err
	}
	if len(content) > maxFileBytes {
		return fmt.Errorf("%s: file is larger than the limit of %d bytes", path, maxFileBytes)
	}
	decoder := yaml.NewDecoder(bytes.NewReader(content))
	decoder.KnownFields(true)
	if err := decoder.Decode(value); errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: file is empty", path)
	} else if err != nil {
		return fmt.Errorf("%s: %w", path, addFieldNames(err, content))
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return fmt.Errorf("%s: expected one YAML document, found more", path)
	}
	return nil
}

func (w *Workload) applyOverrides(overrides Overrides) error {
	var v validator
	checkRange(&v, "--scale", overrides.Scale, 0, 10)
	checkRange(&v, "--duration", overrides.Duration, 0, maxDuration)
	checkRange(&v, "--change-rate", overrides.ChangeRate, 0, maxChangeRate)
	v.require(overrides.ChangeTenant == "" || w.HasTenant(overrides.ChangeTenant), "--change-tenant", overrides.ChangeTenant, "is not in tenants.named")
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
				tenant.ChangeShare, tenant.MaxWritesPerSecond = 1, maxChangeRate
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

func (w *Workload) applyScale(scale float64) {
	// A count of 0 stays 0, and scaling never takes a count below lowest.
	multiply := func(count *int, factor float64, lowest int) {
		*count = max(int(math.Round(float64(*count)*factor)), min(*count, lowest))
	}
	multiply(&w.Fleet.Hosts, scale, 2)
	multiply(&w.Fleet.Ports, scale, MinimumTenantPorts)
	multiply(&w.Fleet.Tenants, scale, len(w.Tenants.Named)+1)
	w.Tenants.Sizes.Max = max(w.Tenants.Sizes.Max*scale, w.Tenants.Sizes.Min)
	w.Changes.Rate *= scale
	for index := range w.Tenants.Named {
		tenant := &w.Tenants.Named[index]
		multiply(&tenant.Ports, scale, MinimumTenantPorts)
		multiply(&tenant.Hosts, scale, 2)
		tenant.ExtraChangeRate *= scale
	}
	for index := range w.Bursts {
		multiply(&w.Bursts[index].Ports, scale, 1)
	}
	for index := range w.Traffic {
		multiply(&w.Traffic[index].Flows, scale, 1)
	}
	probeScale := min(1, scale/fullSamplingScale)
	for _, count := range []*int{&w.Probes.Boots, &w.Probes.Revocations, &w.Probes.Offloads} {
		multiply(count, probeScale, 20)
	}
	multiply(&w.Probes.MinimumSamples, probeScale, 1)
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
