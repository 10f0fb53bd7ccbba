// Package slowlink emulates the network link of one machine in user space, and counts its packets by kind. It measures
// whether the traffic that Fathom adds to a link grows with that link's delay.
package slowlink

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"fathom.example/fathom/internal/base/notify"
)

// maxQueueLength bounds the memory of one direction. It holds 5 s of 200,000 packets per second.
const maxQueueLength = 1_000_000

// Direction is that of a packet, seen from the machine behind the link.
type Direction int

// The directions of a link.
const (
	Outbound Direction = iota
	Inbound
)

// Counts holds numbers of packets by kind and Direction.
type Counts map[string][2]int

// Conditions apply to each direction separately.
type Conditions struct {
	// RoundTrip is twice the delay that each packet has after the queue.
	RoundTrip time.Duration `json:"round_trip_ns"`
	// PacketRate is the number of packets that leave the queue per second, or 0 for no limit.
	PacketRate int `json:"packet_rate"`
	// MaxQueueDelay, unless it is 0, drops a packet that would stay in the queue for longer.
	MaxQueueDelay time.Duration `json:"max_queue_delay_ns"`
}

// Sample describes the packets that were offered to a link since the previous sample.
type Sample struct {
	Counts    Counts `json:"counts"`
	DropCount int    `json:"drop_count"`
	// QueueDelay is the current one of the slower direction.
	QueueDelay time.Duration `json:"queue_delay_ns"`
}

type queuedPacket struct {
	deliveryTime time.Time
	data         []byte
}

// Link delays IPv4 packets without reordering them. It is safe for concurrent use.
type Link struct {
	queues [2]chan queuedPacket

	mutex      sync.Mutex
	classifier *Classifier
	conditions Conditions
	// idleTimes holds when each direction has sent all packets in its queue.
	idleTimes [2]time.Time
	sample    Sample
}

// New returns a link without delay, which passes its packets to deliver until ctx ends.
func New(ctx context.Context, classifier *Classifier, deliver func(packet []byte)) *Link {
	link := &Link{classifier: classifier, sample: Sample{Counts: Counts{}}}
	for direction := range link.queues {
		link.queues[direction] = make(chan queuedPacket, maxQueueLength)
		go deliverPackets(ctx, link.queues[direction], deliver)
	}
	return link
}

func deliverPackets(ctx context.Context, queue <-chan queuedPacket, deliver func([]byte)) {
	for {
		select {
		case <-ctx.Done():
			return
		case packet := <-queue:
			if delay := time.Until(packet.deliveryTime); delay <= 0 || notify.Sleep(ctx, delay) == nil {
				deliver(packet.data)
			}
		}
	}
}

// SetConditions applies conditions to later packets.
func (l *Link) SetConditions(conditions Conditions) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.conditions = conditions
}

// Stall stops both queues for duration.
func (l *Link) Stall(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for direction, idleTime := range l.idleTimes {
		l.idleTimes[direction] = time.Now().Add(max(0, time.Until(idleTime)) + duration)
	}
}

// Send counts packet, and queues a copy of it unless the queue is full.
func (l *Link) Send(packet []byte, direction Direction) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	now := time.Now()
	l.sample.Counts.Add(l.classifier.ClassifyPacket(now, packet, direction), direction, 1)
	queueDelay := max(0, l.idleTimes[direction].Sub(now))
	if limit := l.conditions.MaxQueueDelay; limit > 0 && queueDelay > limit || len(l.queues[direction]) == maxQueueLength {
		l.sample.DropCount++
		return
	}
	departureTime := now.Add(queueDelay)
	if l.conditions.PacketRate > 0 {
		l.idleTimes[direction] = departureTime.Add(time.Second / time.Duration(l.conditions.PacketRate))
	}
	l.queues[direction] <- queuedPacket{departureTime.Add(l.conditions.RoundTrip / 2), slices.Clone(packet)}
}

// TakeSample returns the current sample and starts the next.
func (l *Link) TakeSample() Sample {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	sample := l.sample
	sample.QueueDelay = max(0, time.Until(l.idleTimes[Outbound]), time.Until(l.idleTimes[Inbound]))
	l.sample = Sample{Counts: Counts{}}
	return sample
}

// Add counts packetCount packets.
func (c Counts) Add(kind string, direction Direction, packetCount int) {
	counts := c[kind]
	counts[direction] += packetCount
	c[kind] = counts
}

// CountAdded returns the number of packets in both directions, other than those of KindData.
func (c Counts) CountAdded() (packetCount int) {
	for counts := range maps.Values(c) {
		packetCount += counts[Outbound] + counts[Inbound]
	}
	return packetCount - c[KindData][Outbound] - c[KindData][Inbound]
}
