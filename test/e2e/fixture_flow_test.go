package e2e

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/history"
)

// sampleSize is the least number of packets on which an assertion rests.
const sampleSize = 10

// flow is a running flow. Its assertions read the recording, so they see one-way deliveries too.
type flow struct {
	*cluster
	definition *simv1.Flow
}

// startFlow runs definition until the test ends.
func (c *cluster) startFlow(definition *simv1.Flow) *flow {
	c.t.Helper()
	definition = definition.CloneVT()
	definition.Id = c.recording.lastFlowID.Add(1)
	request := &simv1.StartFlowsRequest{Flows: []*simv1.Flow{definition}}
	require.NoError(c.t, getError(c.getSimulator(definition.Host).StartFlows(c.t.Context(), request)))
	return &flow{c, definition}
}

// startReverseFlow makes server send on the connection of opening, whether or not it receives anything.
func (c *cluster) startReverseFlow(opening *simv1.Flow, server *fathomv1.Port) *flow {
	c.t.Helper()
	reverse := opening.CloneVT()
	reverse.Host = parseHostName(server.Host)
	reverse.PortId = server.Id
	reverse.Echo = false
	reverse.SourceAddress = opening.DestinationAddress
	reverse.DestinationAddress = opening.SourceAddress
	reverse.SourcePort = opening.DestinationPort
	reverse.DestinationPort = opening.SourcePort
	return c.startFlow(reverse)
}

func (f *flow) stop() {
	request := &simv1.StopFlowsRequest{FlowIds: []uint64{f.definition.Id}}
	require.NoError(f.t, getError(f.getSimulator(f.definition.Host).StopFlows(f.t.Context(), request)))
}

// listExchanges returns the recorded packets that were sent from startTime to endTime.
func (f *flow) listExchanges(t require.TestingT, startTime, endTime int64) (selected []exchange) {
	read, err := f.readRecords()
	require.NoError(t, err)
	for _, candidate := range read.exchanges[f.definition.Id] {
		if candidate.sendTime > startTime && candidate.sendTime <= endTime {
			selected = append(selected, candidate)
		}
	}
	return selected
}

// waitForSends waits until sampleSize packets have been sent after startTime, and returns the send time of the last.
func (f *flow) waitForSends(startTime int64) (endTime int64) {
	f.t.Helper()
	f.waitUntil(func(t *assert.CollectT) {
		exchanges := f.listExchanges(t, startTime, history.Now())
		require.GreaterOrEqual(t, len(exchanges), sampleSize, "packets sent by flow %v", f.definition)
		endTime = exchanges[sampleSize-1].sendTime
	})
	return endTime
}

// checkDelivery returns an error unless only receiver got the packet, and the sender got the echo if it asked for one.
func (f *flow) checkDelivery(packet exchange, receiver *fathomv1.Port) error {
	isMisdelivered := slices.ContainsFunc(packet.requests, func(d history.Delivery) bool { return d.Receiver.PortID != receiver.Id })
	if len(packet.requests) == 0 || isMisdelivered || f.definition.Echo != (len(packet.replies) > 0) {
		return fmt.Errorf("flow %v: packet sent at %v: expected delivery to port %d only, with echo %t: %+v",
			f.definition, time.Unix(0, packet.sendTime).UTC(), receiver.Id, f.definition.Echo, packet)
	}
	return nil
}

// waitForPath waits until sampleSize consecutive new packets, and their echoes, travel between the sender
// and receiver on expectedPath. It returns a time from which that held.
func (f *flow) waitForPath(receiver *fathomv1.Port, expectedPath history.Path) (startTime int64) {
	f.t.Helper()
	callTime := history.Now()
	// Each attempt adds the newest packets as a sample. Only later attempts judge it, until its transit time has ended,
	// because its packets, or copies of them on another path or to another port, may still be in transit.
	type sample struct{ startTime, endTime int64 }
	var samples []sample
	f.waitUntil(func(t *assert.CollectT) {
		exchanges := f.listExchanges(t, callTime, history.Now())
		require.GreaterOrEqual(t, len(exchanges), sampleSize, "packets sent by flow %v", f.definition)
		newest := sample{exchanges[len(exchanges)-sampleSize].sendTime, exchanges[len(exchanges)-1].sendTime}
		mismatch := errors.New("no earlier attempt has taken a sample")
		for _, candidate := range samples {
			mismatch = f.checkPath(f.listExchanges(t, candidate.startTime-1, candidate.endTime), receiver, expectedPath)
			if mismatch == nil {
				startTime = candidate.startTime
				return
			}
		}
		samples = slices.DeleteFunc(samples, func(s sample) bool { return s.endTime+int64(maxTransitTime) < newest.endTime })
		samples = slices.Compact(append(samples, newest))
		require.NoError(t, mismatch)
	})
	return startTime
}

// checkPath returns an error unless every packet passes checkDelivery, and it and its echo took expectedPath.
func (f *flow) checkPath(packets []exchange, receiver *fathomv1.Port, expectedPath history.Path) error {
	for _, packet := range packets {
		if err := f.checkDelivery(packet, receiver); err != nil {
			return err
		}
		for _, delivery := range slices.Concat(packet.requests, packet.replies) {
			if delivery.Path != expectedPath {
				return fmt.Errorf("flow %v: expected the path %v: %+v", f.definition, expectedPath, delivery)
			}
		}
	}
	return nil
}

// requireNoLoss requires the delivery of every packet from startTime until sampleSize packets after
// the call, and returns them.
func (f *flow) requireNoLoss(startTime int64, receiver *fathomv1.Port) (exchanges []exchange) {
	f.t.Helper()
	endTime := f.waitForSends(history.Now())
	f.waitUntil(func(t *assert.CollectT) {
		exchanges = f.listExchanges(t, startTime, endTime)
		for _, packet := range exchanges {
			require.NoError(t, f.checkDelivery(packet, receiver))
		}
	})
	return exchanges
}

// requireNoDelivery requires that the flows keep sending, and that no VM gets a packet that they sent after startTime.
func requireNoDelivery(startTime int64, flows ...*flow) {
	arrivalTime := flows[0].waitForSends(history.Now()) + int64(maxTransitTime)
	for _, f := range flows {
		f.t.Helper()
		for _, packet := range f.listExchanges(f.t, startTime, f.waitForSends(arrivalTime)) {
			require.Empty(f.t, packet.requests, "flow %v: packet sent %v after startTime", f.definition,
				time.Duration(packet.sendTime-startTime))
		}
	}
}

// listPaths returns the paths that delivered packets took, without consecutive repetitions.
func listPaths(exchanges []exchange) (paths []history.Path) {
	for _, packet := range exchanges {
		if path := packet.requests[0].Path; len(paths) == 0 || paths[len(paths)-1] != path {
			paths = append(paths, path)
		}
	}
	return paths
}
