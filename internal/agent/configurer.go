package agent

import (
	"cmp"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/guest/device"
)

// configurer keeps one device configured for its port. Each has its own goroutine, so that a guest whose namespace
// is slow to configure delays no other. It is safe for concurrent use.
type configurer struct {
	device     *device.Device
	replaceMAC device.MACReplacer
	// port is nil while it is not bound to the host.
	port atomic.Pointer[core.Port]
	// formerPort is the last port that was applied or, before that, the first that was set. After a restart that is
	// the saved port.
	formerPort atomic.Pointer[core.Port]
	// isPortSaved is true until the agent's first session. A saved port can be older than the one that the device has.
	isPortSaved atomic.Bool
	// isScheduled is true while a goroutine waits to apply port.
	isScheduled atomic.Bool
	// hasFailed is true if the last configuration failed, for example because the guest had set its interface down.
	hasFailed atomic.Bool
	// layoutRequestCount is not 0 while a goroutine records the device's layout.
	layoutRequestCount atomic.Int64

	// mutex guards the changes of device.
	mutex sync.Mutex
}

// setPort applies port, unless it is nil, in the background.
func (c *configurer) setPort(port *core.Port) {
	c.port.Store(port)
	c.formerPort.CompareAndSwap(nil, port)
	if port != nil {
		c.scheduleConfiguration()
	}
}

// repeatAfterFailure applies the port again in the background if the last attempt failed.
func (c *configurer) repeatAfterFailure() {
	if c.hasFailed.Load() {
		c.scheduleConfiguration()
	}
}

func (c *configurer) scheduleConfiguration() {
	if c.isScheduled.Swap(true) {
		return
	}
	go func() {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.isScheduled.Store(false)
		// The first session sets port before it clears isPortSaved.
		if isSaved, port := c.isPortSaved.Load(), c.port.Load(); isSaved && (port == nil || c.device.HasOtherPort(port)) {
			return
		}
		isRepetition := c.hasFailed.Load()
		if err := c.applyPort(c.port.Load()); err != nil && !isRepetition {
			slog.Warn("device was not configured for its changed port", "port_id", c.device.PortID, "error", err)
		}
	}()
}

// scheduleLayoutRecord records the device's layout in the background. The guest controls how often that is needed and
// how long it takes, so each record is followed by a longer delay.
func (c *configurer) scheduleLayoutRecord() {
	const delayFactor = 10
	if c.layoutRequestCount.Add(1) > 1 {
		return
	}
	go func() {
		for requestCount := int64(1); requestCount > 0; requestCount = c.layoutRequestCount.Add(-requestCount) {
			c.mutex.Lock()
			startedAt := time.Now()
			c.device.RecordLayout()
			c.mutex.Unlock()
			time.Sleep(delayFactor * time.Since(startedAt))
		}
	}()
}

// applyRequest configures the device for a request to attach target. It uses initialPort, which may be nil,
// until setPort has been called.
func (c *configurer) applyRequest(target device.Target, initialPort *core.Port) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err := c.device.Reuse(target); err != nil {
		return err
	}
	return c.applyPort(cmp.Or(c.port.Load(), initialPort))
}

func (c *configurer) applyPort(port *core.Port) error {
	if port == nil {
		return nil
	}
	err := c.device.Configure(port, c.formerPort.Swap(port), c.replaceMAC)
	c.hasFailed.Store(err != nil)
	return err
}
