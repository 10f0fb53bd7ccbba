package simulation

import (
	"time"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/frontend/core"
)

// connection is the ordered stream of one session.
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
	delay := c.drawDuration(c.host.maxSessionDelay)
	if c.slowLink != nil {
		delay = c.slowLink.routeMessage(c, lastArrivalAt == &c.toHostAt)
	}
	*lastArrivalAt = max(*lastArrivalAt, c.now+delay, c.host.cutOffUntil)
	c.scheduleAt(*lastArrivalAt, action)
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

func (c *connection) sendHello(hello *sessionv1.Hello, tickKey []byte) {
	c.sendToFrontend(func() { c.session = c.core.GetLoop(c.host.id).OpenSession(c.now, c.host.id, hello, tickKey, c) })
}

func (c *connection) close() {
	c.sendToFrontend(func() { c.core.GetLoop(c.host.id).CloseSession(c.now, c.session) })
}

func (c *connection) sendReport(report *sessionv1.Report) {
	c.sendToFrontend(func() { c.core.GetLoop(c.host.id).HandleReport(c.now, c.session, report) })
}

func (c *connection) sendMessage(message *sessionv1.FrontendMessage) {
	message = message.CloneVT()
	c.sendToHost(func() { c.host.receiveMessage(message) })
}
