package offload

import (
	"math"
	"net/netip"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const threshold = DefaultThresholdBytesPerSecond

func newKey(portID uint64, remote byte) Key {
	return Key{PortID: portID, Remote: netip.PrefixFrom(netip.AddrFrom4([4]byte{10, 0, 0, remote}), 32)}
}

func newTestTable(modify func(*Config)) *Table[struct{}] {
	config := DefaultConfig()
	modify(&config)
	return NewTable[struct{}](NewThresholds(config))
}

// countPathChanges reports one flow every second for duration, at the rates that getRate gives.
func countPathChanges(policy Policy, duration time.Duration, getRate func(second int) float64) (changeCount int) {
	table, key := newTestTable(func(config *Config) { config.Policy = policy }), newKey(1, 1)
	for now := time.Duration(0); now < duration; now += ReportInterval {
		rate := uint64(getRate(int(now/time.Second)) * threshold)
		if flow := table.Find(key); flow != nil && rate > 0 {
			table.ObserveRate(now, flow, rate)
		} else if flow == nil && table.CanAdmit(now, Candidate{Key: key, Rate: rate, IsInitiator: true}) {
			table.Admit(now, Candidate{Key: key, Rate: rate, IsInitiator: true})
			changeCount++
		}
		for _, flow := range table.Expire(now) {
			table.Remove(flow)
			changeCount++
		}
	}
	return changeCount
}

func TestRateAroundThresholdChangesPathOnce(t *testing.T) {
	getRate := func(second int) float64 { return 1 + 0.1*math.Sin(float64(second)) }
	require.Equal(t, 1, countPathChanges(PolicyAdaptive, time.Minute, getRate))
}

func TestHoldTimeGrowsUntilPeriodicFlowStays(t *testing.T) {
	getRate := func(second int) float64 {
		if second%30 < 2 {
			return 5
		}
		return 0
	}
	require.Equal(t, 5, countPathChanges(PolicyHysteresis, time.Hour, getRate))
}

func TestLightFlowAndDisabledPolicyOffloadNothing(t *testing.T) {
	require.Zero(t, countPathChanges(PolicyAdaptive, time.Minute, func(int) float64 { return 0.99 }))
	require.Zero(t, countPathChanges(PolicyOff, time.Minute, func(int) float64 { return 100 }))
}

func TestIdleFlowExpiresAndIsForgotten(t *testing.T) {
	table, config := newTestTable(func(*Config) {}), DefaultConfig()
	table.Admit(0, Candidate{Key: newKey(1, 1), Rate: threshold, IsInitiator: true})
	require.Empty(t, table.Expire(config.MinHold-1))
	require.Len(t, table.Expire(config.MinHold), 1)
	table.Remove(table.Flows()[0])
	require.Len(t, table.withdrawals, 1)
	table.Expire(config.MinHold + config.MaxHold + 1)
	require.Empty(t, table.withdrawals)
}

func TestCapEvictsOnlyMuchLighterFlow(t *testing.T) {
	table := newTestTable(func(config *Config) { config.MaxRulesPerPort, config.MaxRulesPerHost = 2, 3 })
	lightestOfHost := table.Admit(0, Candidate{Key: newKey(1, 1), Rate: threshold, IsInitiator: true})
	lightestOfPort := table.Admit(0, Candidate{Key: newKey(2, 1), Rate: 2 * threshold, IsInitiator: true})
	table.Admit(0, Candidate{Key: newKey(2, 2), Rate: 3 * threshold, IsInitiator: true})

	require.False(t, table.CanAdmit(0, Candidate{Key: newKey(2, 3), Rate: 7 * threshold, IsInitiator: true}))
	require.True(t, table.CanAdmit(0, Candidate{Key: newKey(2, 3), Rate: 8 * threshold, IsInitiator: true}))
	require.Same(t, lightestOfPort, table.FindVictim(0, 2))
	table.Remove(lightestOfPort)
	table.Admit(0, Candidate{Key: newKey(2, 3), Rate: 8 * threshold, IsInitiator: true})

	require.False(t, table.CanAdmit(0, Candidate{Key: newKey(3, 1), Rate: 0}))
	require.True(t, table.CanAdmit(staleRateAge, Candidate{Key: newKey(3, 1), Rate: 0}), "flows without reports are idle")
	require.Same(t, lightestOfHost, table.FindVictim(0, 3))
	require.Len(t, table.Flows(), 3)
}

func TestThresholdFallsQuicklyAndRisesSlowly(t *testing.T) {
	thresholds := NewThresholds(DefaultConfig())
	var now time.Duration
	applyLoad := func(load float64, duration time.Duration) uint64 {
		for end := now + duration; now < end; now += 50 * time.Millisecond {
			thresholds.ObserveGatewayLoad(now, load)
		}
		return thresholds.OffloadRate()
	}
	require.EqualValues(t, threshold, applyLoad(0.5, time.Minute))
	require.EqualValues(t, threshold/16, applyLoad(1, time.Second))
	require.EqualValues(t, threshold/16, applyLoad(1, time.Minute))
	require.EqualValues(t, threshold/16, applyLoad(0.4, time.Minute))
	require.EqualValues(t, threshold/8, applyLoad(0.1, doublingInterval+time.Second))
	require.EqualValues(t, threshold, applyLoad(0.1, time.Hour))
}

func TestThresholdWaitsForEffectBelowSaturation(t *testing.T) {
	thresholds := NewThresholds(DefaultConfig())
	var halvingTimesMs []int64
	for now := time.Duration(0); now < time.Minute; now += 50 * time.Millisecond {
		if thresholds.ObserveGatewayLoad(now, 0.7) {
			halvingTimesMs = append(halvingTimesMs, now.Milliseconds())
		}
	}
	require.Equal(t, []int64{0, 1600, 4800, 11200}, halvingTimesMs)
}

func TestValidateNamesParameterAndValue(t *testing.T) {
	require.NoError(t, DefaultConfig().Validate())
	for expected, modify := range map[string]func(*Config){
		`offload-policy "eager"`:          func(config *Config) { config.Policy = "eager" },
		"offload-threshold 0":             func(config *Config) { config.ThresholdBytesPerSecond = 0 },
		"offload-min-hold 1s":             func(config *Config) { config.MinHold = time.Second },
		"offload-max-hold 3s":             func(config *Config) { config.MaxHold = 3 * time.Second },
		"offload-max-rules-per-host 5000": func(config *Config) { config.MaxRulesPerHost = 5000 },
		"offload-max-rules-per-port -1":   func(config *Config) { config.MaxRulesPerPort = -1 },
	} {
		config := DefaultConfig()
		modify(&config)
		require.ErrorContains(t, config.Validate(), expected)
	}
}
