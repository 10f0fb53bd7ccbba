package checker

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"os"
	"slices"
	"sync"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/history"
)

const (
	bucketCount = 1024
	// bytesPerPass bounds memory: the packets of a larger history are read in several passes, each for a part of the flows.
	bytesPerPass = 256 << 20
)

// flowDefinition is a flow with its addresses parsed.
type flowDefinition struct {
	*simv1.Flow
	source, destination netip.Addr
	// request and reply are the services of the two directions.
	request, reply service
}

// connection is the 5-tuple of a flow's requests.
type connection struct {
	source, destination netip.AddrPort
	protocol            uint8
}

func (c *checker) addFlow(flow *simv1.Flow) error {
	source, sourceErr := netip.ParseAddr(flow.SourceAddress)
	destination, destinationErr := netip.ParseAddr(flow.DestinationAddress)
	if err := errors.Join(sourceErr, destinationErr); err != nil {
		return fmt.Errorf("flow %d: %w", flow.Id, err)
	}
	if previous := c.flows[flow.Id]; previous != nil && !previous.EqualVT(flow) {
		return fmt.Errorf("flow %d: two flows have this ID", flow.Id)
	}
	var protocol uint8
	switch {
	case flow.Protocol == simv1.Protocol_PROTOCOL_TCP:
		protocol = protocolTCP
	case flow.Protocol != simv1.Protocol_PROTOCOL_ICMP:
		protocol = protocolUDP
	case destination.Is4():
		protocol = protocolICMP
	default:
		protocol = protocolICMPv6
	}
	definition := &flowDefinition{flow, source, destination, service{protocol, uint16(flow.DestinationPort)}, service{protocol, uint16(flow.SourcePort)}}
	c.flows[flow.Id] = definition
	c.connections[connection{netip.AddrPortFrom(source, definition.reply.port), netip.AddrPortFrom(destination, definition.request.port), protocol}] = true
	return nil
}

// isReverseOfAnotherFlow reports whether the requests of flow have the 5-tuple of another flow's replies.
func (c *checker) isReverseOfAnotherFlow(flow *flowDefinition) bool {
	return c.connections[connection{
		netip.AddrPortFrom(flow.destination, flow.request.port), netip.AddrPortFrom(flow.source, flow.reply.port), flow.request.protocol,
	}]
}

// flowBucket holds the packets of the flows whose IDs hash to it.
type flowBucket struct {
	mutex  sync.Mutex
	traces map[uint64]*FlowTrace
}

// packetPass holds the packets of every passCount-th bucket.
type packetPass struct {
	buckets              []*flowBucket
	passIndex, passCount int
}

// addPacket calls add with the trace of flowID, if that flow belongs to the pass.
func (p *packetPass) addPacket(flowID uint64, add func(*FlowTrace)) {
	const goldenRatio = 0x9E3779B97F4A7C15
	index := int(flowID * goldenRatio >> 32 % bucketCount)
	if index%p.passCount != p.passIndex {
		return
	}
	bucket := p.buckets[index]
	bucket.mutex.Lock()
	trace := bucket.traces[flowID]
	if trace == nil {
		trace = &FlowTrace{}
		bucket.traces[flowID] = trace
	}
	add(trace)
	bucket.mutex.Unlock()
}

// judgePackets reads the sends and deliveries, groups them by flow, and judges each flow.
func (c *checker) judgePackets() error {
	var byteCount int64
	for _, origin := range c.sources.simulators {
		for _, file := range origin.files {
			info, err := os.Stat(file.Path)
			if err != nil {
				return err
			}
			byteCount += info.Size()
		}
	}
	pass := &packetPass{passCount: int(byteCount/bytesPerPass) + 1}
	for ; pass.passIndex < pass.passCount; pass.passIndex++ {
		pass.buckets = nil
		for range bucketCount {
			pass.buckets = append(pass.buckets, &flowBucket{traces: map[uint64]*FlowTrace{}})
		}
		err := runParallel(c, c.sources.simulators, func(origin *source, _ *tally) error { return c.readPackets(origin, pass) })
		if err = errors.Join(err, runParallel(c, pass.buckets, c.judgeBucket)); err != nil {
			return err
		}
	}
	return nil
}

func (c *checker) readPackets(origin *source, pass *packetPass) error {
	visitor := history.Visitor{
		Send: func(send history.Send) {
			send.Time = origin.convertTime(send.Time)
			origin.endTime = max(origin.endTime, send.Time)
			pass.addPacket(send.FlowID, func(trace *FlowTrace) { trace.Sends = append(trace.Sends, send) })
		},
		Delivery: func(delivery history.Delivery) {
			delivery.Time = origin.convertTime(delivery.Time)
			origin.endTime = max(origin.endTime, delivery.Time)
			pass.addPacket(delivery.Send.FlowID, func(trace *FlowTrace) {
				delivery.Send.Time = c.sources.findSource(delivery.Send.Sender.Host).convertTime(delivery.Send.Time)
				trace.Deliveries = append(trace.Deliveries, delivery)
			})
		},
	}
	for _, file := range origin.files {
		if _, err := file.Read(visitor); err != nil {
			return err
		}
	}
	return nil
}

func (c *checker) judgeBucket(bucket *flowBucket, findings *tally) error {
	for flowID, trace := range bucket.traces {
		slices.SortFunc(trace.Sends, func(a, b history.Send) int { return compareSends(&a, &b) })
		slices.SortFunc(trace.Deliveries, func(a, b history.Delivery) int {
			if order := compareSends(&a.Send, &b.Send); order != 0 {
				return order
			}
			return cmp.Compare(a.Time, b.Time)
		})
		c.judgeFlow(flowID, trace, findings)
		if c.options.VisitFlow != nil && trace.Flow != nil {
			c.options.VisitFlow(trace)
		}
		delete(bucket.traces, flowID)
	}
	return nil
}

// compareSends orders the packets of one flow as FlowTrace.Sends documents.
func compareSends(a, b *history.Send) int {
	switch {
	case a.Sequence != b.Sequence:
		return cmp.Compare(a.Sequence, b.Sequence)
	case a.Reply && !b.Reply:
		return 1
	case b.Reply && !a.Reply:
		return -1
	default:
		return cmp.Or(cmp.Compare(a.Hop, b.Hop), cmp.Compare(a.Time, b.Time), cmp.Compare(a.Sender.PortID, b.Sender.PortID))
	}
}
