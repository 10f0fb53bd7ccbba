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
	"fathom.example/fathom/internal/base/notify"
)

const (
	devicePollInterval = time.Second
	// bindingTimeout is how long an attachment that needs the port's addresses waits for its binding.
	bindingTimeout      = 3 * time.Second
	bindingPollInterval = 2 * time.Millisecond
)

var (
	errNotAttached = errors.New("not attached on this host")
	errNotBound    = errors.New("not bound to this host")
)

// portTable joins the ports that are bound to the host with their attachments. Either can come first.
type portTable struct {
	host *host.Host
	// owner marks this agent's devices.
	owner uint64

	// changeMutex serializes changes of attachments. They take milliseconds, for which the session must not wait.
	changeMutex sync.Mutex
	mutex       sync.Mutex
	ports       map[uint64]*core.Port
	// attachments is written with both mutexes held, and read with either.
	attachments map[uint64]*attachment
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
		if attached, err := t.addAttachment(guestDevice); err != nil {
			slog.Error("attachment was not restored", "port_id", guestDevice.PortID, "error", err)
		} else {
			restored = append(restored, attached)
		}
	}
	if err := t.host.Start(); err != nil {
		return err
	}
	for _, attached := range restored {
		go attached.forwardFrames()
	}
	return nil
}

func (t *portTable) addAttachment(guestDevice *device.Device) (*attachment, error) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	attached, err := openAttachment(t.host, guestDevice, t.ports[guestDevice.PortID])
	if err == nil {
		t.attachments[guestDevice.PortID] = attached
		slog.Info("port attached", "port_id", guestDevice.PortID, "device", guestDevice.Name(), "netns", guestDevice.Namespace)
	}
	return attached, err
}

// removeAttachment requires changeMutex.
func (t *portTable) removeAttachment(attached *attachment, cause string) {
	t.mutex.Lock()
	delete(t.attachments, attached.device.PortID)
	t.mutex.Unlock()
	attached.close()
	slog.Info("port detached", "port_id", attached.device.PortID, "device", attached.device.Name(), "cause", cause)
}

// findAttachment returns the attachment of portID, or nil. It removes one whose device was deleted, and requires changeMutex.
func (t *portTable) findAttachment(portID uint64) *attachment {
	if attached := t.attachments[portID]; attached != nil && attached.pollDevice() {
		t.removeAttachment(attached, "device deleted")
	}
	return t.attachments[portID]
}

// attachPort attaches target to portID. If shouldConfigure, it also sets the addresses and routes of the namespace.
func (t *portTable) attachPort(ctx context.Context, portID uint64, target device.Target, shouldConfigure bool) error {
	ctx, cancel := context.WithTimeout(ctx, bindingTimeout)
	defer cancel()
	port := t.getPort(portID)
	for ; port == nil && shouldConfigure; port = t.getPort(portID) {
		if notify.Sleep(ctx, bindingPollInterval) != nil {
			return fmt.Errorf("port_id %d is %w, so its addresses are unknown; bind it first or set no_configure", portID, errNotBound)
		}
	}
	t.changeMutex.Lock()
	defer t.changeMutex.Unlock()
	if existing := t.findAttachment(portID); existing != nil {
		if existing.device.Target != target {
			return fmt.Errorf("port_id %d is %w: it is attached to device %q", portID, device.ErrInUse, existing.device.Name())
		}
		if shouldConfigure {
			return existing.device.ConfigureNamespace(port)
		}
		return nil
	}
	var guestMAC []byte
	if port != nil {
		guestMAC = port.MAC[:]
	}
	guestDevice, err := device.Create(t.owner, portID, target, guestMAC)
	if err != nil {
		return err
	}
	attached, err := t.addAttachment(guestDevice)
	if err != nil {
		return errors.Join(err, guestDevice.Remove())
	}
	go attached.forwardFrames()
	if shouldConfigure {
		if err := guestDevice.ConfigureNamespace(port); err != nil {
			t.removeAttachment(attached, "configuration failed")
			return errors.Join(err, guestDevice.Remove())
		}
	}
	return nil
}

func (t *portTable) detachPort(portID uint64) error {
	t.changeMutex.Lock()
	defer t.changeMutex.Unlock()
	attached := t.attachments[portID]
	if attached == nil {
		return fmt.Errorf("port_id %d is %w", portID, errNotAttached)
	}
	if err := attached.device.Remove(); err != nil {
		return err
	}
	t.removeAttachment(attached, "request")
	return nil
}

// maintainAttachments polls the devices and repeats announcements until ctx ends.
func (t *portTable) maintainAttachments(ctx context.Context) {
	for round := 1; notify.Sleep(ctx, devicePollInterval) == nil; round++ {
		t.changeMutex.Lock()
		for portID := range t.attachments {
			if attached := t.findAttachment(portID); attached != nil && round%int(guest.AnnouncementInterval/devicePollInterval) == 0 {
				attached.sendAnnouncements()
			}
		}
		t.changeMutex.Unlock()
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
