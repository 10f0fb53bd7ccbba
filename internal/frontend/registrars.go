package frontend

import (
	"context"
	"log/slog"
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/replication/link"
)

// registrarRedialDelay separates the connections to a registrar that fails or refuses.
const registrarRedialDelay = 100 * time.Millisecond

// handleRegistration is core.Config.HandleRegistration. A wait cannot skip this frontend while a registrar has published a
// registration that the controller lacks, so the clearance is sent at once too.
func (s *server) handleRegistration() {
	s.registrationAdded.Broadcast()
	s.follower.RequestUrgentClearance()
}

func (s *server) answerRegistration(registration *queryv1.Registration) (*queryv1.RegistrationAnswer, error) {
	s.follower.Lock()
	defer s.follower.Unlock()
	answer, err := s.core.AnswerRegistration(registration)
	if err == nil {
		answer.Address = s.sessionAddress
	}
	return answer, err
}

func (s *server) hintAwaitedHosts(awaited *queryv1.AwaitedHosts) {
	s.callExclusively(func() { s.core.HintAwaitedHosts(s.readClock(), awaited) })
}

func (s *server) findRegistrar(index int) (name, feedAddress string) {
	s.follower.RLock()
	defer s.follower.RUnlock()
	return s.core.FindRegistrar(index)
}

// runRegistrarLink keeps a link to the registrar at index, whichever frontend that is, until ctx ends.
func (s *server) runRegistrarLink(ctx context.Context, index int) {
	hasRegistrar := func() bool {
		name, _ := s.findRegistrar(index)
		return name != ""
	}
	for s.registrationAdded.WaitUntil(ctx, hasRegistrar) == nil && ctx.Err() == nil {
		name, feedAddress := s.findRegistrar(index)
		if err := s.sendRegistrations(ctx, index, name, feedAddress); err != nil {
			slog.Debug("the link to a registrar ended", "registrar", name, "error", err)
			_ = notify.Sleep(ctx, registrarRedialDelay) // The loop ends with ctx.
		}
	}
}

// sendRegistrations returns nil once the frontend with name is no longer the registrar at index. One registration is in flight
// at a time, and covers all before it.
func (s *server) sendRegistrations(ctx context.Context, index int, name, feedAddress string) error {
	registrar, err := s.follower.DialRegistrar(ctx, name, feedAddress)
	if err != nil {
		return err
	}
	defer registrar.Close()
	defer context.AfterFunc(ctx, registrar.Close)()
	for {
		added := s.registrationAdded.Next()
		if currentName, _ := s.findRegistrar(index); currentName != name {
			return nil
		}
		answer, err := registrar.Register(s.core.GetRegistration())
		if err != nil {
			return err
		}
		s.callExclusively(func() { s.core.ConfirmRegistration(name, answer) })
		select {
		case <-added:
		case <-time.After(link.MaxRegistrationInterval):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}
