package simhost

import (
	"context"
	"sync"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/base/notify"
)

const (
	maxPingPacketCount  = 1_000_000
	defaultReplyTimeout = time.Second
	maxReplyTimeout     = time.Minute
)

// ping counts the replies of one flow.
type ping struct {
	// progress is signalled after each new reply.
	progress chan struct{}

	mutex sync.Mutex
	// sendTimes is indexed by sequence number; it is 0 for a packet that is unsent or answered.
	sendTimes      []int64
	response       *simv1.PingResponse
	totalRoundTrip int64
}

// runPing runs f until it has ended, and all its packets are answered or replyTimeout has elapsed.
func (t *flowTable) runPing(ctx context.Context, f *flow, replyTimeout time.Duration) (*simv1.PingResponse, error) {
	p := &ping{
		progress:  make(chan struct{}, 1),
		sendTimes: make([]int64, f.definition.PacketCount),
		response:  &simv1.PingResponse{RepliesByPortId: map[uint64]uint32{}},
	}
	finished := make(chan struct{})
	f.observeSends = p.observeSends
	f.observeReply = p.observeReply
	f.finish = func() { close(finished) }
	if err := t.startFlows([]*flow{f}); err != nil {
		return nil, err
	}
	defer t.removeFlow(f)
	select {
	case <-ctx.Done():
		f.stopped.Store(true)
		return nil, ctx.Err()
	case <-finished:
	}
	ctx, cancel := context.WithTimeout(ctx, replyTimeout)
	defer cancel()
	for {
		response := p.buildResponse(f.sentCount)
		if response.Received >= response.Sent || ctx.Err() != nil {
			return response, nil
		}
		select {
		case <-ctx.Done():
		case <-p.progress:
		}
	}
}

func (p *ping) observeSends(first, end uint32, now int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for sequence := first; sequence < end; sequence++ {
		p.sendTimes[sequence] = now
	}
}

func (p *ping) observeReply(reply marker, now int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	response := p.response
	sequence := int(reply.send.Sequence)
	if sequence >= len(p.sendTimes) || p.sendTimes[sequence] == 0 {
		response.Duplicates++
		return
	}
	roundTrip := now - p.sendTimes[sequence]
	p.sendTimes[sequence] = 0
	p.totalRoundTrip += roundTrip
	response.Received++
	if response.Received == 1 || roundTrip < response.MinRoundTrip {
		response.MinRoundTrip = roundTrip
	}
	response.MaxRoundTrip = max(response.MaxRoundTrip, roundTrip)
	response.MeanRoundTrip = p.totalRoundTrip / int64(response.Received)
	response.RepliesByPortId[reply.send.Sender.PortID]++
	if reply.flags&flagRequestDirect != 0 {
		response.ViaDirect++
	} else {
		response.ViaGateway++
	}
	notify.Wake(p.progress)
}

func (p *ping) buildResponse(sentCount int) *simv1.PingResponse {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.response.Sent = uint32(sentCount)
	return p.response.CloneVT()
}
