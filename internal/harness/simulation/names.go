package simulation

// In these histories the guests also resolve names, through the agents' resolver and the gateways, while ports are renamed.
// An answer must be that of one version of the guest's tenant, which is no older than its host's report or than the version in
// force when the guest asked.

import (
	"fmt"
	"io"
	"maps"
	"net/netip"
	"slices"
	"time"

	"github.com/miekg/dns"

	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// nameQuery is one question of a guest.
type nameQuery struct {
	guest      *vm
	recordType uint16
	// label is set for A and AAAA, and address for PTR.
	label   string
	address netip.Addr
	// minVersion is the oldest version whose answer is permitted.
	minVersion uint64
}

// RunNames is Run for a history of RunWaits or RunServers with name queries and renames.
func RunNames(seed uint64, trace io.Writer) (statistics Statistics, violation error) {
	return runHistory(seed, trace, func(s *simulation) {
		drawElement(s, startWaitHistory, scheduleServerEpisodes)(s)
		s.scheduleRepeatedly(drawElement(s, 20*time.Millisecond, 200*time.Millisecond), s.renamePorts)
		s.scheduleRepeatedly(20*time.Millisecond, func() { s.startNameQuery(s.workload.drawVM()) })
		s.scheduleAt(activeDuration+recoveryDuration-time.Second, s.requireFinalAnswers)
	})
}

// renamePorts exchanges the names of two ports, so that the other changes still find each name.
func (s *simulation) renamePorts() {
	version := s.oracle.getLatestVersion(s.workload.drawVM().tenantID)
	first, second := s.drawPort(version), s.drawPort(version)
	if first == second {
		return
	}
	newRename := func(name, newName string) *fathomv1.Operation {
		return &fathomv1.Operation{Kind: &fathomv1.Operation_UpdatePort{UpdatePort: &fathomv1.UpdatePort{Name: name, NewName: newName}}}
	}
	if s.controller.write(first.Tenant, newRename(first.Name, "swap"), newRename(second.Name, first.Name),
		newRename("swap", second.Name)) != nil {
		s.statistics["renames"]++
	}
}

// drawPort returns nil if version has no port.
func (s *simulation) drawPort(version *tenantVersion) *referencePort {
	if len(version.ports) == 0 {
		return nil
	}
	return version.ports[drawElement(s, slices.Sorted(maps.Keys(version.ports))...)]
}

// startNameQuery returns a value that becomes true if the query gets an answer other than a failure.
func (s *simulation) startNameQuery(guest *vm) (isAnswered *bool) {
	isAnswered = new(bool)
	h := guest.host
	if !h.isRunning() {
		return isAnswered
	}
	query := nameQuery{guest: guest, recordType: drawElement(s, dns.TypeA, dns.TypeAAAA, dns.TypePTR), label: drawElement(s, portNames...)}
	if port := s.drawPort(s.oracle.getLatestVersion(guest.tenantID)); port != nil && s.drawChance(0.7) {
		query.label = port.Name
	}
	query.minVersion = max(s.oracle.getReportedVersion(h.id, guest.tenantID, s.now), s.waiter.getVersionInForce(guest.tenantID, s.now))
	name := query.label + ".internal."
	if query.recordType == dns.TypePTR {
		query.address = netip.MustParseAddr(drawElement(s, getPortAddresses(s.random.IntN(addressCount))...))
		name, _ = dns.ReverseAddr(query.address.String()) // The address is valid.
	}
	message, err := (&dns.Msg{Question: []dns.Question{{Name: name, Qtype: query.recordType, Qclass: dns.ClassINET}}}).Pack()
	mustSucceed(err)
	s.tracef("%v asks for %s %s from version %d", guest, dns.TypeToString[query.recordType], name, query.minVersion)
	s.statistics["name_queries"]++
	h.machine.ReceiveTCPQuery(s.now, guest.portID, message, func(response []byte) { *isAnswered = s.verifyNameResponse(query, response) }, h)
	h.finishStep()
	return isAnswered
}

// verifyNameResponse returns false for a query that has failed or was dropped.
func (s *simulation) verifyNameResponse(query nameQuery, encoded []byte) (isAnswer bool) {
	var response dns.Msg
	if encoded == nil {
		return false
	}
	mustSucceed(response.Unpack(encoded))
	s.statistics["name_responses_"+dns.RcodeToString[response.Rcode]]++
	if response.Rcode == dns.RcodeServerFailure {
		return false
	}
	var records []string
	for _, record := range response.Answer {
		records = append(records, dns.Field(record, 1))
	}
	actual := fmt.Sprint(response.Rcode, records)
	s.tracef("%v gets the answer %s", query.guest, actual)
	if !slices.ContainsFunc(s.oracle.tenants[query.guest.tenantID][query.minVersion:], func(version *tenantVersion) bool {
		own := version.ports[query.guest.portID]
		return own != nil && own.HostId == query.guest.host.id && fmt.Sprint(version.resolveName(query)) == actual
	}) {
		s.recordViolation("names", "%+v got %s, which no version from %d on answers to %v", query, actual, query.minVersion, query.guest)
	}
	return true
}

// resolveName returns the response code and the records that query has at v.
func (v *tenantVersion) resolveName(query nameQuery) (responseCode int, records []string) {
	port := v.findPort(func(port *referencePort) bool {
		return query.recordType != dns.TypePTR && port.Name == query.label || slices.Contains(port.addresses, query.address)
	})
	if port == nil {
		return dns.RcodeNameError, nil
	}
	if query.recordType == dns.TypePTR {
		return dns.RcodeSuccess, []string{port.Name + ".internal."}
	}
	for _, address := range port.addresses {
		if address.Is4() == (query.recordType == dns.TypeA) {
			records = append(records, address.String())
		}
	}
	return dns.RcodeSuccess, records
}

// requireFinalAnswers requires that every bound guest gets an answer once the faults have ended.
func (s *simulation) requireFinalAnswers() {
	for _, guest := range s.workload.vms {
		if port := s.oracle.getLatestVersion(guest.tenantID).ports[guest.portID]; port != nil && port.HostId == guest.host.id {
			isAnswered := s.startNameQuery(guest)
			s.scheduleAfter(900*time.Millisecond, func() {
				if !*isAnswered {
					s.recordViolation("resolution", "%v got no answer after the last fault", guest)
				}
			})
		}
	}
}
