package link

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/wire"
)

// maxQueuedCommands bounds the unsent commands of one link.
const maxQueuedCommands = 4096

// ErrDisconnected means that the member has no link to this controller.
var ErrDisconnected = errors.New("member is disconnected")

// connection is the controller's end of one link.
type connection struct {
	conn        *wire.Conn
	commands    chan *feedv1.LinkCommand
	done        <-chan struct{}
	lastQueryID atomic.Uint64
	// answerChannels maps a query ID to a chan *feedv1.Answer.
	answerChannels sync.Map
}

// HandleLink serves one link until it fails or ctx ends.
func (h *Hub) HandleLink(ctx context.Context, conn *wire.Conn) {
	group, ctx := errgroup.WithContext(ctx)
	context.AfterFunc(ctx, func() { conn.Close() })
	current := &connection{conn: conn, commands: make(chan *feedv1.LinkCommand, maxQueuedCommands), done: ctx.Done()}
	record := &memberRecord{connection: current, Member: Member{Identity: conn.Peer, State: feedv1.MemberState_MEMBER_STATE_STARTING}}
	group.Go(current.sendCommands)
	group.Go(func() error { return h.readReports(current, record) })
	slog.Info("member link ended", "member", conn.Peer.String(), "error", group.Wait())
	h.mutex.Lock()
	record.connection = nil
	h.mutex.Unlock()
	h.reported.Broadcast()
}

func (c *connection) sendCommands() error {
	heartbeats := time.NewTicker(linkTimeout / 6)
	defer heartbeats.Stop()
	for {
		command := &feedv1.LinkCommand{}
		select {
		case command = <-c.commands:
		case <-heartbeats.C:
		case <-c.done:
			return nil
		}
		if err := c.conn.WriteMessage(command); err != nil {
			return err
		}
	}
}

// readReports replaces any earlier link of the member once the first report has arrived.
func (h *Hub) readReports(current *connection, record *memberRecord) error {
	for {
		var report feedv1.LinkReport
		if err := current.conn.ReadMessageWithTimeout(&report, linkTimeout); err != nil {
			return err
		}
		if channel, isAwaited := current.answerChannels.LoadAndDelete(report.Answer.GetQueryId()); isAwaited {
			channel.(chan *feedv1.Answer) <- report.Answer
		}
		h.mutex.Lock()
		if previous := h.members[record.Identity]; previous != record {
			if previous != nil && previous.connection != nil {
				previous.connection.conn.Close()
			}
			h.members[record.Identity] = record
		}
		record.LastContact = time.Now()
		if report.Acknowledged != nil {
			record.Acknowledged = model.DecodePositions(report.Acknowledged)
		}
		if report.Info != nil {
			record.Info = report.Info
		}
		h.mutex.Unlock()
		// Other reports wait for the next periodic update.
		if report.Acknowledged != nil && record.Identity.Role == auth.RoleGateway {
			h.reported.Broadcast()
		}
	}
}

// Query sends query to member and returns its answer.
func (h *Hub) Query(ctx context.Context, member auth.Identity, query []byte) ([]byte, error) {
	var current *connection
	h.mutex.Lock()
	if record := h.members[member]; record != nil {
		current = record.connection
	}
	h.mutex.Unlock()
	if current == nil {
		return nil, fmt.Errorf("query %s: %w", member, ErrDisconnected)
	}
	queryID := current.lastQueryID.Add(1)
	answers := make(chan *feedv1.Answer, 1)
	current.answerChannels.Store(queryID, answers)
	defer current.answerChannels.Delete(queryID)
	if !current.enqueue(&feedv1.LinkCommand{QueryId: queryID, Query: query}) {
		return nil, fmt.Errorf("query %s: more than %d commands are queued", member, maxQueuedCommands)
	}
	select {
	case answer := <-answers:
		if answer.Error != "" {
			return nil, fmt.Errorf("query %s: %s", member, answer.Error)
		}
		return answer.Body, nil
	case <-current.done:
		return nil, fmt.Errorf("query %s: %w", member, ErrDisconnected)
	case <-ctx.Done():
		// Closing the link cancels the query as well.
		if !current.enqueue(&feedv1.LinkCommand{QueryId: queryID, IsCancellation: true}) {
			current.conn.Close()
		}
		return nil, ctx.Err()
	}
}

func (c *connection) enqueue(command *feedv1.LinkCommand) bool {
	select {
	case c.commands <- command:
		return true
	default:
		return false
	}
}
