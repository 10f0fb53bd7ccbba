package underlay

import (
	"log/slog"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"
)

const (
	// maxDeviceWait bounds one wait for a device that transmits nothing. A stall of this process counts as
	// maxCountedSleep, because it has probably stopped the device's reader too.
	maxDeviceWait      = time.Second
	devicePollInterval = 200 * time.Microsecond
	maxCountedSleep    = 10 * time.Millisecond
	// While datagrams are sent, the route is read every routeLifetime, and its device's limits every limitsLifetime.
	routeLifetime  = 200 * time.Millisecond
	limitsLifetime = 5 * time.Second
	// unmeasuredCredit is the number of messages between two checks of routeLifetime while no queue is measured.
	unmeasuredCredit = 128
	// minPacketBytes is less than the kernel charges a socket for any queued packet.
	minPacketBytes = 512
)

// backpressure keeps the Writers of a process from filling more than half of the transmit queue of the underlay's device.
// The other half is for TCP acknowledgements, the feed and other processes. A process that resumes after a stall would otherwise
// send its backlog faster than the device drains (journal/decisions/device-backpressure.md). It is safe for concurrent use.
type backpressure struct {
	// credit is the number of packets that may be sent before the queue is measured again.
	credit atomic.Int64
	// unsentCount is the credit that Writers have taken for packets that the kernel does not have yet.
	unsentCount atomic.Int64
	// hasRing is that of queue. Each datagram of a segmented message takes an element of a ring.
	hasRing  atomic.Bool
	waitTime atomic.Int64

	// mutex is held while waiting for the device, and guards the following fields.
	mutex sync.Mutex
	// queue is nil if the device has none that can be measured.
	queue *deviceQueue
	// fullTime is the time waited since the queue last had capacity.
	fullTime    time.Duration
	routeReadAt time.Time
	// isReadingRoute is true while a goroutine runs selectDevice. Only that uses limitsReadAt, by interface index.
	isReadingRoute bool
	limitsReadAt   map[int]time.Time
}

// processBackpressure is shared by all Writers, because the hosts of a simulator and the workers of a server share a device.
var processBackpressure backpressure

var (
	deviceErrorLog = rate.Sometimes{Interval: time.Hour}
	fullQueueLog   = rate.Sometimes{Interval: 10 * time.Second}
)

// NewDeviceWaitCollector returns the metric of the time for which the Writers of this process have waited for the device.
func NewDeviceWaitCollector() prometheus.Collector {
	return prometheus.NewCounterFunc(prometheus.CounterOpts{
		Name: "fathom_underlay_device_wait_seconds_total", Help: "Time spent waiting for capacity in the device's transmit queue.",
	}, func() float64 { return time.Duration(processBackpressure.waitTime.Load()).Seconds() })
}

// WaitForDevice precedes packetCount writes to different TCP connections. The congestion control of each does not limit
// their sum, so thousands of sessions overflow a TUN device, and each lost packet costs a retransmission timeout.
func WaitForDevice(packetCount int) { processBackpressure.takeConnectionCredit(packetCount) }

// takeConnectionCredit does not wait for a device without a ring, whose measurement needs a socket.
func (b *backpressure) takeConnectionCredit(packetCount int) {
	if packetCount == 0 || !b.hasRing.Load() {
		return
	}
	if b.credit.Load() <= 0 {
		b.mutex.Lock()
		defer b.mutex.Unlock()
		if b.credit.Load() <= 0 && b.hasRing.Load() {
			b.credit.Store(int64(b.waitForCapacity(nil)))
		}
	}
	b.credit.Add(-int64(packetCount))
}

// acquireCredit waits until the first messageCount of groups, at least one, may be sent from socket. The caller passes
// packetCount to releaseCredit after the system call.
func (b *backpressure) acquireCredit(socket *Socket, groups []*writeGroup) (messageCount int, packetCount int64) {
	for {
		credit := b.credit.Load()
		if credit <= 0 {
			b.renewCredit(socket, groups[0].destination.Addr())
			continue
		}
		countsSegments := b.hasRing.Load()
		for messageCount, packetCount = 0, 0; messageCount < len(groups) && packetCount < credit; messageCount++ {
			packetCount++
			if countsSegments {
				packetCount += int64(groups[messageCount].count - 1)
			}
		}
		b.unsentCount.Add(packetCount)
		if b.credit.CompareAndSwap(credit, credit-packetCount) {
			return messageCount, packetCount
		}
		b.releaseCredit(packetCount)
	}
}

func (b *backpressure) releaseCredit(packetCount int64) { b.unsentCount.Add(-packetCount) }

func (b *backpressure) renewCredit(socket *Socket, destination netip.Addr) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.credit.Load() > 0 {
		return
	}
	if !b.isReadingRoute && time.Since(b.routeReadAt) > routeLifetime {
		source := socket.address.Addr()
		if b.routeReadAt.IsZero() { // The first burst of a process needs the result.
			b.limitsReadAt = map[int]time.Time{}
			b.setDevice(b.selectDevice(source, destination))
		} else {
			b.isReadingRoute = true
			go b.updateDevice(source, destination) // Another process can hold the kernel's lock of network devices for long.
		}
	}
	credit := unmeasuredCredit
	if b.queue != nil {
		credit = b.waitForCapacity(socket)
	}
	b.credit.Store(int64(credit))
}

// waitForCapacity returns a positive credit. It requires b.mutex, and socket unless the queue has a ring.
func (b *backpressure) waitForCapacity(socket *Socket) int {
	queue := b.queue
	minCredit, maxCredit := queue.limit/8, queue.limit/4
	// A FIFO's packets are charged to their socket, which is cheaper to ask. A fast device needs nothing else.
	if !queue.hasRing {
		if _, totalBytes := socket.measureSendQueues(); totalBytes < maxCredit*minPacketBytes {
			return maxCredit
		}
	}
	var first queueSample
	for isFirst := true; ; isFirst = false {
		unsentCount := int(b.unsentCount.Load())
		sample, err := queue.readSample()
		if err != nil { // The device or its queueing discipline has been removed, or the request has timed out.
			return maxCredit
		}
		if isFirst {
			first = sample
		}
		// The device has stopped, other senders keep the queue full, or the ring has been emptied without a count.
		// Waiting helps in none of these cases, so the present level counts as empty until a lower one is seen.
		if b.fullTime >= maxDeviceWait {
			fullQueueLog.Do(func() {
				slog.Warn("the transmit queue stays full, so packets may be lost", "interface_index", queue.interfaceIndex,
					"queued_packets", queue.measureLength(sample), "limit", queue.limit)
			})
			queue.emptyLevel, b.fullTime = sample.level, 0
			return minCredit
		}
		length := queue.measureLength(sample) + unsentCount
		if capacity := queue.limit/2 - length; capacity >= minCredit {
			b.fullTime = 0
			return min(capacity, maxCredit)
		}
		// Other senders take the capacity first. A packet at the end of the queue would have left by now.
		if int(int32(sample.transmittedCount-first.transmittedCount)) >= queue.limit && length+2*minCredit <= queue.limit {
			return minCredit
		}
		sleepStart := time.Now()
		time.Sleep(devicePollInterval)
		sleepTime := min(time.Since(sleepStart), maxCountedSleep)
		b.fullTime += sleepTime
		b.waitTime.Add(int64(sleepTime))
	}
}

func (b *backpressure) updateDevice(source, destination netip.Addr) {
	limits, isSelected := b.selectDevice(source, destination)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.isReadingRoute = false
	b.setDevice(limits, isSelected)
}

// selectDevice returns the limits of the device that leads to destination, with a limit of 0 if it cannot be measured.
// It returns false if the route stays on the machine, or if the limits are recent.
func (b *backpressure) selectDevice(source, destination netip.Addr) (limits deviceLimits, isSelected bool) {
	routes, err := netlink.RouteGetWithOptions(destination.AsSlice(), &netlink.RouteGetOptions{SrcAddr: source.AsSlice()})
	if err != nil || len(routes) == 0 || routes[0].Type == unix.RTN_LOCAL {
		return limits, false
	}
	interfaceIndex := routes[0].LinkIndex
	if time.Since(b.limitsReadAt[interfaceIndex]) < limitsLifetime {
		return limits, false
	}
	b.limitsReadAt[interfaceIndex] = time.Now()
	limits, isMeasurable, err := readDeviceLimits(interfaceIndex)
	if !isMeasurable {
		return deviceLimits{interfaceIndex: interfaceIndex}, err == nil
	}
	return limits, true
}

// setDevice takes the result of selectDevice. A measured device is not given up for a different one that cannot be
// measured, since both may be in use. It requires b.mutex.
func (b *backpressure) setDevice(limits deviceLimits, isSelected bool) {
	b.routeReadAt = time.Now()
	if !isSelected {
		return
	}
	if b.queue != nil {
		if b.queue.deviceLimits == limits || limits.limit == 0 && limits.interfaceIndex != b.queue.interfaceIndex {
			return
		}
		_ = b.queue.socket.close() // Nothing is buffered.
		b.queue = nil
	}
	if limits.limit > 0 {
		var err error
		if b.queue, err = openDeviceQueue(limits); err != nil {
			deviceErrorLog.Do(func() {
				slog.Warn("cannot measure the transmit queue, so bursts may be lost", "interface_index", limits.interfaceIndex, "error", err)
			})
		}
	}
	b.hasRing.Store(b.queue != nil && limits.hasRing)
}
