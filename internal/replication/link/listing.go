package link

import (
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	"fathom.example/fathom/internal/network/wire"
)

// SetListing sends listing to the controllers, ahead of every later acknowledgement and publication. It does not block.
func (c *Client) SetListing(listing *feedv1.Listing) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if listing.EqualVT(c.listing.Load()) {
		return
	}
	c.listing.Store(listing)
	for _, current := range c.uplinks {
		if current.IsController {
			current.requests.wake()
		}
	}
}

// addListing must follow the code that adds positions to request.
func (u *uplink) addListing(request *feedv1.Request) {
	if listing := u.client.listing.Load(); listing != u.sentListing {
		request.Listing = listing
		u.sentListing = listing
	}
}

// ListPeers returns the feed addresses of all known members in random order, except that those with an open link come first.
func (c *Client) ListPeers() (addresses []string) {
	membership := c.config.Subscriber.GetGatewayMembership()
	others := slices.Concat(c.config.Peers, listFeedAddresses(membership.GetGateways()), listFeedAddresses(membership.GetFrontends()))
	rand.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	var linked []string
	c.mutex.Lock()
	for _, current := range c.uplinks {
		if !current.IsController {
			linked = append(linked, current.Address)
		}
	}
	c.mutex.Unlock()
	for _, address := range slices.Concat(linked, others) {
		if address != "" && address != c.info.Load().GetFeedAddress() && !slices.Contains(addresses, address) {
			addresses = append(addresses, address)
		}
	}
	return addresses
}

// RequestPeerBarrier returns the answer of the member at address. It then offers that member to the subscriber as a
// source, until ctx ends, because no other may have its positions.
func (c *Client) RequestPeerBarrier(ctx context.Context, address string, request *feedv1.PeerBarrierRequest) (*feedv1.PeerBarrier, error) {
	dialContext, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := c.peerEndpoint.Dial(dialContext, address)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	stopClosing := context.AfterFunc(ctx, func() { conn.Close() })
	defer stopClosing()
	if err := conn.WriteMessageWithTimeout(&feedv1.Hello{PeerBarrier: request}, dialTimeout); err != nil {
		return nil, err
	}
	var answer feedv1.PeerBarrier
	if err := conn.ReadMessageWithTimeout(&answer, silenceTimeout); err != nil {
		return nil, err
	}
	// A member of feature version 4 sends a feed.Frame instead, which has no such indexes.
	if len(answer.Positions.GetIndexes()) == 0 {
		return nil, errors.New("refused: " + answer.Refusal)
	}
	go func() { slog.Debug("link ended", "member", address, "error", c.runPeerLink(ctx, address)) }()
	return &answer, nil
}

func (c *Client) servePeerBarrier(conn *wire.Conn, request *feedv1.PeerBarrierRequest) error {
	answer, err := c.config.AnswerPeerBarrier(conn.Peer, request)
	if err != nil {
		answer = &feedv1.PeerBarrier{Refusal: err.Error()}
	}
	return conn.WriteMessageWithTimeout(answer, silenceTimeout)
}
