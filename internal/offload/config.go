// Package offload decides which flows get a direct rule and when the rule is
// withdrawn. It is pure: time and measured rates are its inputs.
package offload

// DefaultThresholdBytesPerSecond is the rate of inner IP bytes at which a flow
// is offloaded while the gateways are not under load.
const DefaultThresholdBytesPerSecond = 20_000
