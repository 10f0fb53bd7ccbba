package admission

import (
	"fmt"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// burstSeconds is the size of a tenant's token bucket, in seconds of its rate.
	burstSeconds = 2
	// evictionSampleSize is the number of tenants that are checked for idleness when one is added.
	evictionSampleSize = 4
)

// A tenant's operations per second are limited to twice its write rate, or MinOperationLimit
// if that is higher. The limit halves for each lagHalvingInterval by which replicas lag beyond
// toleratedLag, so the heaviest tenant is refused first. See journal/admission-control.md.
const (
	MinOperationLimit  = 40_000
	toleratedLag       = 100 * time.Millisecond
	lagHalvingInterval = 80 * time.Millisecond
	// guaranteedOperationRate is admitted in total at any lag, which may have another cause than writes.
	guaranteedOperationRate = 500
)

// rateMeter estimates events per second. Its count decays with a time constant of one second.
type rateMeter struct {
	count      float64
	updateTime time.Time
}

func (m *rateMeter) decay(now time.Time) {
	if now.After(m.updateTime) {
		m.count, m.updateTime = m.count*math.Exp(m.updateTime.Sub(now).Seconds()), now
	}
}

type tenantRates struct {
	writes     *rate.Limiter
	operations rateMeter
}

// isIdle reports whether forgetting the tenant gains it less than one operation.
func (t *tenantRates) isIdle(now time.Time) bool {
	t.operations.decay(now)
	return t.operations.count < 1 && t.writes.TokensAt(now) >= float64(t.writes.Burst())
}

// RateLimiter limits the writes and operations per second of each tenant. It holds
// state only for recently active tenants. The zero value is ready for concurrent use.
type RateLimiter struct {
	mutex      sync.Mutex
	tenants    map[string]*tenantRates
	operations rateMeter
	replicaLag time.Duration
}

// SetReplicaLag sets the delay with which frontends and gateways apply changes.
func (l *RateLimiter) SetReplicaLag(lag time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.replicaLag = lag
}

// Admit counts a write of operationCount operations at now, or returns why the tenant must retry later.
func (l *RateLimiter) Admit(tenant string, writesPerSecond, operationCount int, now time.Time) error {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	rates := l.getRates(tenant, writesPerSecond, now)
	l.operations.decay(now)
	operationLimit := max(MinOperationLimit, 2*writesPerSecond)
	switch {
	case rates.operations.count > float64(operationLimit):
		return fmt.Errorf("exceeds its limit of %d operations per second", operationLimit)
	case l.operations.count > guaranteedOperationRate && rates.operations.count+1 > computeLagLimit(l.replicaLag):
		return fmt.Errorf("frontends or gateways are %d ms behind, so the busiest tenants must retry later", l.replicaLag.Milliseconds())
	case !rates.writes.AllowN(now, 1):
		return fmt.Errorf("exceeds its limit of %d writes per second", writesPerSecond)
	}
	rates.operations.count += float64(operationCount)
	l.operations.count += float64(operationCount)
	return nil
}

// CountRemoteWrite counts a write that another controller admitted, so that the limits hold across controllers.
// To keep it cheap, a tenant with a high quota is counted only once it has used this controller too.
func (l *RateLimiter) CountRemoteWrite(tenant string, writesPerSecond, operationCount int, now time.Time) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if 2*writesPerSecond >= MinOperationLimit && l.tenants[tenant] == nil {
		return
	}
	rates := l.getRates(tenant, writesPerSecond, now)
	rates.writes.ReserveN(now, 1)
	rates.operations.count += float64(operationCount)
}

// computeLagLimit returns the operations per second that any tenant may have at this lag.
func computeLagLimit(lag time.Duration) float64 {
	if lag <= toleratedLag {
		return math.Inf(1)
	}
	return MinOperationLimit * math.Exp2(float64(toleratedLag-lag)/float64(lagHalvingInterval))
}

func (l *RateLimiter) getRates(tenant string, writesPerSecond int, now time.Time) *tenantRates {
	if l.tenants == nil {
		l.tenants = map[string]*tenantRates{}
	}
	rates := l.tenants[tenant]
	if rates == nil || rates.writes.Limit() != rate.Limit(writesPerSecond) {
		l.evictIdleTenants(now)
		rates = &tenantRates{writes: rate.NewLimiter(rate.Limit(writesPerSecond), burstSeconds*writesPerSecond)}
		l.tenants[tenant] = rates
	}
	rates.operations.decay(now)
	return rates
}

// evictIdleTenants checks a random sample, because a sweep of all tenants would delay writes.
func (l *RateLimiter) evictIdleTenants(now time.Time) {
	remainingCount := evictionSampleSize
	for tenant, rates := range l.tenants {
		if rates.isIdle(now) {
			delete(l.tenants, tenant)
		}
		if remainingCount--; remainingCount == 0 {
			return
		}
	}
}
