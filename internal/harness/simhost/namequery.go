package simhost

import (
	"fmt"
	"net/netip"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/network/packet"
)

// queryTimeout exceeds the time after which the agent answers SERVFAIL.
const queryTimeout = 2500 * time.Millisecond

// queryKey identifies a query of one VM.
type queryKey struct {
	guest          *vm
	sourcePort, id uint16
}

// pendingQueries holds the *simv1.NameQuery of each query without an answer, by queryKey.
type pendingQueries struct{ sync.Map }

// parseQuestions converts Flow.name_queries, each of which is a type and a name.
func parseQuestions(texts []string) (questions []dns.Question, err error) {
	for _, text := range texts {
		typeName, name, _ := strings.Cut(text, " ")
		if _, isValid := dns.IsDomainName(name); !isValid || typeName != "A" && typeName != "AAAA" && typeName != "PTR" {
			return nil, fmt.Errorf("name_queries %q: expected A, AAAA or PTR, a space and a domain name", text)
		}
		questions = append(questions, dns.Question{Name: dns.Fqdn(name), Qtype: dns.StringToType[typeName], Qclass: dns.ClassINET})
	}
	return questions, nil
}

// sendQuery sends the query with the given sequence number, and records it at its answer or its timeout. It records none
// that the host refuses.
func (f *flow) sendQuery(sequence uint32, now int64) {
	index := int(sequence) % len(f.questions)
	message := dns.Msg{MsgHdr: dns.MsgHdr{Id: uint16(sequence), RecursionDesired: true}, Question: f.questions[index : index+1]}
	payload, err := message.Pack()
	endpoint := f.guest.endpoint.Load()
	if err != nil || endpoint == nil {
		return
	}
	simulator, sender := f.host.simulator, f.guest.identity
	key := queryKey{f.guest, uint16(f.definition.SourcePort), message.Id}
	simulator.queries.Store(key, &simv1.NameQuery{
		TenantId: sender.TenantID, PortId: sender.PortID, Host: sender.Host, Question: f.definition.NameQueries[index], SendTime: now,
	})
	data := packet.AppendUDP(nil, netip.AddrPortFrom(f.source, key.sourcePort), netip.AddrPortFrom(f.destination, core.DNSPort), payload)
	if !endpoint.Send([][]byte{data}) {
		simulator.queries.Delete(key)
		return
	}
	time.AfterFunc(queryTimeout, func() {
		if query, isPending := simulator.queries.LoadAndDelete(key); isPending {
			simulator.recorder.recordEvent(&simv1.Event{Event: &simv1.Event_NameQuery{NameQuery: query.(*simv1.NameQuery)}})
		}
	})
}

// receiveAnswer records the query that the resolver's payload for destinationPort answers.
func (v *vm) receiveAnswer(payload []byte, destinationPort uint16, now int64) {
	var message dns.Msg
	if message.Unpack(payload) != nil {
		return
	}
	simulator := v.host.simulator
	pending, isPending := simulator.queries.LoadAndDelete(queryKey{v, destinationPort, message.Id})
	if !isPending {
		return
	}
	query := pending.(*simv1.NameQuery)
	query.AnswerTime, query.ResponseCode = now, dns.RcodeToString[message.Rcode]
	for _, record := range message.Answer {
		query.Records = append(query.Records, dns.Field(record, 1))
	}
	simulator.recorder.recordEvent(&simv1.Event{Event: &simv1.Event_NameQuery{NameQuery: query}})
}
