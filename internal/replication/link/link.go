// Package link connects each member, which is a frontend or gateway, to every controller. A link carries
// the feed and queries down, and subscriptions, barriers, acknowledgements and load up. From its links a
// controller's Hub derives the membership and the stable positions, without consensus.
//
// A member that cannot reach a controller runs the same link through a tunnel that another member provides.
// While no controller is current, members also link to each other and exchange the feed.
package link

import (
	"context"
	"sync"
	"time"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/network/wire"
)

const (
	// linkTimeout closes a silent link. No failover waits for that.
	linkTimeout    = 20 * time.Second
	connectTimeout = 3 * time.Second
	// stopTimeout bounds a stopping member's wait for a controller to read its last request.
	stopTimeout = 500 * time.Millisecond
	// writeTimeout closes the link of a peer that sends but does not read.
	writeTimeout = 30 * time.Second
)

// Protocol is spoken on every feed address.
var Protocol = wire.Protocol{Name: "fathom-feed/2", MaxFrameSize: 256 << 20}

// outbox collects the next message of a link, so that no caller waits for the network.
type outbox[Message any] struct {
	// wakeUps holds a token while a message is due.
	wakeUps chan struct{}

	mutex sync.Mutex
	next  *Message
}

func newOutbox[Message any]() *outbox[Message] {
	return &outbox[Message]{wakeUps: make(chan struct{}, 1), next: new(Message)}
}

func (o *outbox[Message]) wake() {
	notify.Wake(o.wakeUps)
}

// send calls fill with the next message, and makes that due.
func (o *outbox[Message]) send(fill func(*Message)) {
	o.mutex.Lock()
	fill(o.next)
	o.mutex.Unlock()
	o.wake()
}

// run passes each due message to write, until that fails or ctx ends.
func (o *outbox[Message]) run(ctx context.Context, write func(*Message) error) error {
	for {
		select {
		case <-o.wakeUps:
		case <-ctx.Done():
			return ctx.Err()
		}
		o.mutex.Lock()
		message := o.next
		o.next = new(Message)
		o.mutex.Unlock()
		if err := write(message); err != nil {
			return err
		}
	}
}
