package simulation

import (
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/frontend/core"
)

// connection is the transport of one session: an ordered stream and unreliable datagrams each way.
type connection struct {
	*simulation
	host     *host
	frontend *frontend
	// core is the incarnation of the frontend that accepted the connection.
	core *core.Frontend
	// session is nil until the Hello arrives.
	session *core.Session
	// The arrival times of the last message of each stream.
	toHostAt, toFrontendAt time.Duration
}

func (c *connection) scheduleInOrder(lastArrivalAt *time.Duration, action func()) {
	*lastArrivalAt = max(*lastArrivalAt, c.now+c.drawDuration(c.host.maxSessionDelay), c.host.cutOffUntil)
	c.scheduleAt(*lastArrivalAt, action)
}

// scheduleDatagram runs action once as a rule, but sometimes never, twice or late.
func (c *connection) scheduleDatagram(action func()) {
	if c.now < c.host.cutOffUntil {
		return
	}
	if c.drawChance(0.9) {
		c.scheduleAfter(c.drawDuration(c.host.maxSessionDelay), action)
	}
	if c.drawChance(0.1) {
		c.scheduleAfter(c.drawDuration(time.Second), action)
	}
}

// runOnHost runs action if the host still uses this connection.
func (c *connection) runOnHost(action func()) {
	if c.host.connection == c {
		action()
		c.host.finishStep()
	}
}

// runOnFrontend runs action unless the frontend has crashed since it accepted the connection.
func (c *connection) runOnFrontend(action func()) {
	if c.frontend.core == c.core {
		action()
		c.frontend.poll()
	}
}

func (c *connection) sendToHost(action func()) {
	c.scheduleInOrder(&c.toHostAt, func() { c.runOnHost(action) })
}

func (c *connection) sendToFrontend(action func()) {
	c.scheduleInOrder(&c.toFrontendAt, func() { c.runOnFrontend(action) })
}

func (c *connection) sendHello(hello *sessionv1.Hello) {
	c.sendToFrontend(func() { c.session = c.core.GetLoop(c.host.id).OpenSession(c.now, c.host.id, hello, c) })
}

func (c *connection) close() {
	c.sendToFrontend(func() { c.core.GetLoop(c.host.id).CloseSession(c.now, c.session) })
}

func (c *connection) sendReport(report *sessionv1.Report, isDatagram bool) {
	receiveReport := func() { c.core.GetLoop(c.host.id).HandleReport(c.now, c.session, report) }
	if isDatagram {
		c.scheduleDatagram(func() {
			if c.core.FindOpenSession(c.host.id) == c.session {
				c.runOnFrontend(receiveReport)
			}
		})
	} else {
		c.sendToFrontend(receiveReport)
	}
}

func (c *connection) sendOutput(output core.Output) {
	if output.Retransmission != nil {
		c.sendOutput(core.Output{Message: output.Retransmission})
	}
	message := output.Message.CloneVT()
	receiveMessage := func() { c.host.receiveMessage(message, output.IsDatagram) }
	if output.IsDatagram {
		c.scheduleDatagram(func() { c.runOnHost(receiveMessage) })
	} else {
		c.sendToHost(receiveMessage)
	}
}
