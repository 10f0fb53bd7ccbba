package simulation

// In these histories a controller waits for single ports, by the rule of catalog.Shard.FindReleases. It takes every gateway for
// unresponsive, and so needs none. Once a wait has passed, its version binds the later packets of its port.

import (
	"io"
	"slices"
	"time"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/controller/catalog"
	"fathom.example/fathom/internal/model"
)

const portWaitPollInterval = 5 * time.Millisecond

// portWait is a wait for the version that was the latest at its start.
type portWait struct {
	port     *referencePort
	version  uint64
	releases []catalog.AddressRelease
	passedAt time.Duration
}

// RunPortWaits is Run for a history of RunWaits or RunOutside with waits for ports, and with renames.
func RunPortWaits(seed uint64, trace io.Writer) (statistics Statistics, violation error) {
	return runHistory(seed, trace, func(s *simulation) {
		faults := []faultKind{{"long_outage", (*simulation).cutOffPartOfCluster}}
		if s.drawChance(0.3) {
			startOutsideHistory(s)
			s.outside.judge.requiresDelivery = false
		} else {
			startWaitHistory(s)
			faults = append(faults, faultKind{"direct_receiver_replaced", (*simulation).replaceDirectReceiver})
		}
		s.scheduleFaults(faults)
		s.scheduleRepeatedly(200*time.Millisecond, s.renamePorts)
		s.scheduleRepeatedly(15*time.Millisecond, s.startPortWait)
	})
}

// replaceDirectReceiver cuts off both ends of the last direct flow, and then gives its destination another receiver.
func (s *simulation) replaceDirectReceiver(end time.Duration) {
	receiver := s.workload.directReceiver
	if receiver == nil {
		return
	}
	for _, h := range s.listDirectHosts() {
		h.cutOff(end)
	}
	s.workload.changePort(receiver, drawElement(s, changeHost, changeRecreate, changeSwapAddresses))
	if port := s.drawPort(s.oracle.getLatestVersion(receiver.tenantID)); port != nil {
		update := &fathomv1.UpdateRoute{Name: getRouteName(drawElement(s, 0, len(routePrefixes)-1)), NextHop: port.Name}
		s.controller.write(port.Tenant, &fathomv1.Operation{Kind: &fathomv1.Operation_UpdateRoute{UpdateRoute: update}})
	}
}

func (s *simulation) startPortWait() {
	tenantID := s.workload.drawVM().tenantID
	port := s.drawPort(s.oracle.getLatestVersion(tenantID))
	if port == nil {
		return
	}
	shard := s.controller.shards[model.ShardOfID(tenantID)]
	tenant := shard.Replica().Tenant(tenantID)
	wait := &portWait{port: port, version: tenant.Version(), releases: shard.FindReleases(tenant, []uint64{port.Id})}
	deadline := s.now + time.Second
	var poll func()
	poll = func() {
		if s.evaluatePortWait(wait) {
			s.recordPortWait(wait)
		} else if s.now < deadline {
			s.scheduleAfter(portWaitPollInterval, poll)
		}
	}
	poll()
}

func (s *simulation) evaluatePortWait(wait *portWait) bool {
	tenantID := wait.port.TenantId
	hasReported := func(hostID, version uint64) bool {
		return s.oracle.getReportedVersion(hostID, tenantID, s.now) >= version
	}
	wait.releases = slices.DeleteFunc(wait.releases, func(release catalog.AddressRelease) bool {
		version := min(release.Version, wait.version)
		return hasReported(release.HostID, version) || s.waiter.getVersionInForce(tenantID, s.now) >= version
	})
	return len(wait.releases) == 0 && (wait.port.HostId == 0 || hasReported(wait.port.HostId, wait.version))
}

func (s *simulation) recordPortWait(wait *portWait) {
	s.tracef("version %d is in force for port %d", wait.version, wait.port.Id)
	wait.passedAt = s.now
	s.portWaits = append(s.portWaits, wait)
	s.statistics["port_waits"]++
	if s.waiter != nil && s.waiter.getVersionInForce(wait.port.TenantId, s.now) < wait.version {
		s.statistics["port_waits_before_tenant"]++
	}
}

// getPortVersionInForce returns the highest version that the waits for ports had put in force before sentAt for a packet
// between guests. isForPort reports whether the version of a wait makes its port the receiver. A host that has lost its state
// may have rolled back behind its report, which no wait can know.
func (s *simulation) getPortVersionInForce(sentAt time.Duration, isForPort func(*portWait) bool, guests ...*vm) (version uint64) {
	if slices.ContainsFunc(guests, func(guest *vm) bool { return guest.host.connectionsLostAt != 0 }) {
		return 0
	}
	for _, wait := range slices.Backward(s.portWaits) {
		isPort := func(guest *vm) bool { return guest.portID == wait.port.Id }
		if wait.version > version && wait.passedAt < sentAt && wait.port.TenantId == guests[0].tenantID &&
			(slices.ContainsFunc(guests, isPort) || isForPort(wait)) {
			version = wait.version
		}
	}
	return version
}
