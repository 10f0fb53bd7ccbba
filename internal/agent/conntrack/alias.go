package conntrack

// A client may use one source port for connections to two addresses that both become the backend's own. The guest then sees the
// later connection with another remote port. The entry keeps the real port in its key, and the number of that alias.

import (
	"math/bits"
	"net/netip"
	"time"

	"fathom.example/fathom/internal/network/packet"
)

// PortAlias selects the remote port that the guest sees. With 0 it is the real one.
type PortAlias uint8

const (
	// maxPortAlias fits the four bits that a Record has for it.
	maxPortAlias = 15
	// minAliasPort excludes the ports that a server may take for those of a privileged client.
	minAliasPort = 1024
)

// ApplyAlias returns the connection as the guest sees it, apart from the local address. It is its own inverse.
func (c Connection) ApplyAlias(alias PortAlias) Connection {
	c.key.remotePort ^= bits.Reverse16(uint16(alias))
	return c
}

// GetRemotePort is valid for TCP and UDP.
func (c Connection) GetRemotePort() uint16 { return c.key.remotePort }

// FindByGuestView returns the connection with the local address local that has the ports and the remote address of seen in
// the guest.
func (t *Table) FindByGuestView(now time.Duration, seen Connection, local netip.Addr) (connection Connection, exists bool) {
	// A packet that precedes a handoff can make an entry with the alias as its real port, so that comes last.
	for offset := range t.highestPortAlias + 1 {
		alias := t.highestPortAlias - offset
		connection = seen.ReplaceLocalAddress(local).ApplyAlias(alias)
		if actual, exists := t.FindTranslation(now, connection); exists && actual.Alias == alias {
			return connection, true
		}
	}
	return Connection{}, false
}

// SelectPortAlias returns the first alias for a new connection with which claim accepts the guest's view of it.
func SelectPortAlias(connection Connection, claim func(seen Connection) bool) (alias PortAlias, isFound bool) {
	hasPorts := connection.key.isTCP() || uint8(connection.key.protocol) == packet.ProtocolUDP
	for ; alias == 0 || hasPorts && alias <= maxPortAlias; alias++ {
		if seen := connection.ApplyAlias(alias); (alias == 0 || seen.key.remotePort >= minAliasPort) && claim(seen) {
			return alias, true
		}
	}
	return 0, false
}
