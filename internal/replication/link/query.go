package link

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/wire"
)

// maxQueryCount bounds the unanswered queries of one link. Further ones wait.
const maxQueryCount = 4096

// ErrDisconnected means that the member has no link to this controller.
var ErrDisconnected = errors.New("member is disconnected")

// Query sends body to member and returns its answer.
func (h *Hub) Query(ctx context.Context, member auth.Identity, body []byte) ([]byte, error) {
	var current *memberLink
	h.mutex.Lock()
	if record := h.members[member]; record != nil {
		current = record.link
	}
	h.mutex.Unlock()
	if current == nil {
		return nil, fmt.Errorf("query %s: %w", member, ErrDisconnected)
	}
	answer, err := current.queries.sendQuery(ctx, body)
	if err != nil {
		return nil, fmt.Errorf("query %s: %w", member, err)
	}
	return answer, nil
}

// querySender matches the answers on one link to their queries.
type querySender struct {
	frames *outbox[feedv1.Frame]
	// closed is closed when the link has ended.
	closed <-chan struct{}
	slots  chan struct{}
	lastID atomic.Uint64
	// answerChannels maps a query ID to a chan *feedv1.Answer.
	answerChannels sync.Map
}

func (s *querySender) sendQuery(ctx context.Context, body []byte) ([]byte, error) {
	select {
	case s.slots <- struct{}{}:
		defer func() { <-s.slots }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	queryID := s.lastID.Add(1)
	answers := make(chan *feedv1.Answer, 1)
	s.answerChannels.Store(queryID, answers)
	defer s.answerChannels.Delete(queryID)
	query := &feedv1.Query{Id: queryID, Body: body}
	s.frames.send(func(frame *feedv1.Frame) { frame.Queries = append(frame.Queries, query) })
	select {
	case answer := <-answers:
		if answer.Error != "" {
			s.cancelQuery(query)
			return nil, errors.New(answer.Error)
		}
		return answer.Body, nil
	case <-s.closed:
		return nil, ErrDisconnected
	case <-ctx.Done():
		s.cancelQuery(query)
		return nil, ctx.Err()
	}
}

// cancelQuery removes query from the outbox if it is unsent, so that maxQueryCount also bounds a blocked outbox.
func (s *querySender) cancelQuery(query *feedv1.Query) {
	s.frames.send(func(frame *feedv1.Frame) {
		if index := slices.Index(frame.Queries, query); index >= 0 {
			frame.Queries = slices.Delete(frame.Queries, index, index+1)
		} else {
			frame.Queries = append(frame.Queries, &feedv1.Query{Id: query.Id, IsCancellation: true})
		}
	})
}

func (s *querySender) deliverAnswer(answer *feedv1.Answer) {
	channel, isAwaited := s.answerChannels.LoadAndDelete(answer.QueryId)
	if isAwaited {
		channel.(chan *feedv1.Answer) <- answer
	}
}

// failQueries ends the queries that wait for an answer.
func (s *querySender) failQueries(reason string) {
	for queryID := range s.answerChannels.Range {
		s.deliverAnswer(&feedv1.Answer{QueryId: queryID.(uint64), Error: reason})
	}
}

// queryReceiver runs the queries that arrive on one link.
type queryReceiver struct {
	conn   *wire.Conn
	handle func(ctx context.Context, query []byte) ([]byte, error)
	// cancellations maps the ID of a running query to a context.CancelFunc.
	cancellations sync.Map
}

func (r *queryReceiver) receiveQuery(ctx context.Context, query *feedv1.Query) {
	if query.IsCancellation {
		if cancel, isRunning := r.cancellations.Load(query.Id); isRunning {
			cancel.(context.CancelFunc)()
		}
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	r.cancellations.Store(query.Id, cancel)
	go func() {
		defer r.cancellations.Delete(query.Id)
		defer cancel()
		body, err := r.handle(ctx, query.Body)
		if ctx.Err() != nil {
			return
		}
		answer := &feedv1.Answer{QueryId: query.Id, Body: body}
		if err != nil {
			answer.Error = err.Error()
		}
		if r.conn.WriteMessage(&feedv1.Request{Answer: answer}) != nil {
			r.conn.Close()
		}
	}()
}
