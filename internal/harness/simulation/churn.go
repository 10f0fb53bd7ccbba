package simulation

import (
	"fmt"
	"io"
	"slices"
	"time"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/session/sessiontick"
)

const (
	churningTenantName = "churning"
	// crowdingTenantCount tenants share the first host, so that their versions exceed one tick.
	crowdingTenantCount = 2 * sessiontick.MaxVersionCount
)

// churn is a workload without packets, in which one tenant keeps entering and leaving the hosts.
type churn struct {
	*simulation
	// enrolledHosts omits the deleted ones.
	enrolledHosts []*host
}

// RunChurn is Run for a history that stresses the frontends' confirmations instead of the packet path.
func RunChurn(seed uint64, trace io.Writer) (statistics Statistics, violation error) {
	return runHistory(seed, trace, startChurn)
}

func startChurn(s *simulation) {
	c := &churn{simulation: s, enrolledHosts: slices.Clone(s.hosts)}
	c.createTenant(churningTenantName, s.hosts[1])
	s.scheduleRepeatedly(drawElement(s, 5*time.Millisecond, 30*time.Millisecond, 200*time.Millisecond), func() {
		c.togglePort(drawElement(s, c.enrolledHosts...))
	})
	// Only slow steps exhaust a budget, and so keep tasks queued.
	if config := s.frontends[0].config; config.ReadStopwatch() > 0 && config.LoopCount == 1 {
		c.crowdFirstHost()
	}
	s.scheduleAfter(s.drawDuration(activeDuration), c.deleteLastHost)
	s.scheduleFaults([]faultKind{
		{"host_cut_off", (*simulation).cutOffHost},
		{"frontend_stall", (*simulation).stallFrontend},
		{"abandoned_session", (*simulation).abandonSession},
	})
}

func newPortCreation(name string, h *host) *fathomv1.Operation {
	return &fathomv1.Operation{Kind: &fathomv1.Operation_CreatePort{CreatePort: &fathomv1.CreatePort{Name: name, Host: h.name}}}
}

func (c *churn) createTenant(name string, h *host) {
	creation := &fathomv1.Operation{Kind: &fathomv1.Operation_CreateTenant{CreateTenant: &fathomv1.CreateTenant{Subnets: subnetTexts}}}
	c.controller.write(name, creation, newPortCreation("permanent", h))
}

// deletePort returns false if the churning tenant has no port with the name of h.
func (c *churn) deletePort(h *host) bool {
	deletion := &fathomv1.Operation{Kind: &fathomv1.Operation_DeletePort{DeletePort: &fathomv1.DeletePort{Name: h.name}}}
	return c.controller.write(churningTenantName, deletion) != nil
}

func (c *churn) togglePort(h *host) {
	if !c.deletePort(h) {
		c.controller.write(churningTenantName, newPortCreation(h.name, h))
	}
}

func (c *churn) crowdFirstHost() {
	var names []string
	for index := range crowdingTenantCount {
		names = append(names, fmt.Sprint("crowding-", index))
		c.createTenant(names[index], c.hosts[0])
	}
	c.scheduleRepeatedly(10*time.Millisecond, func() { c.togglePort(c.hosts[0]) })
	c.scheduleRepeatedly(300*time.Millisecond, func() {
		for _, name := range names {
			c.controller.write(name, newQuotaChange(100+c.random.Uint32N(1000)))
		}
	})
}

// deleteLastHost empties, fences and deletes a host, which may be cut off. The first two hosts stay. The deletion waits for
// the host's confirmation, unless the operator states that the host has stopped.
func (c *churn) deleteLastHost() {
	lastIndex := len(c.enrolledHosts) - 1
	if lastIndex < 2 {
		return
	}
	h := c.enrolledHosts[lastIndex]
	c.enrolledHosts = c.enrolledHosts[:lastIndex]
	h.cutOff(c.now + c.drawDuration(maxFaultDuration))
	c.deletePort(h)
	isUnconfirmed := c.drawChance(0.5)
	c.tracef("%s is fenced (unconfirmed: %t)", h.name, isUnconfirmed)
	change, err := c.controller.registry.UpdateHost(h.name, catalog.HostUpdate{Fence: true, IsFenceUnconfirmed: &isUnconfirmed})
	mustSucceed(err)
	c.controller.commitChange(model.SystemShard, change)
	if !isUnconfirmed {
		c.controller.deleteHost(h.name)
	}
}

// abandonSession has a host leave a frontend that is cut from everything until end. That then loads a snapshot, and
// learns of the closed connection only later. The host is cut off meanwhile.
func (s *simulation) abandonSession(end time.Duration) {
	h := drawElement(s, s.hosts...)
	abandoned := h.connection
	if abandoned == nil {
		return
	}
	s.tracef("%s abandons its session", h.name)
	h.connection = nil
	h.reconnect()
	for shard := range abandoned.frontend.stalledUntil {
		abandoned.frontend.stalledUntil[shard] = max(abandoned.frontend.stalledUntil[shard], end)
	}
	s.scheduleAfter(s.drawDuration(end-s.now), func() { h.cutOff(end + time.Second/2) })
	s.scheduleAt(end, abandoned.frontend.reloadSnapshot)
	s.scheduleAt(end+s.drawDuration(time.Second), abandoned.close)
}
