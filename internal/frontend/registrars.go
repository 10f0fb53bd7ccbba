package frontend

import (
	"context"
	"log/slog"
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/replication/link"
)

// registrarRedialDelay separates the connections to a registrar that fails or refuses, and the requests to the gateways.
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

// runGatewayBarriers asks one gateway after another for a peer barrier while the core needs one, until ctx ends.
func (s *server) runGatewayBarriers(ctx context.Context) {
	var addresses []string
	for notify.Sleep(ctx, registrarRedialDelay) == nil {
		s.follower.RLock()
		barrier, request := s.core.StartGatewayBarrier()
		s.follower.RUnlock()
		if request == nil {
			addresses = nil
			continue
		}
		if len(addresses) == 0 {
			addresses = s.listGatewayFeedAddresses()
		}
		if len(addresses) == 0 {
			continue
		}
		request.Address = s.sessionAddress
		if _, err := s.follower.ReachPeerBarrier(ctx, addresses[0], request); err != nil {
			slog.Debug("a gateway gave no peer barrier", "feed_address", addresses[0], "error", err)
		} else {
			slog.Info("a gateway's peer barrier replaces the silent registrars", "feed_address", addresses[0])
			s.callExclusively(func() { s.core.CompleteGatewayBarrier(barrier) })
		}
		addresses = addresses[1:]
	}
}

// listGatewayFeedAddresses omits the frontends, which would drop their own registrars on a request for a peer barrier.
func (s *server) listGatewayFeedAddresses() []string {
	frontends := s.follower.GetGatewayMembership().GetFrontends()
	return slices.DeleteFunc(s.follower.ListPeers(), func(address string) bool {
		return slices.ContainsFunc(frontends, func(frontend *feedv1.Member) bool { return frontend.Info.GetFeedAddress() == address })
	})
}
