// Package offload decides which flows get a direct rule and when the rule is
// withdrawn. It is pure: time and measured rates are its inputs.
//
// A Thresholds value holds what all hosts of a frontend share, and a Table holds
// the offloaded flows of one host. Times are durations since any fixed instant
// of a monotonic clock. Nothing here is safe for concurrent use.
package offload

import (
	"fmt"
	"time"
)

// DefaultThresholdBytesPerSecond is the rate of inner IP bytes at which a flow
// is offloaded while the gateways are not under load.
const DefaultThresholdBytesPerSecond = 20_000

// ReportInterval is the period at which hosts report the rates of flows.
const ReportInterval = time.Second

// MaxRulesPerHostLimit is the largest value of Config.MaxRulesPerHost.
const MaxRulesPerHostLimit = 4096

// Policy selects how flows are offloaded and withdrawn.
// journal/decisions/offload-policy.md compares the policies.
type Policy string

const (
	// PolicyAdaptive is PolicyHysteresis with a threshold that falls while the
	// gateways are busy. It is the default.
	PolicyAdaptive Policy = "adaptive"
	// PolicyHysteresis withdraws a flow after it has stayed far below the
	// threshold for a hold time, which grows each time the flow returns. It keeps
	// the number of rules independent of gateway load, but does not relieve
	// gateways that many medium flows fill. Use it if the load signal is wrong.
	PolicyHysteresis Policy = "hysteresis"
	// PolicyOff offloads nothing, so all traffic crosses the gateways. Use it to
	// measure gateways, or where hosts cannot reach each other.
	PolicyOff Policy = "off"
)

// Config holds the parameters of the offload policy.
type Config struct {
	Policy Policy
	// ThresholdBytesPerSecond is the rate at which a flow is offloaded.
	// PolicyAdaptive lowers it to as little as a sixteenth.
	ThresholdBytesPerSecond uint64
	// MinHold is how long a flow must stay light before it is withdrawn. The time
	// grows, up to MaxHold, each time a withdrawn flow returns.
	MinHold, MaxHold time.Duration
	// MaxRulesPerPort and MaxRulesPerHost cap the direct rules. At a cap, a flow
	// can only replace one that is much lighter.
	MaxRulesPerPort, MaxRulesPerHost int
}

// DefaultConfig returns the parameters that suit the reference traffic.
func DefaultConfig() Config {
	return Config{
		Policy:                  PolicyAdaptive,
		ThresholdBytesPerSecond: DefaultThresholdBytesPerSecond,
		MinHold:                 5 * time.Second,
		MaxHold:                 2 * time.Minute,
		MaxRulesPerPort:         1024,
		MaxRulesPerHost:         2048,
	}
}

// Validate returns an error that names the first invalid parameter by its flag.
func (c Config) Validate() error {
	const minThreshold, maxThreshold, maxHold = 1000, 1 << 40, time.Hour
	switch {
	case c.Policy != PolicyAdaptive && c.Policy != PolicyHysteresis && c.Policy != PolicyOff:
		return fmt.Errorf("offload-policy %q: expected adaptive, hysteresis or off", c.Policy)
	case c.ThresholdBytesPerSecond < minThreshold || c.ThresholdBytesPerSecond > maxThreshold:
		return fmt.Errorf("offload-threshold %d: expected %d to %d bytes per second",
			c.ThresholdBytesPerSecond, minThreshold, maxThreshold)
	case c.MinHold < staleRateAge || c.MinHold > maxHold:
		return fmt.Errorf("offload-min-hold %v: expected %v to %v", c.MinHold, staleRateAge, maxHold)
	case c.MaxHold < c.MinHold || c.MaxHold > maxHold:
		return fmt.Errorf("offload-max-hold %v: expected offload-min-hold (%v) to %v", c.MaxHold, c.MinHold, maxHold)
	case c.MaxRulesPerHost < 1 || c.MaxRulesPerHost > MaxRulesPerHostLimit:
		return fmt.Errorf("offload-max-rules-per-host %d: expected 1 to %d", c.MaxRulesPerHost, MaxRulesPerHostLimit)
	case c.MaxRulesPerPort < 1 || c.MaxRulesPerPort > MaxRulesPerHostLimit:
		return fmt.Errorf("offload-max-rules-per-port %d: expected 1 to %d", c.MaxRulesPerPort, MaxRulesPerHostLimit)
	}
	return nil
}
