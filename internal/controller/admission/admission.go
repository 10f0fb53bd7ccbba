// Package admission shares a controller's capacity between tenants. It charges
// each call's cost to its tenant, and refuses the tenants that exceed their share.
package admission

import (
	"cmp"
	"context"
	"math"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"fathom.example/fathom/internal/controller/catalog"
)

// Class is a kind of work. A tenant has one share of each, so its reads do not displace its writes.
type Class uint8

const (
	// Write covers writes and dry runs.
	Write Class = iota
	// Wait covers waits for a version.
	Wait
	// Read covers the other calls that change nothing.
	Read
	// Administration covers the calls that change anything but a tenant.
	Administration
	// Decoding covers the bytes of requests, whether or not they are valid and admitted.
	Decoding
)

const (
	// maxShare is the cost per second of a tenant's writes under the default quota, and of each other class.
	maxShare = time.Second
	// Reads and decoding may have the same burst, but decay this many times more slowly.
	readDecaySeconds = 4
	// Writes above minLongWriteCost stop their shard and the feed for several milliseconds. Their costs, decaying
	// over longWriteDecaySeconds, are limited so that they delay less than 1% of other tenants' writes.
	minLongWriteCost      = 100 * time.Millisecond
	longWriteDecaySeconds = 15
	maxLongWriteUsage     = 5 * time.Second
	// maxSmallWriteCost bounds the writes that Charge may ignore.
	maxSmallWriteCost = time.Millisecond
	// maxConcurrentLists keeps one tenant's burst of lists from occupying every core.
	maxConcurrentLists = 2
	// burstSeconds is the size of a tenant's token bucket of writes, in seconds of its quota.
	burstSeconds = 2
	// maxDebtBursts is what the other replicas of a shard can admit at once. More was admitted under a higher quota.
	maxDebtBursts = 4
	// evictionSampleSize is the number of accounts that are checked for idleness when one is added.
	evictionSampleSize = 2
)

// Priority selects one of a tenant's accounts for writes. A write also counts against those of lower priorities.
type Priority uint8

// A tenant's own writes refuse none of an operator, and no other write refuses the change of a quota.
const (
	TenantPriority Priority = iota
	OperatorPriority
	QuotaPriority
)

// Request describes one call.
type Request struct {
	Tenant string
	Class  Class
	// Cost is an upper estimate for Admit, and the real cost for Charge.
	Cost time.Duration
	// WritesPerSecond is the tenant's quota if Class is Write, and otherwise 0.
	WritesPerSecond int
	Priority        Priority
}

// GetWeight returns the number of shares that the tenant's quota gives it.
func (r Request) GetWeight() float64 {
	return max(1, float64(r.WritesPerSecond)/catalog.DefaultWriteRate)
}

type accountKey struct {
	tenant   string
	class    Class
	priority Priority
}

// account holds costs in seconds. Sums that decay with a time constant of one second estimate rates per second.
type account struct {
	updateTime time.Time
	// usage is the decaying sum of finished calls.
	usage          float64
	longWriteUsage float64
	estimateError  estimateError
	class          Class
	// pending is the estimated cost of the calls in progress.
	pending time.Duration
	writes  *rate.Limiter
	// listSlots has an element for each list that is being produced. Only the class Read has it.
	listSlots chan struct{}
}

func (a *account) decay(now time.Time) {
	if elapsed := now.Sub(a.updateTime); elapsed > 0 {
		factor := math.Exp(-elapsed.Seconds())
		if a.class == Read || a.class == Decoding {
			factor = math.Exp(-elapsed.Seconds() / readDecaySeconds)
		}
		longFactor := math.Exp(-elapsed.Seconds() / longWriteDecaySeconds)
		a.longWriteUsage *= longFactor
		a.estimateError.decay(longFactor)
		a.usage *= factor
		a.updateTime = now
	}
}

func (a *account) addUsage(cost time.Duration) {
	a.usage += cost.Seconds()
	if cost > minLongWriteCost {
		a.longWriteUsage += cost.Seconds()
	}
}

// isIdle reports whether forgetting the account gains its tenant almost nothing.
func (a *account) isIdle(now time.Time) bool {
	a.decay(now)
	hasFullBucket := a.writes == nil || a.writes.TokensAt(now) >= float64(a.writes.Burst())
	return a.pending == 0 && a.usage < callCost.Seconds() && hasFullBucket &&
		a.longWriteUsage < minLongWriteCost.Seconds() && a.estimateError.excessCost < minSlowWriteExcess.Seconds()
}

// Controller holds state only for recently active tenants. The zero value is ready for concurrent use.
type Controller struct {
	mutex    sync.Mutex
	accounts map[accountKey]*account
	limiter  writeLimiter
}

// Ticket stands for an admitted call. Finish or Abort must be called once.
type Ticket struct {
	controller *Controller
	account    *account
	request    Request
	startTime  time.Time
	// costFactor is that of the tenant's estimateError at startTime.
	costFactor float64
}

// Admit starts a call, or returns a *Refusal. The decision ignores
// the cost of this call, so a tenant that has been quiet can make a call of any size.
func (c *Controller) Admit(request Request, now time.Time) (Ticket, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	account := c.getAccount(request, now)
	costFactor := account.estimateError.getFactor()
	recentCost := (account.usage + costFactor*account.pending.Seconds()) / request.GetWeight()
	if recentCost > maxShare.Seconds() ||
		request.Cost > minLongWriteCost && account.longWriteUsage > maxLongWriteUsage.Seconds()*request.GetWeight() {
		return Ticket{}, ErrShareExceeded
	}
	if request.Class == Write {
		if !account.writes.AllowN(now, 1) {
			return Ticket{}, newQuotaRefusal(request)
		}
		if !c.limiter.admitWrite(request.Cost, recentCost, request.GetWeight(), now) {
			return Ticket{}, c.limiter.refusal
		}
	}
	account.pending += request.Cost
	for lower := request; lower.Priority > TenantPriority; {
		lower.Priority--
		c.chargeAccount(lower, now)
	}
	return Ticket{c, account, request, now, costFactor}, nil
}

// GetExpectedCost returns the estimate of a write, corrected by the real costs of its tenant's recent writes.
func (t Ticket) GetExpectedCost() time.Duration {
	return time.Duration(t.costFactor * float64(t.request.Cost))
}

// AcquireListSlot waits for the tenant's earlier lists. It fails if their real
// cost has used the tenant's share. Otherwise ReleaseListSlot must follow.
func (t Ticket) AcquireListSlot(ctx context.Context) error {
	select {
	case t.account.listSlots <- struct{}{}:
	case <-ctx.Done():
		return ctx.Err()
	}
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	err := ctx.Err()
	if t.account.usage > maxShare.Seconds() {
		err = ErrShareExceeded
	}
	if err != nil {
		t.ReleaseListSlot()
	}
	return err
}

// ReleaseListSlot lets the tenant's next list start.
func (t Ticket) ReleaseListSlot() { <-t.account.listSlots }

// Finish replaces the estimate by the real cost.
func (t Ticket) Finish(cost time.Duration, now time.Time) { t.release(cost, now, true) }

// Abort is Finish for a write that failed without a result from its shard.
func (t Ticket) Abort(cost time.Duration, now time.Time) { t.release(cost, now, false) }

func (t Ticket) release(cost time.Duration, now time.Time, hasResult bool) {
	t.controller.mutex.Lock()
	defer t.controller.mutex.Unlock()
	t.account.decay(now)
	t.account.pending -= t.request.Cost
	if t.request.Class == Write {
		t.controller.limiter.finishWrite(t.request.Cost, now.Sub(t.startTime), hasResult)
		if hasResult {
			cost = t.account.estimateError.recordWrite(t.request.Cost, cost, now)
			t.controller.limiter.recordSavedWrite(cost)
		} else {
			// The quota counts saved writes. Otherwise the retries of an outage would leave none of it for them.
			t.account.writes.AllowN(now, -1)
		}
	}
	t.account.addUsage(cost)
}

// Charge counts writes that another controller admitted, so that the limits hold across controllers.
// To keep it cheap, a small write under a high quota counts only once the tenant has used this controller too.
func (c *Controller) Charge(requests []Request, now time.Time) {
	if len(requests) == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, request := range requests {
		c.limiter.recordSavedWrite(request.Cost)
		for priority := range request.Priority + 1 {
			request.Priority = priority
			c.chargeAccount(request, now)
		}
	}
}

func (c *Controller) chargeAccount(request Request, now time.Time) {
	isNegligible := request.Cost < maxSmallWriteCost && request.WritesPerSecond >= catalog.DefaultWriteRate
	if isNegligible && c.accounts[accountKey{request.Tenant, Write, request.Priority}] == nil {
		return
	}
	account := c.getAccount(request, now)
	if account.writes.TokensAt(now) > -maxDebtBursts*float64(account.writes.Burst()) {
		account.writes.ReserveN(now, 1)
	}
	account.addUsage(request.Cost)
}

// Load is what a Controller cannot measure by itself.
type Load struct {
	// ReplicaLag is the delay with which frontends and gateways apply changes.
	ReplicaLag time.Duration
	// NetworkDelay is the part of a write's latency that the distance between the controllers causes.
	NetworkDelay time.Duration
	// SaveDelay is the part that the save of its acknowledgement in the credentials directory causes.
	SaveDelay time.Duration
}

// UpdateLimit recomputes the limit on all tenants' writes. Call it about every 50 ms, with increasing times.
// It returns the Reason of the refusals of a stage that is overloaded, or "".
func (c *Controller) UpdateLimit(load Load, now time.Time) (overloadReason string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.limiter.updateLimit(load, now)
	return cmp.Or(c.limiter.controller.formatReason(controllerStage), c.limiter.replicas.formatReason(replicaStage))
}

// GetWriteShare returns the cost per second above which a tenant's writes are refused.
func (c *Controller) GetWriteShare() time.Duration {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.limiter.refusal == nil {
		return maxShare
	}
	return min(time.Duration(c.limiter.tokens*float64(time.Second)), maxShare)
}

func (c *Controller) getAccount(request Request, now time.Time) *account {
	key := accountKey{request.Tenant, request.Class, request.Priority}
	found := c.accounts[key]
	if found == nil {
		if c.accounts == nil {
			c.accounts = map[accountKey]*account{}
		}
		c.evictIdleAccounts(now)
		found = &account{updateTime: now, class: request.Class}
		if request.Class == Read {
			found.listSlots = make(chan struct{}, maxConcurrentLists)
		}
		c.accounts[key] = found
	}
	quota := rate.Limit(request.WritesPerSecond)
	if request.Class == Write && (found.writes == nil || found.writes.Limit() != quota) {
		previous := found.writes
		found.writes = rate.NewLimiter(quota, burstSeconds*request.WritesPerSecond)
		if previous != nil {
			// The used part of the burst stays used, but a debt ends with the quota under which it arose.
			usedCount := previous.Burst() - max(0, int(previous.TokensAt(now)))
			found.writes.AllowN(now, min(usedCount, usedCount*found.writes.Burst()/max(1, previous.Burst())))
		}
	}
	found.decay(now)
	return found
}

// evictIdleAccounts checks a random sample, because a sweep of all accounts would delay calls.
func (c *Controller) evictIdleAccounts(now time.Time) {
	checkedCount := 0
	for key, sampled := range c.accounts {
		if sampled.isIdle(now) {
			delete(c.accounts, key)
		}
		checkedCount++
		if checkedCount == evictionSampleSize {
			return
		}
	}
}
