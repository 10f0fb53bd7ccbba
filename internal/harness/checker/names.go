package checker

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"github.com/miekg/dns"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
)

const (
	nameSuffix = ".internal."
	// resolverTimeout is how long the agent tries the gateways before it answers SERVFAIL.
	resolverTimeout = 2 * maxTransitTime
	// callerGone is the answer at a version at which the caller is not bound to its host.
	callerGone = "the caller is not bound to its host"
)

// labelPattern matches the port names that have records.
var labelPattern = regexp.MustCompile(`^[a-z0-9]([a-z0-9-]*[a-z0-9])?$`)

// nameVerifier judges the queries of one tenant.
type nameVerifier struct {
	*checker
	t        *tenant
	findings *tally
	// portsByName holds the states of the ports that have records by their domain names and their reverse names.
	portsByName map[string][]*portState
}

// verifyNameQueries checks that each answer is that of the caller's tenant at a version that its host may still use.
func (c *checker) verifyNameQueries() error {
	tenants := slices.DeleteFunc(c.listTenants(), func(t *tenant) bool { return len(t.nameQueries) == 0 })
	return runParallel(c, tenants, func(t *tenant, findings *tally) error {
		verifier := nameVerifier{c, t, findings, t.indexNames()}
		for _, query := range t.nameQueries {
			verifier.verifyQuery(query)
		}
		return nil
	})
}

func (t *tenant) indexNames() map[string][]*portState {
	index := map[string][]*portState{}
	for _, states := range t.ports {
		for _, port := range states {
			if !labelPattern.MatchString(port.name) {
				continue
			}
			index[port.name+nameSuffix] = append(index[port.name+nameSuffix], port)
			for _, address := range port.addresses {
				reverseName, _ := dns.ReverseAddr(address.String()) // The address is valid.
				index[reverseName] = append(index[reverseName], port)
			}
		}
	}
	return index
}

func formatAnswer(responseCode string, records []string) string {
	return fmt.Sprint(responseCode, " ", slices.Sorted(slices.Values(records)))
}

// resolve returns the answer to query at version, and lowers *until like lifetime.observe. The name must be internal.
func (v *nameVerifier) resolve(query *simv1.NameQuery, version uint64, until *uint64) string {
	if caller := findPort(v.t.ports[query.PortId], version, until); caller == nil || caller.host != query.Host {
		return callerGone
	}
	recordType, name, _ := strings.Cut(query.Question, " ")
	var owner *portState
	for _, port := range v.portsByName[strings.ToLower(dns.Fqdn(name))] {
		if port.observe(version, until) {
			owner = port
		}
	}
	switch {
	case owner == nil:
		return formatAnswer("NXDOMAIN", nil)
	case recordType == "PTR":
		return formatAnswer("NOERROR", []string{owner.name + nameSuffix})
	}
	var records []string
	for _, address := range slices.DeleteFunc(slices.Clone(owner.addresses), func(a netip.Addr) bool { return a.Is4() != (recordType == "A") }) {
		records = append(records, address.String())
	}
	return formatAnswer("NOERROR", records)
}

// listAnswers returns the answers to query at the versions from first to last.
func (v *nameVerifier) listAnswers(query *simv1.NameQuery, first, last uint64) (answers []string) {
	for version := max(first, 1); version <= last; {
		until := uint64(noEnd)
		answers = append(answers, v.resolve(query, version, &until))
		version = until
	}
	return slices.Compact(answers)
}

func (v *nameVerifier) verifyQuery(query *simv1.NameQuery) {
	t, origin := v.t, v.sources.findSource(query.Host)
	sendTime := origin.convertTime(query.SendTime)
	during := period{sendTime - origin.getClockError(sendTime), sendTime + resolverTimeout}
	if query.AnswerTime != 0 {
		during.endTime = origin.convertTime(query.AnswerTime) + origin.getClockError(sendTime)
	}
	v.findings.NameQueryCount++
	first, last := v.findOldestVersion(t, query.Host, during.startTime), t.getNewestVersion(during.endTime)
	permitted := v.listAnswers(query, first, last)
	answer := formatAnswer(query.ResponseCode, query.Records)
	promise := PromiseEnforcement
	switch isUnanswered := query.AnswerTime == 0 || query.ResponseCode == "SERVFAIL"; {
	case slices.Contains(permitted, answer):
		return
	case t.unknownTime <= during.endTime:
		v.findings.addExemptions(ExemptUnknownState, 1)
		return
	case isUnanswered && slices.Contains(permitted, callerGone):
		return
	case isUnanswered:
		if reason := v.findExemption(query.Host, during); reason != "" {
			v.findings.addExemptions(reason, 1)
			return
		}
		promise = PromiseDelivery
	case len(query.Records) > 0 && !slices.Contains(v.listAnswers(query, 1, last), answer):
		promise = PromiseIsolation // The tenant has never had these records.
	}
	v.findings.addViolation(promise, sendTime, func() string {
		return fmt.Sprintf("tenant %d: the query %q of port %d on host-%d at %s got the answer %q at %s; versions %d to %d answer %q",
			t.id, query.Question, query.PortId, query.Host, formatTime(sendTime), answer, formatTime(during.endTime), first, last, permitted)
	})
}

// findExemption returns the reason that excuses an unanswered query, or "". The agent repeats a query at another gateway,
// so the fault of one gateway is none.
func (v *nameVerifier) findExemption(host uint32, during period) string {
	switch {
	case v.faults.canHostDrop(host, during.startTime, during.endTime),
		v.faults.hasLostDisk(host, during.startTime-reconnectTime, during.endTime):
		return exemptHostFault
	case v.lacksCurrentGateway(host, during):
		return exemptGatewayFault
	}
	return ""
}

// lacksCurrentGateway reports whether, at some time of the query, every gateway was down, cut from the hosts, or without changes
// since before the tenant version of host.
func (v *nameVerifier) lacksCurrentGateway(host uint32, during period) bool {
	hostVersion := v.sources.findSource(host).getReports(host, v.t.id).findLastBefore(during.endTime + maxTransitTime).version
	var disabling []fault
	for _, candidate := range v.faults.gateways {
		isBehind := candidate.affects(simv1.Plane_PLANE_CONTROL) && v.t.getNewestVersion(candidate.startTime-maxTransitTime) < hostVersion
		if candidate.affects(simv1.Plane_PLANE_DATA) || isBehind {
			candidate.plane = simv1.Plane_PLANE_DATA
			disabling = append(disabling, candidate)
		}
	}
	return findOutages(disabling, simv1.Plane_PLANE_DATA, v.topology.GetGatewayCount()).overlap(during.startTime-recoveryTime, during.endTime)
}
