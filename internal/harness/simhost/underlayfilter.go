package simhost

import (
	"bytes"
	"math/rand/v2"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/network/geneve"
)

const (
	// maxPausedDatagrams stands for the socket buffer of a paused host.
	maxPausedDatagrams  = 256
	maxDelayedDatagrams = 65536
)

// underlayFilter applies one HostFault to a host's datagrams. It implements host.UnderlayFilter.
type underlayFilter struct {
	host         *simulatedHost
	fault        *simv1.HostFault
	delayedCount atomic.Int64

	mutex  sync.Mutex
	paused []pausedDatagram
}

type pausedDatagram struct {
	source   netip.AddrPort
	datagram []byte
}

// replaceUnderlayFilter installs the filter of fault, which may be nil, and
// releases the input of a paused host. The caller holds h.faults.mutex.
func (h *simulatedHost) replaceUnderlayFilter(fault *simv1.HostFault) {
	previous := h.faults.filter
	if fault == nil {
		h.faults.filter = nil
		h.agent.SetUnderlayFilter(nil)
	} else {
		filter := &underlayFilter{host: h, fault: fault}
		h.faults.filter = filter
		h.agent.SetUnderlayFilter(filter)
	}
	if previous == nil {
		return
	}
	previous.mutex.Lock()
	paused := previous.paused
	previous.mutex.Unlock()
	for _, entry := range paused {
		if fault == nil || h.faults.filter.AllowInbound(entry.source, entry.datagram) {
			h.agent.InjectInbound(entry.source, entry.datagram)
		}
	}
}

func (f *underlayFilter) isDirectPathCut(datagram []byte) bool {
	var header geneve.Header
	return f.fault.CutDirect && header.Decode(datagram) == nil &&
		(header.Flags&geneve.FlagDirect != 0 || header.Control >= geneve.ControlFirstHostType)
}

// AllowInbound implements host.UnderlayFilter.
func (f *underlayFilter) AllowInbound(source netip.AddrPort, datagram []byte) bool {
	if f.fault.CutDataIn || f.isDirectPathCut(datagram) {
		return false
	}
	if !f.fault.Paused {
		return true
	}
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if len(f.paused) < maxPausedDatagrams {
		f.paused = append(f.paused, pausedDatagram{source, bytes.Clone(datagram)})
	}
	return false
}

// AllowOutbound implements host.UnderlayFilter.
func (f *underlayFilter) AllowOutbound(destination netip.AddrPort, datagram []byte) bool {
	if f.fault.CutDataOut || f.fault.Paused || f.isDirectPathCut(datagram) || rand.Float64() < f.fault.Loss {
		return false
	}
	if rand.Float64() < f.fault.Duplication {
		f.sendCopyAfterDelay(destination, datagram)
	}
	if f.fault.Delay == 0 {
		return true
	}
	f.sendCopyAfterDelay(destination, datagram)
	return false
}

func (f *underlayFilter) sendCopyAfterDelay(destination netip.AddrPort, datagram []byte) {
	if f.delayedCount.Load() >= maxDelayedDatagrams {
		return
	}
	f.delayedCount.Add(1)
	datagram = bytes.Clone(datagram)
	time.AfterFunc(time.Duration(f.fault.Delay), func() {
		f.delayedCount.Add(-1)
		f.host.agent.InjectOutbound(destination, datagram)
	})
}
