package offload

import "time"

// LowGatewayLoad is the utilization below which the gateways have capacity for more traffic.
const LowGatewayLoad = 0.3

const (
	// burstDuration sizes the hosts' leaky buckets: a flow is reported once it has
	// sent this much of the threshold rate in excess. At 10 times the threshold
	// that takes 44 ms.
	burstDuration = 400 * time.Millisecond
	// withdrawDivisor sets the rate below which an offloaded flow counts as light.
	withdrawDivisor = 4

	// The threshold halves while the gateways' utilization is above highLoad, and doubles
	// every doublingInterval while it is below LowGatewayLoad. Between the two it stays, so the
	// loop does not oscillate. Above saturatedLoad it halves every halvingInterval.
	saturatedLoad    = 0.9
	highLoad         = 0.6
	halvingInterval  = 250 * time.Millisecond
	doublingInterval = 30 * time.Second
	maxHalvings      = 4
)

// Thresholds holds the rates at which flows are offloaded and withdrawn.
type Thresholds struct {
	config   Config
	halvings uint
	// lastHalving is when the threshold last fell, and lowLoadSince is the last
	// time at which it rose or the load was not low.
	lastHalving, lowLoadSince time.Duration
}

// NewThresholds returns the thresholds of a valid config, for idle gateways.
func NewThresholds(config Config) *Thresholds {
	return &Thresholds{config: config, lastHalving: -halvingInterval}
}

// ObserveGatewayLoad takes the mean utilization of the gateway pool, from 0 to 1,
// and reports whether the thresholds changed.
func (t *Thresholds) ObserveGatewayLoad(now time.Duration, load float64) bool {
	if t.config.Policy != PolicyAdaptive {
		return false
	}
	if load >= LowGatewayLoad {
		t.lowLoadSince = now
	}
	switch {
	case load > highLoad && t.halvings < maxHalvings && now-t.lastHalving >= t.computeHalvingDelay(load):
		t.halvings++
		t.lastHalving = now
	case t.halvings > 0 && now-t.lowLoadSince >= doublingInterval:
		t.halvings--
		t.lowLoadSince = now
	default:
		return false
	}
	return true
}

// computeHalvingDelay returns the shortest time between the last halving and the next. Unless
// packets are being dropped, that is the time in which the last one takes effect: a flow at 1.5 times
// the current threshold fills its bucket. Otherwise the threshold would fall further than needed.
func (t *Thresholds) computeHalvingDelay(load float64) time.Duration {
	if load > saturatedLoad || t.halvings == 0 {
		return halvingInterval
	}
	return 2 * burstDuration << t.halvings
}

// OffloadRate returns the rate, in bytes per second, at which a flow is
// offloaded, or 0 if offload is off.
func (t *Thresholds) OffloadRate() uint64 {
	if t.config.Policy == PolicyOff {
		return 0
	}
	return t.config.ThresholdBytesPerSecond >> t.halvings
}

// BurstBytes returns how much a flow must send in excess of OffloadRate before
// its host reports it. It does not fall with the rate, or single packets would
// be reported.
func (t *Thresholds) BurstBytes() uint64 {
	return t.config.ThresholdBytesPerSecond * uint64(burstDuration/time.Millisecond) / 1000
}

// computeWithdrawRate returns the rate below which an offloaded flow counts as light.
func (t *Thresholds) computeWithdrawRate() uint64 { return t.OffloadRate() / withdrawDivisor }
