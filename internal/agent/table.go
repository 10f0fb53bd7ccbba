package agent

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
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
	// owner and socketHash mark this agent's devices.
	owner      uint64
	socketHash uint32
	orphans    *device.Orphans

	// changeMutex serializes the creation of devices with the release of adopted ones, which another port can take.
	// Everything else holds only the lock of its port, because a guest controls how long it takes or how often.
	changeMutex sync.Mutex
	// mutex guards ports and attachments.
	mutex       sync.Mutex
	ports       map[uint64]*core.Port
	attachments map[uint64]*attachment
	// lockedPorts has the ID of each port whose attachment is being changed.
	lockedPorts sync.Map
	// portChanges is broadcast after each change of ports or lockedPorts, and each new attachment.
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
	if t.orphans, err = device.ListOrphans(t.owner, t.socketHash); err != nil {
		slog.Warn("cannot list the devices of earlier enrollments", "error", err)
	}
	var restored []*attachment
	for _, guestDevice := range devices {
		if err := guestDevice.SetOwner(t.owner, t.socketHash); err != nil {
			slog.Warn("device alias was not updated", "port_id", guestDevice.PortID, "error", err)
		}
		attached, err := openAttachment(t.host, t.scheduler, guestDevice)
		if err == nil {
			attached.configurer.isPortSaved.Store(true)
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
		// Without a saved port, the first one that arrives is not the one for which the device was configured.
		attached.configurer.formerPort.CompareAndSwap(nil, device.UnknownPort)
		attached.configurer.scheduleLayoutRecord() // An inactive device is not configured.
		go attached.forwardFrames()
	}
	return nil
}

// confirmPorts is called when a frontend has sent all ports of the host.
func (t *portTable) confirmPorts() {
	for _, attached := range t.listAttachments() {
		if attached.configurer.isPortSaved.Swap(false) {
			attached.configurer.scheduleConfiguration()
		}
	}
}

// addAttachment connects an open attachment to its port, or closes it.
func (t *portTable) addAttachment(attached *attachment) error {
	portID := attached.device.PortID
	port := t.getPort(portID)
	attached.setPort(port)
	// The guest controls how long its held packets take, so mutex is not held.
	if err := attached.connect(); err != nil {
		attached.close()
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ports[portID] != port {
		attached.setPort(t.ports[portID])
	}
	t.attachments[portID] = attached
	t.portChanges.Broadcast()
	t.orphans.ExcludePort(portID)
	slog.Info("port attached", "port_id", portID, "device", attached.device.Name(), "netns", attached.device.Namespace)
	return nil
}

// removeAttachment requires lockPort.
func (t *portTable) removeAttachment(attached *attachment, cause string) {
	t.mutex.Lock()
	delete(t.attachments, attached.device.PortID)
	t.mutex.Unlock()
	attached.close()
	slog.Info("port detached", "port_id", attached.device.PortID, "device", attached.device.Name(), "cause", cause)
}

func (t *portTable) getAttachment(portID uint64) *attachment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.attachments[portID]
}

func (t *portTable) listAttachments() []*attachment {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return slices.Collect(maps.Values(t.attachments))
}

// findAttachment returns the attachment of portID, or nil. It removes one whose device was deleted, and requires
// lockPort.
func (t *portTable) findAttachment(portID uint64) *attachment {
	attached := t.getAttachment(portID)
	if attached != nil && attached.pollDevice() {
		t.removeAttachment(attached, "device deleted")
		return nil
	}
	return attached
}

// lockPort serializes the changes of the attachment of portID.
func (t *portTable) lockPort(ctx context.Context, portID uint64) (unlock func(), err error) {
	err = t.portChanges.WaitUntil(ctx, func() bool {
		_, isBusy := t.lockedPorts.LoadOrStore(portID, true)
		return !isBusy
	})
	return func() {
		t.lockedPorts.Delete(portID)
		t.portChanges.Broadcast()
	}, err
}

// attachPort attaches target to portID.
func (t *portTable) attachPort(ctx context.Context, portID uint64, target device.Target) error {
	bindingContext, cancel := context.WithTimeout(ctx, bindingTimeout)
	defer cancel()
	err := t.portChanges.WaitUntil(bindingContext, func() bool { return t.getPort(portID) != nil || !target.IsConfigured })
	if err != nil {
		return fmt.Errorf("port_id %d is %w, so its addresses are unknown; bind it first or set no_configure",
			portID, errNotBound)
	}
	unlock, err := t.lockPort(ctx, portID)
	if err != nil {
		return err
	}
	defer unlock()
	existing, err := t.findReusableAttachment(portID, target)
	if err != nil {
		return err
	} else if existing != nil {
		return errors.Join(existing.restoreIsolation(), existing.configurer.applyRequest(target, nil))
	}
	guestDevice, isNew, err := t.acquireDevice(portID, target)
	if err != nil {
		return err
	}
	if err = t.startAttachment(guestDevice, target, isNew); err != nil && isNew {
		return errors.Join(err, guestDevice.Remove())
	}
	return err
}

// findReusableAttachment returns the attachment of portID, or nil. It ends an attachment to an earlier namespace at
// the path of target, such as that of a container before its restart.
func (t *portTable) findReusableAttachment(portID uint64, target device.Target) (*attachment, error) {
	existing := t.findAttachment(portID)
	if existing == nil || !existing.device.HasTarget(target) || !existing.device.IsNamespaceReplaced() {
		return existing, nil
	}
	return nil, t.removeDevice(existing, "namespace replaced")
}

// acquireDevice creates the device of target, or returns the one that an earlier enrollment of the host has left.
func (t *portTable) acquireDevice(portID uint64, target device.Target) (guestDevice *device.Device, isNew bool, err error) {
	t.changeMutex.Lock()
	defer t.changeMutex.Unlock()
	guestDevice, err = device.Create(t.owner, portID, target, t.getPort(portID))
	if !errors.Is(err, device.ErrInUse) {
		return guestDevice, true, err
	}
	orphan, searchErr := t.orphans.FindDevice(portID)
	if orphan == nil || !orphan.HasTarget(target) || orphan.IsNamespaceReplaced() {
		return nil, false, errors.Join(err, searchErr)
	}
	return orphan, false, nil
}

// startAttachment configures the guest after the socket is open and before the host delivers to it. The first
// packets of neither direction are therefore lost.
func (t *portTable) startAttachment(guestDevice *device.Device, target device.Target, isNew bool) error {
	attached, err := openAttachment(t.host, t.scheduler, guestDevice)
	if err != nil {
		return err
	}
	if !isNew {
		attached.configurer.formerPort.Store(device.UnknownPort)
	}
	err = errors.Join(attached.restoreIsolation(), attached.configurer.applyRequest(target, t.getPort(guestDevice.PortID)))
	if err == nil {
		err = guestDevice.SetOwner(t.owner, t.socketHash)
	}
	if err != nil {
		attached.close()
		return err
	}
	if err := t.addAttachment(attached); err != nil {
		return err
	}
	go attached.forwardFrames()
	return nil
}

// pollDevices counts the kernel's drops, ends the attachments whose devices were deleted, and calls action for the others.
func (t *portTable) pollDevices(ctx context.Context, action func(*attachment)) {
	for _, attached := range t.listAttachments() {
		if !attached.pollDevice() {
			if attached.socket.TakeCarrierChange() {
				attached.configurer.scheduleConfiguration()
			}
			attached.updateCarrier()
			attached.configurer.repeatAfterFailure()
			action(attached)
			continue
		}
		go func() {
			if unlock, err := t.lockPort(ctx, attached.device.PortID); err == nil {
				defer unlock()
				t.findAttachment(attached.device.PortID)
			}
		}()
	}
}

func (t *portTable) detachPort(ctx context.Context, portID uint64) error {
	unlock, err := t.lockPort(ctx, portID)
	if err != nil {
		return err
	}
	defer unlock()
	if attached := t.getAttachment(portID); attached != nil {
		return t.removeDevice(attached, "request")
	}
	orphan, err := t.orphans.FindDevice(portID)
	if orphan != nil {
		defer t.lockIfAdopted(orphan)()
		return orphan.Remove()
	}
	return cmp.Or(err, fmt.Errorf("port_id %d is %w", portID, errNotAttached))
}

// lockIfAdopted keeps other ports from taking guestDevice before its release is complete.
func (t *portTable) lockIfAdopted(guestDevice *device.Device) (unlock func()) {
	if !guestDevice.IsAdopted {
		return func() {}
	}
	t.changeMutex.Lock()
	return t.changeMutex.Unlock
}

// removeDevice ends an attachment with its device. It requires lockPort.
func (t *portTable) removeDevice(attached *attachment, cause string) error {
	defer t.lockIfAdopted(attached.device)()
	attached.pollDevice() // The device's counters end with it.
	if err := attached.device.Remove(); err != nil {
		return err
	}
	t.removeAttachment(attached, cause)
	return nil
}

// maintainAttachments polls the devices, and repeats announcements, until ctx ends.
func (t *portTable) maintainAttachments(ctx context.Context) {
	polls := time.Tick(devicePollInterval)
	announcements := time.Tick(guest.AnnouncementInterval)
	for {
		select {
		case <-polls:
			t.pollDevices(ctx, (*attachment).refreshNeighbors)
		case <-announcements:
			t.pollDevices(ctx, (*attachment).sendAnnouncements)
		case <-ctx.Done():
			return
		}
	}
}

// maintainIsolation restores the isolation of all devices at once and then periodically, until ctx ends. A change of a
// device's hooks can wait for an RCU grace period, so it delays neither the start nor the polls.
func (t *portTable) maintainIsolation(ctx context.Context) {
	for checks := time.Tick(devicePollInterval); ctx.Err() == nil; {
		for _, attached := range t.listAttachments() {
			_ = attached.restoreIsolation() // It logs its error.
		}
		select {
		case <-checks:
		case <-ctx.Done():
		}
	}
}

// watchRoutes records the layout of each namespace whose guest changes a default route, until ctx ends.
func (t *portTable) watchRoutes(ctx context.Context) {
	err := device.WatchDefaultRoutes(ctx, func(namespaceIDs map[int32]bool) {
		for _, attached := range t.listAttachments() {
			if namespaceIDs[attached.socket.GetNamespaceID()] {
				attached.configurer.scheduleLayoutRecord()
			}
		}
	})
	if err != nil {
		slog.Warn("an interface that comes up gets the default routes of its last configuration", "error", err)
	}
}

// closeAttachments leaves the devices for the agent's next run.
func (t *portTable) closeAttachments() {
	// Closing a packet socket waits for an RCU grace period. Concurrent closes share one.
	var closes sync.WaitGroup
	for _, attached := range t.listAttachments() {
		closes.Go(attached.close)
	}
	closes.Wait()
}
