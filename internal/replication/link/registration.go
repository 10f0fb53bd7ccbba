package link

import (
	"context"
	"errors"
	"fmt"
	"time"

	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/wire"
)

const (
	// registrationTimeout closes the connection to a registrar that does not answer.
	registrationTimeout = time.Second
	// MaxRegistrationInterval is the longest time between two calls of RegistrarLink.Register. They keep the link open, and
	// tell the frontend whether the registrar is stale or silent.
	MaxRegistrationInterval = 250 * time.Millisecond
)

// RegistrarLink is a frontend's connection to one of its registrars.
type RegistrarLink struct{ conn *wire.Conn }

// DialRegistrar connects to the frontend with name at feedAddress. The caller closes the result.
func (c *Client) DialRegistrar(ctx context.Context, name, feedAddress string) (*RegistrarLink, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	conn, err := c.peerEndpoint.Dial(ctx, feedAddress)
	if err != nil {
		return nil, err
	}
	if conn.Peer.Role != auth.RoleFrontend || conn.Peer.Name != name {
		err = fmt.Errorf("feed address %s belongs to %s: expected frontend %s", feedAddress, conn.Peer, name)
	} else {
		err = conn.WriteMessageWithTimeout(&feedv1.Hello{SendsRegistrations: true}, registrationTimeout)
	}
	if err != nil {
		conn.Close()
		return nil, err
	}
	return &RegistrarLink{conn}, nil
}

// Register returns the registrar's answer. After an error, the link is of no further use.
func (l *RegistrarLink) Register(registration *queryv1.Registration) (*queryv1.RegistrationAnswer, error) {
	if err := l.conn.WriteMessageWithTimeout(registration, registrationTimeout); err != nil {
		return nil, err
	}
	answer := &queryv1.RegistrationAnswer{}
	return answer, l.conn.ReadMessageWithTimeout(answer, registrationTimeout)
}

// Close may be called during Register, and repeatedly.
func (l *RegistrarLink) Close() { l.conn.Close() }

func (c *Client) serveRegistrations(conn *wire.Conn) error {
	if c.config.AnswerRegistration == nil || conn.Peer.Role != auth.RoleFrontend {
		return errors.New("registrations are exchanged only between frontends")
	}
	for {
		registration := &queryv1.Registration{}
		if err := conn.ReadMessageWithTimeout(registration, linkTimeout); err != nil {
			return err
		}
		registration.Name = conn.Peer.Name
		answer, err := c.config.AnswerRegistration(registration)
		if err == nil {
			err = conn.WriteMessageWithTimeout(answer, registrationTimeout)
		}
		if err != nil {
			return err
		}
	}
}
