package checker

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"runtime"
	"slices"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
)

const (
	bucketCount    = 1024
	maxChunkLength = 256
	// bytesPerPass bounds memory: the packets of a larger history are read in several passes, each for a
	// part of the flows.
	bytesPerPass = 384 << 20
)

// flowDefinition is a flow with its addresses parsed.
type flowDefinition struct {
	*simv1.Flow
	source, destination netip.Addr
	// request and reply are the services of the two directions.
	request, reply service
	// hasOpposite is set if another flow has the reversed 5-tuple, and hasOppositeHandshake if it sends a SYN.
	hasOpposite, hasOppositeHandshake bool
	// opener is set for the server's side of a TCP connection.
	opener *flowDefinition
	// deliveredRequests is set for such an opener once it is judged, and is ordered by delivery time.
	deliveredRequests []history.Delivery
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
	c.flows[flow.Id] = &flowDefinition{
		Flow:        flow,
		source:      source,
		destination: destination,
		request:     service{protocol, uint16(flow.DestinationPort)},
		reply:       service{protocol, uint16(flow.SourcePort)},
	}
	return nil
}

// packetBucket holds the packets that one reader found for the flows whose IDs hash to it.
type packetBucket struct {
	sends      chunkList[history.Send]
	deliveries chunkList[history.Delivery]
}

// chunkList is a list that grows without copying.
type chunkList[Record any] struct {
	fullChunks [][]Record
	lastChunk  []Record
}

func (l *chunkList[Record]) add(record Record) {
	if len(l.lastChunk) == cap(l.lastChunk) {
		l.fullChunks = append(l.fullChunks, l.lastChunk)
		l.lastChunk = make([]Record, 0, min(2*cap(l.lastChunk)+8, maxChunkLength))
	}
	l.lastChunk = append(l.lastChunk, record)
}

func (l *chunkList[Record]) visitAll(visit func(*Record)) {
	for _, chunk := range append(l.fullChunks, l.lastChunk) {
		for index := range chunk {
			visit(&chunk[index])
		}
	}
}

// getBucketIndex returns the same index for both sides of a TCP connection.
func (c *checker) getBucketIndex(flowID uint64) int {
	return int(hashID(cmp.Or(c.openerFlowIDs[flowID], flowID)) % bucketCount)
}

// packetWorker is the state of one goroutine.
type packetWorker struct {
	buckets [bucketCount]packetBucket
	// trace is reused for each flow.
	trace FlowTrace
}

// verifyPackets reads the sends and deliveries, groups them by flow, and judges each flow.
func (c *checker) verifyPackets() error {
	parts := splitFiles(c.sources.simulators)
	var byteCount int64
	for _, part := range parts {
		byteCount += part.CountBytes().Packets
	}
	workers := make([]packetWorker, runtime.GOMAXPROCS(0))
	passCount := int(byteCount/bytesPerPass)/c.partition.count + 1
	for pass := range passCount {
		var bucketIndexes []int
		for index := pass; index < bucketCount; index += passCount {
			bucketIndexes = append(bucketIndexes, index)
		}
		err := runWorkers(c, workers, parts, func(worker *packetWorker, part filePart, _ *tally) error {
			return c.readPackets(part, worker, pass, passCount)
		})
		if err != nil {
			return err
		}
		_ = runWorkers(c, workers, bucketIndexes, func(worker *packetWorker, index int, findings *tally) error {
			c.verifyBucket(workers, index, &worker.trace, findings)
			return nil
		})
	}
	return nil
}

// readPackets adds to worker the packets of part whose sender is in the partition, and whose bucket index modulo passCount is pass.
func (c *checker) readPackets(part filePart, worker *packetWorker, pass, passCount int) error {
	_, err := part.Read(history.Visitor{
		Send: func(send history.Send) {
			if !c.partition.contains(send.Sender.TenantID) {
				return
			}
			if index := c.getBucketIndex(send.FlowID); index%passCount == pass {
				send.Time = part.origin.convertTime(send.Time)
				worker.buckets[index].sends.add(send)
			}
		},
		Delivery: func(delivery history.Delivery) {
			if !c.partition.contains(delivery.Send.Sender.TenantID) {
				return
			}
			if index := c.getBucketIndex(delivery.Send.FlowID); index%passCount == pass {
				delivery.Time = part.origin.convertTime(delivery.Time)
				delivery.Send.Time = c.sources.findSource(delivery.Send.Sender.Host).convertTime(delivery.Send.Time)
				worker.buckets[index].deliveries.add(delivery)
			}
		},
	})
	return err
}

// verifyBucket judges the flows in one bucket of all workers, and empties it. It builds each flow in trace.
func (c *checker) verifyBucket(workers []packetWorker, bucketIndex int, trace *FlowTrace, findings *tally) {
	type flowPackets struct {
		sends      []*history.Send
		deliveries []*history.Delivery
	}
	flows := map[uint64]*flowPackets{}
	getFlow := func(flowID uint64) *flowPackets {
		flow := flows[flowID]
		if flow == nil {
			flow = &flowPackets{}
			flows[flowID] = flow
		}
		return flow
	}
	for index := range workers {
		bucket := &workers[index].buckets[bucketIndex]
		bucket.sends.visitAll(func(send *history.Send) {
			flow := getFlow(send.FlowID)
			flow.sends = append(flow.sends, send)
		})
		bucket.deliveries.visitAll(func(delivery *history.Delivery) {
			flow := getFlow(delivery.Send.FlowID)
			flow.deliveries = append(flow.deliveries, delivery)
		})
		*bucket = packetBucket{}
	}
	// The server's side of a connection is judged after its opener.
	compareOpeners := func(a, b uint64) int { return cmp.Compare(c.openerFlowIDs[a], c.openerFlowIDs[b]) }
	for _, flowID := range slices.SortedFunc(maps.Keys(flows), compareOpeners) {
		flow := flows[flowID]
		slices.SortFunc(flow.sends, compareSends)
		slices.SortFunc(flow.deliveries, func(a, b *history.Delivery) int {
			return cmp.Or(compareSends(&a.Send, &b.Send), cmp.Compare(a.Time, b.Time))
		})
		*trace = FlowTrace{Sends: trace.Sends[:0], Deliveries: trace.Deliveries[:0]}
		for _, send := range flow.sends {
			trace.Sends = append(trace.Sends, *send)
		}
		for _, delivery := range flow.deliveries {
			trace.Deliveries = append(trace.Deliveries, *delivery)
		}
		c.verifyFlow(flowID, trace, findings)
		if c.options.VisitFlow != nil && trace.Flow != nil && len(trace.Sends)+len(trace.Deliveries) > 0 {
			c.options.VisitFlow(trace)
		}
	}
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
		return cmp.Or(cmp.Compare(a.Hop, b.Hop), cmp.Compare(a.Time, b.Time),
			cmp.Compare(a.Sender.PortID, b.Sender.PortID))
	}
}
