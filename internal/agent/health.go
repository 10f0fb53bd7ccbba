package agent

import (
	"context"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/healthprobe"
	"fathom.example/fathom/internal/network/backendhealth"
)

// startHealthProbe is core.Config.StartHealthProbe. The core runs one probe of a check at a time, which bounds the goroutines.
func (a *hostAgent) startHealthProbe(probe core.HealthProbe) (result backendhealth.Status, isFinished bool) {
	go func() {
		report := func(result backendhealth.Status) { a.table.host.FinishHealthProbe(probe, result) }
		if attached := a.table.awaitAttachment(probe.PortID); attached != nil {
			healthprobe.Run(attached.tcpStack.Dial, probe.HealthCheck, report)
		}
	}()
	return result, false
}

// awaitAttachment returns the attachment of portID, or nil after core.HealthProbeTimeout. The host learns of an attachment
// just before the table lists it.
func (t *portTable) awaitAttachment(portID uint64) (attached *attachment) {
	ctx, cancel := context.WithTimeout(context.Background(), core.HealthProbeTimeout)
	defer cancel()
	_ = t.portChanges.WaitUntil(ctx, func() bool {
		attached = t.getAttachment(portID)
		return attached != nil
	})
	return attached
}
