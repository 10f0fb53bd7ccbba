package feed

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/model"
	"fathom.example/fathom/internal/network/auth"
)

const (
	// maxSourceDelay is the delay beyond which a subscriber looks for a fresher source.
	maxSourceDelay = 300 * time.Millisecond
	// switchMargin is how much fresher another source must be.
	switchMargin = 150 * time.Millisecond
	// maxCountedStableLag lets a fresh source win against a stale one even while no gateway acknowledges.
	// Without it, frontends that follow each other would for ever appear better than the controllers.
	maxCountedStableLag = time.Second
	// snapshotSilenceAllowance is the time that a source may take to prepare a snapshot.
	snapshotSilenceAllowance = 5 * time.Second
	// probeStagger separates the dials of one search, so that a silent source delays it little.
	probeStagger   = 30 * time.Millisecond
	probeTimeout   = 2 * time.Second
	minSearchDelay = 50 * time.Millisecond
	maxSearchDelay = 500 * time.Millisecond
	// offerCollectionTime ends a search after its first offer, so that silent sources do not hold it until probeTimeout.
	offerCollectionTime = 250 * time.Millisecond
	// maxPeerProbes bounds the peers that one search dials.
	maxPeerProbes = 3
)

// Run follows the freshest source that it finds until ctx ends.
func (s *Subscriber) Run(ctx context.Context) error {
	defer s.replaceSubscription(ctx, nil)
	searchDelay := minSearchDelay
	balance := &balancer{interval: minRebalanceInterval}
	for ctx.Err() == nil {
		var candidate *subscription
		if s.current == nil || s.current.isFromPeer() || s.current.getDelay() > maxSourceDelay {
			candidate, searchDelay = s.findSource(ctx), min(2*searchDelay, maxSearchDelay)
		} else {
			candidate, searchDelay = s.findAssignedSource(ctx, balance), minSearchDelay
		}
		if candidate != nil {
			s.replaceSubscription(ctx, candidate)
		}
		var done <-chan struct{}
		if s.current != nil {
			done = s.current.done
		}
		select {
		case <-done:
			s.replaceSubscription(ctx, nil)
			_ = notify.Sleep(ctx, rand.N(searchDelay/4))
		case <-time.After(searchDelay/2 + rand.N(searchDelay/2)):
		case <-ctx.Done():
		}
	}
	return nil
}

// replaceSubscription ends the current subscription and starts next, unless that is nil.
func (s *Subscriber) replaceSubscription(ctx context.Context, next *subscription) {
	if s.current != nil {
		s.current.conn.Close()
		<-s.current.done
	}
	if s.current = next; next == nil {
		return
	}
	slog.Info("following feed source", "source", next.address, "peer", next.conn.Peer.String())
	go func() {
		defer close(next.done)
		if err := s.follow(ctx, next); ctx.Err() == nil {
			slog.Info("feed subscription ended", "source", next.address, "error", err)
		}
	}()
}

func (c *subscription) isFromPeer() bool { return c.conn.Peer.Role != auth.RoleController }

// getDelay returns how far behind the cluster the source appears to be, its silence included.
func (c *subscription) getDelay() time.Duration {
	select {
	case <-c.done:
		return 2 * MaxStaleness
	default:
	}
	var silence time.Duration
	if startedAt := c.readStartedAt.Load(); startedAt != nil {
		silence = time.Since(*startedAt)
	}
	heartbeat := c.lastHeartbeat.Load()
	if heartbeat == nil {
		return max(0, silence-snapshotSilenceAllowance)
	}
	// During an election every source is as stale as a silent one. Doubling a long silence prefers those that answer.
	if silence > maxSourceDelay {
		silence *= 2
	}
	return getReportedDelay(heartbeat) + silence
}

// getOfferDelay is getDelay for a subscription that has not started.
func (c *subscription) getOfferDelay() time.Duration {
	return getReportedDelay(c.offer) + time.Since(c.offeredAt)
}

// getReportedDelay includes the stable lag, because a controller that hears no gateway stalls version reports.
func getReportedDelay(heartbeat *feedv1.Heartbeat) time.Duration {
	return max(convertMilliseconds(heartbeat.StalenessMs), min(convertMilliseconds(heartbeat.StableLagMs), maxCountedStableLag))
}

// findSource dials controllers, then peers, and returns a source that is better than the current one, or nil.
func (s *Subscriber) findSource(ctx context.Context) *subscription {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	addresses := s.listCandidates()
	results := make(chan *subscription)
	for order, address := range addresses {
		go func() {
			var candidate *subscription
			if notify.Sleep(ctx, time.Duration(order)*probeStagger) == nil {
				candidate = s.probeSource(ctx, address)
			}
			select {
			case results <- candidate:
			case <-ctx.Done():
				closeCandidate(candidate)
			}
		}()
	}
	var best *subscription
	for pendingCount := len(addresses); pendingCount > 0 && ctx.Err() == nil; pendingCount-- {
		select {
		case candidate := <-results:
			if candidate != nil && best == nil {
				time.AfterFunc(offerCollectionTime, cancel)
			}
			if candidate != nil && (best == nil || candidate.getOfferDelay() < best.getOfferDelay()) {
				best, candidate = candidate, best
			}
			closeCandidate(candidate)
		case <-ctx.Done():
		}
		if best != nil && best.getOfferDelay() < maxSourceDelay-switchMargin {
			break
		}
	}
	if best != nil && !s.isImprovement(best) {
		closeCandidate(best)
		return nil
	}
	return best
}

func (s *Subscriber) isImprovement(candidate *subscription) bool {
	if s.current == nil {
		return true
	}
	candidateDelay, currentDelay := candidate.getOfferDelay(), s.current.getDelay()
	if s.current.isFromPeer() && !candidate.isFromPeer() && candidateDelay < maxSourceDelay {
		return true
	}
	return candidateDelay+switchMargin < currentDelay
}

func closeCandidate(candidate *subscription) {
	if candidate != nil {
		candidate.conn.Close()
	}
}

// listCandidates returns the controllers and a few peers, each in random order, without the current source.
func (s *Subscriber) listCandidates() []string {
	var learnedPeers []string
	for _, frontend := range s.GetStatus().Membership.GetFrontends() {
		learnedPeers = append(learnedPeers, frontend.Info.GetFeedAddress())
	}
	controllers, peers := s.ListControllers(), mergeAddresses(s.config.Peers, learnedPeers)
	for _, addresses := range [][]string{controllers, peers} {
		rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	}
	return slices.DeleteFunc(append(controllers, peers[:min(len(peers), maxPeerProbes)]...), func(address string) bool {
		return s.current != nil && address == s.current.address
	})
}

func mergeAddresses(configured, learned []string) []string {
	merged := slices.DeleteFunc(slices.Concat(configured, learned), func(address string) bool { return address == "" })
	slices.Sort(merged)
	return slices.Compact(merged)
}

// probeSource returns an unstarted subscription, or nil if address does not offer a usable feed.
func (s *Subscriber) probeSource(ctx context.Context, address string) *subscription {
	conn, err := s.endpoint.Dial(ctx, address)
	if err != nil {
		slog.Debug("feed source is unreachable", "source", address, "error", err)
		return nil
	}
	candidate := &subscription{address: address, conn: conn, done: make(chan struct{}), barrierResults: make(chan *feedv1.BarrierResult, 1)}
	if err := s.readOffer(candidate); err != nil {
		slog.Debug("feed source is not usable", "source", address, "error", err)
		conn.Close()
		return nil
	}
	return candidate
}

func (s *Subscriber) readOffer(candidate *subscription) error {
	if candidate.conn.Peer == s.config.Credentials.Identity() {
		return fmt.Errorf("source %s is this process", candidate.conn.Peer)
	}
	if err := candidate.conn.WriteMessage(&feedv1.Hello{}); err != nil {
		return err
	}
	var frame feedv1.Frame
	if err := readWithTimeout(candidate.conn, &frame, probeTimeout); err != nil {
		return err
	}
	candidate.offer, candidate.offeredAt = frame.GetHeartbeat(), time.Now()
	head, positions := model.DecodePositions(candidate.offer.GetHead()), s.GetPositions()
	// A fresh source that is slightly behind catches up before it streams; a stale one may never.
	isAboutToCover := head.Epoch == positions.Epoch && convertMilliseconds(candidate.offer.GetStalenessMs()) < maxSourceDelay
	if len(head.Indexes) == 0 || !head.Covers(positions) && !isAboutToCover {
		return fmt.Errorf("source at %v is older than the replica at %v", head, positions)
	}
	return nil
}
