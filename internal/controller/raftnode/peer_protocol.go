package raftnode

import (
	"context"

	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/wire"
)

// AddPeerProtocol makes Config.Listener also accept protocol from other controllers. It must precede Run.
func (n *Node) AddPeerProtocol(protocol wire.Protocol, handle func(context.Context, *wire.Conn)) {
	n.endpoint.AddProtocol(protocol, []auth.Role{auth.RoleController}, handle)
}
