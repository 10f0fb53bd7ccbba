package simulation

import (
	"encoding/binary"
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/packet"
	"fathom.example/fathom/internal/session/sessiontick"
)

// subscribeToHints gives most hosts a standby frontend, which may be far ahead of their session or far behind it.
func (h *host) subscribeToHints() {
	standby := drawElement(h.simulation, h.frontends...)
	if !standby.isRunning() || h.drawChance(0.2) {
		return
	}
	key := binary.BigEndian.AppendUint64(make([]byte, sessiontick.KeyLength-8), h.random.Uint64())
	h.tracef("%s subscribes to the hints of %s", h.name, standby.name)
	h.machine.SetHintKey(key)
	standby.core.GetLoop(h.id).OpenStandby(h.id, key, "primary")
}

// receiveHint applies the ports in a later step, as the agent does, so that updates and fences can come between.
func (h *host) receiveHint(datagram packet.Datagram) {
	if !h.isRunning() || h.now < h.cutOffUntil {
		return
	}
	machine := h.machine
	hint := machine.ReceiveHint(h.now, datagram, h)
	if hint == nil {
		return
	}
	h.scheduleAfter(h.drawDuration(drawElement(h.simulation, time.Millisecond, 300*time.Millisecond)), func() {
		if h.machine == machine {
			h.applyHintedPorts(hint)
		}
	})
}

func (h *host) applyHintedPorts(hint *sessionv1.Hint) {
	if h.machine.ApplyHintedPorts(h.now, hint, h) {
		h.tracef("%s adds a port of the hint %v", h.name, hint)
		h.statistics["hinted_ports"]++
	}
	if h.hasConfirmedFence {
		h.verifyStopped()
	}
	h.finishStep()
}
