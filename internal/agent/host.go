package agent

import (
	"errors"
	"net/netip"

	"fathom.example/fathom/internal/agent/core"
)

// Runtime owns the pollers, timers and store that its hosts share. It is safe for concurrent use.
type Runtime struct{}

// NewRuntime opens the store and starts the pollers.
func NewRuntime(config RuntimeConfig) (*Runtime, error) { return nil, errors.ErrUnsupported }

// NewHost returns a stopped host. Attach VMs and set a filter before or after Start.
func (r *Runtime) NewHost(config HostConfig) (*Host, error) { return nil, errors.ErrUnsupported }

// Close stops every host gracefully and closes the store.
func (r *Runtime) Close() error { return errors.ErrUnsupported }

// Host is one host agent. The value, its attachments and its filter outlive Stop and Crash. It is safe for concurrent use.
type Host struct{}

// Start loads the saved state, binds the socket and starts forwarding. It connects to a frontend in the background.
func (h *Host) Start() error { return errors.ErrUnsupported }

// Stop saves the state, including tracked connections, and closes the socket and the session.
func (h *Host) Stop() error { return errors.ErrUnsupported }

// Crash stops the host and discards everything that was not yet handed to the store.
func (h *Host) Crash() {}

// ExportSavedState returns a copy of the host's saved state. The host may be running.
func (h *Host) ExportSavedState() ([]byte, error) { return nil, errors.ErrUnsupported }

// ReplaceSavedState rolls a stopped host's saved state back to an exported one. A nil state wipes it.
func (h *Host) ReplaceSavedState(state []byte) error { return errors.ErrUnsupported }

// Attach connects a VM to portID, which need not be bound to the host yet. It fails if portID is already attached.
func (h *Host) Attach(portID uint64, attachment Attachment) (*Endpoint, error) {
	return nil, errors.ErrUnsupported
}

// SetUnderlayFilter installs filter; nil removes it.
func (h *Host) SetUnderlayFilter(filter UnderlayFilter) {}

// InjectOutbound sends datagram from the host's socket, bypassing the filter.
func (h *Host) InjectOutbound(destination netip.AddrPort, datagram []byte) {}

// InjectInbound processes datagram as if the socket had received it, bypassing the filter.
func (h *Host) InjectInbound(source netip.AddrPort, datagram []byte) {}

// Status returns a copy of the host's tables and counters. It is empty for a stopped host.
func (h *Host) Status() core.Status { return core.Status{} }

// Endpoint is the host's side of an attachment. It is safe for concurrent use.
type Endpoint struct{}

// Send forwards IP packets from the VM, synchronously, and neither retains nor modifies them. It returns false if
// the host is stopped or the port is not bound to it; the packets are then discarded. Consecutive packets of one size
// and next hop share one system call and one kernel buffer.
func (e *Endpoint) Send(packets [][]byte) bool { return false }

// Detach disconnects the VM. A Deliver call that is in progress may finish after Detach returns.
func (e *Endpoint) Detach() {}
