package core

import (
	"cmp"
	"net/netip"
	"slices"
	"time"

	"fathom.example/fathom/internal/agent/dnscodec"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/namequery"
)

const (
	// gatewayQueryTimeout is the time after which a query without a gateway's answer fails.
	gatewayQueryTimeout = 2 * time.Second
	// promptAttemptCount is the number of attempts that follow a refusal at once, and a silence without a backoff.
	promptAttemptCount = 3
	// substituteLifetime is the time for which queries start at a gateway that has answered in place of another.
	substituteLifetime = 5 * time.Second
)

// gatewayAttempts is the progress of a query that a gateway answers.
type gatewayAttempts struct {
	// version is the lowest at which an answer is accepted.
	version uint64
	// askedGateways has the destination of each attempt.
	askedGateways []netip.AddrPort
	// indexingGateway, if valid, has begun to index the tenant's names. It gets the attempt after the next timeout, because
	// in a large pool each attempt would otherwise reach a gateway that has yet to begin.
	indexingGateway netip.AddrPort
	// retryAt is 0 once the query has been passed to the upstream.
	retryAt, expiresAt Time
}

// substituteGateway is the gateway that answered the last query which its first gateway did not. An idle host learns of a dead
// gateway only with its next check, and would otherwise wait for a timeout in each query until then.
type substituteGateway struct {
	address   netip.AddrPort
	expiresAt Time
}

// askNextGateway makes the next attempt. An answer to an earlier one is still accepted.
func (r *dnsResolver) askNextGateway(now Time, token uint32, query *pendingQuery, output Output) {
	target := r.selectNameGateway(now, query)
	if query.indexingGateway.IsValid() && now >= query.retryAt && !r.isReportedFenced {
		target = cmp.Or(r.selector.gateways.findGateway(query.indexingGateway), target)
		query.indexingGateway = netip.AddrPort{}
	}
	attemptCount := len(query.askedGateways)
	header := geneve.Header{
		Control: geneve.ControlNameQuery, TenantID: query.port.TenantID, Version: query.version, Source: query.port.getBinding(), Token: token,
		GatewayToken: r.selector.gateways.removalStamp,
		// The subpath varies, so that a failed one only delays the answer.
		SubpathIndex: uint8((mixToken(token) + uint32(attemptCount)) % uint32(target.liveness.subpathCount)),
	}
	r.sendDatagram(target.address, &header, query.GatewayQuestion.AppendQuery(nil), output)
	if attemptCount > 0 {
		query.port.counters.events[counterDNSRetries]++
	}
	query.askedGateways = append(query.askedGateways, target.address)
	timeout := target.liveness.roundTrip.getAnswerTimeout() << max(0, attemptCount+1-promptAttemptCount)
	query.retryAt = min(now+timeout, query.expiresAt)
	r.queriesDueAt = getEarlier(r.queriesDueAt, query.retryAt)
}

// selectNameGateway returns the gateway that query has asked least often. Among those it prefers the substitute, then the one
// that decides the port's packets, then the pool's order, with failed gateways last.
func (r *dnsResolver) selectNameGateway(now Time, query *pendingQuery) *gateway {
	gateways := &r.selector.gateways
	best := r.selector.selectDecidingGateway(mixToken(uint32(model.CounterOfID(query.port.ID))))
	if now < r.substitute.expiresAt && !r.isReportedFenced {
		if substitute := gateways.findGateway(r.substitute.address); substitute != nil && substitute.state != gatewayFailed {
			best = substitute
		}
	}
	if len(query.askedGateways) == 0 || r.isReportedFenced {
		return best
	}
	getCost := func(candidate *gateway) (cost int) {
		for _, asked := range query.askedGateways {
			if asked == candidate.address {
				cost += 2
			}
		}
		if candidate.state == gatewayFailed {
			cost++
		}
		return cost
	}
	for index := range gateways.pool {
		if candidate := &gateways.pool[index]; getCost(candidate) < getCost(best) {
			best = candidate
		}
	}
	return best
}

// receiveNameAnswer ignores an answer unless its token, tenant and binding are those of a pending query.
func (r *dnsResolver) receiveNameAnswer(now Time, source netip.AddrPort, header *geneve.Header, body []byte, output Output) {
	token := header.Token
	query := r.queries.Get(token)
	if query == nil || query.retryAt == 0 || header.Flags&geneve.FlagReply == 0 ||
		header.TenantID != query.port.TenantID || header.Source != query.port.getBinding() {
		return
	}
	answer, isWellFormed := query.GatewayQuestion.DecodeAnswer(body)
	if !isWellFormed {
		return
	}
	attemptCount := len(query.askedGateways)
	switch {
	case answer.Status >= namequery.StatusBehind || header.Version < query.version:
		if answer.Status == namequery.StatusIndexing {
			query.indexingGateway = cmp.Or(query.indexingGateway, source)
		}
		if source == query.askedGateways[attemptCount-1] && attemptCount < min(promptAttemptCount+1, len(r.selector.gateways.pool)) {
			r.askNextGateway(now, token, query, output)
		}
		return
	case answer.Status == namequery.StatusRefused:
		r.failQuery(token, query, dnscodec.FailureGateways, output)
	case query.NeedsUpstream(&answer) && query.Alias != nil:
		r.finishQuery(token, query, query.Alias.UpstreamResponse, output)
	case query.NeedsUpstream(&answer) && r.findUpstreamFailure(query.port) == nil && r.isBound(query.port):
		r.forwardQuery(now, token, query)
	case query.Responder == dnscodec.ResponderUpstream:
		r.finishQuery(token, query, query.buildRefusal(dnscodec.FailureNoOutsideAccess), output)
	default:
		r.finishQuery(token, query, query.BuildGatewayResponse(&answer), output)
	}
	if source != query.askedGateways[0] && slices.Contains(query.askedGateways, source) {
		r.substitute = substituteGateway{source, now + substituteLifetime}
	}
}

// handleQueryDeadlines repeats or fails the queries that no gateway has answered in time.
func (r *dnsResolver) handleQueryDeadlines(now Time, output Output) {
	for _, entry := range slices.Clone(r.queries.Entries()) {
		switch query := entry.Value; {
		case query.retryAt == 0:
		case query.retryAt > now:
			r.queriesDueAt = getEarlier(r.queriesDueAt, query.retryAt)
		case query.expiresAt <= now || !r.isBound(query.port):
			r.failQuery(entry.Key, query, dnscodec.FailureGateways, output)
		case r.selector.gateways.link.isSilent():
			query.retryAt = min(now+minAnswerTimeout, query.expiresAt)
			r.queriesDueAt = getEarlier(r.queriesDueAt, query.retryAt)
		default:
			r.askNextGateway(now, entry.Key, query, output)
		}
	}
}
