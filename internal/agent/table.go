package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/guest"
	"fathom.example/fathom/internal/agent/guest/device"
	"fathom.example/fathom/internal/agent/host"
	"fathom.example/fathom/internal/agent/worker"
	"fathom.example/fathom/internal/base/notify"
)

const (
	devicePollInterval = time.Second
	// bindingTimeout is how long an attachment that needs the port's addresses waits for its binding.
	bindingTimeout = 3 * time.Second
)

var (
	errNotAttached = errors.New("not attached on this host")
	errNotBound    = errors.New("not bound to this host")
)

// portTable joins the ports that are bound to the host with their attachments. Either can come first.
type portTable struct {
	scheduler *worker.Scheduler
	host      *host.Host
	// owner marks this agent's devices.
	owner uint64

	// changeMutex serializes changes of attachments. They take milliseconds, for which the session must not wait.
	changeMutex sync.Mutex
	mutex       sync.Mutex
	ports       map[uint64]*core.Port
	// attachments is written with both mutexes held, and read with either.
	attachments map[uint64]*attachment
	// portChanges is broadcast after each change of ports.
	portChanges notify.Signal
}

// setPort records the binding of portID; port is nil when it ends.
func (t *portTable) setPort(portID uint64, port *core.Port) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if port == nil {
		delete(t.ports, portID)
	} else {
		t.ports[portID] = port
	}
	if attached := t.attachments[portID]; attached != nil {
		attached.setPort(port)
	}
	t.portChanges.Broadcast()
}

func (t *portTable) getPort(portID uint64) *core.Port {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.ports[portID]
}

// startHost starts the host with the attachments of the agent's previous run.
func (t *portTable) startHost() error {
	devices, err := device.List(t.owner)
	if err != nil {
		return err
	}
	var restored []*attachment
	for _, guestDevice := range devices {
		attached, err := openAttachment(t.host, t.scheduler, guestDevice)
		if err == nil {
			err = t.addAttachment(attached)
		}
		if err != nil {
			slog.Error("attachment was not restored", "port_id", guestDevice.PortID, "error", err)
			continue
		}
		restored = append(restored, attached)
	}
	if err := t.host.Start(); err != nil {
		return err
	}
	for _, attached := range restored {
		go attached.forwardFrames()
	}
	return nil
}

// addAttachment connects an open attachment to its port, or closes it.
func (t *portTable) addAttachment(attached *attachment) error {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	portID := attached.device.PortID
	attached.setPort(t.ports[portID])
	if err := attached.connect(); err != nil {
		attached.close()
		return err
	}
	t.attachments[portID] = attached
	slog.Info("port attached", "port_id", portID, "device", attached.device.Name(), "netns", attached.device.Namespace)
	return nil
}

// removeAttachment requires changeMutex.
func (t *portTable) removeAttachment(attached *attachment, cause string) {
	t.mutex.Lock()
	delete(t.attachments, attached.device.PortID)
	t.mutex.Unlock()
	attached.close()
	slog.Info("port detached", "port_id", attached.device.PortID, "device", attached.device.Name(), "cause", cause)
}

// findAttachment returns the attachment of portID, or nil. It removes one whose device was deleted, and requires
// changeMutex.
func (t *portTable) findAttachment(portID uint64) *attachment {
	if attached := t.attachments[portID]; attached != nil && attached.pollDevice() {
		t.removeAttachment(attached, "device deleted")
	}
	return t.attachments[portID]
}

// attachPort attaches target to portID.
func (t *portTable) attachPort(ctx context.Context, portID uint64, target device.Target) error {
	ctx, cancel := context.WithTimeout(ctx, bindingTimeout)
	defer cancel()
	var port *core.Port
	err := t.portChanges.WaitUntil(ctx, func() bool {
		port = t.getPort(portID)
		return port != nil || !target.IsConfigured
	})
	if err != nil {
		return fmt.Errorf("port_id %d is %w, so its addresses are unknown; bind it first or set no_configure",
			portID, errNotBound)
	}
	// The port can change before the attachment is added.
	defer t.portChanges.Broadcast()
	t.changeMutex.Lock()
	defer t.changeMutex.Unlock()
	if existing := t.findAttachment(portID); existing != nil {
		if err := existing.device.Reuse(target); err != nil || !target.IsConfigured {
			return err
		}
		return existing.device.Configure(nil, port)
	}
	guestDevice, err := device.Create(t.owner, portID, target, port)
	if err != nil {
		return err
	}
	if err := t.startAttachment(guestDevice, port); err != nil {
		return errors.Join(err, guestDevice.Remove())
	}
	return nil
}

// startAttachment configures the guest after the socket is open and before the host delivers to it. The first
// packets of neither direction are therefore lost. port is nil if it is not bound to the host.
func (t *portTable) startAttachment(guestDevice *device.Device, port *core.Port) error {
	attached, err := openAttachment(t.host, t.scheduler, guestDevice)
	if err != nil {
		return err
	}
	if err := attached.configureDevice(port); err != nil {
		attached.close()
		return err
	}
	if err := t.addAttachment(attached); err != nil {
		return err
	}
	go attached.forwardFrames()
	return nil
}

// configureDevices applies the changes of ports to their devices.
func (t *portTable) configureDevices() {
	t.changeMutex.Lock()
	defer t.changeMutex.Unlock()
	for portID, attached := range t.attachments {
		if err := attached.configureDevice(t.getPort(portID)); err != nil {
			slog.Warn("device was not configured for its changed port", "port_id", portID, "error", err)
		}
	}
}

// pollDevices counts the kernel's drops, ends the attachments whose devices were deleted, and calls action for the others.
func (t *portTable) pollDevices(action func(*attachment)) {
	t.changeMutex.Lock()
	defer t.changeMutex.Unlock()
	for portID := range t.attachments {
		if attached := t.findAttachment(portID); attached != nil {
			action(attached)
		}
	}
}

func (t *portTable) detachPort(portID uint64) error {
	t.changeMutex.Lock()
	defer t.changeMutex.Unlock()
	attached := t.attachments[portID]
	if attached == nil {
		return fmt.Errorf("port_id %d is %w", portID, errNotAttached)
	}
	attached.pollDevice() // The device's counters end with it.
	if err := attached.device.Remove(); err != nil {
		return err
	}
	t.removeAttachment(attached, "request")
	return nil
}

// maintainAttachments configures and polls the devices, and repeats announcements, until ctx ends.
func (t *portTable) maintainAttachments(ctx context.Context) {
	polls := time.Tick(devicePollInterval)
	announcements := time.Tick(guest.AnnouncementInterval)
	for {
		portChanged := t.portChanges.Next()
		t.configureDevices()
		select {
		case <-portChanged:
		case <-polls:
			t.pollDevices((*attachment).refreshNeighbors)
		case <-announcements:
			t.pollDevices((*attachment).sendAnnouncements)
		case <-ctx.Done():
			return
		}
	}
}

// closeAttachments leaves the devices for the agent's next run.
func (t *portTable) closeAttachments() {
	t.changeMutex.Lock()
	defer t.changeMutex.Unlock()
	// Closing a packet socket waits for an RCU grace period. Concurrent closes share one.
	var closes sync.WaitGroup
	for _, attached := range t.attachments {
		closes.Go(attached.close)
	}
	closes.Wait()
}
