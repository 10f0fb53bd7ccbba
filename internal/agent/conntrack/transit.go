package conntrack

import (
	"time"

	"fathom.example/fathom/internal/network/packet"
)

// LacksEntry reports whether an outbound packet may continue a connection that the table does not have. A SYN continues none.
func (t *Table) LacksEntry(now time.Duration, info *packet.Info) bool {
	connection, isTracked := makeKey(info, sideLocal)
	return isTracked && (!connection.isTCP() || !isInitialSYN(info)) && t.findLive(now, connection) == nil
}
