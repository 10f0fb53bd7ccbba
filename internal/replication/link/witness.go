package link

import (
	feedv1 "fathom.example/fathom/api/fathom/feed/v1"
	witnessv1 "fathom.example/fathom/api/fathom/witness/v1"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/witness"
)

// ListWitnesses returns the members that have reported a witness state on a working link: the gateways by name, and
// then the frontends. They need not have loaded the feed.
func (h *Hub) ListWitnesses() (witnesses []witness.Witness) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, role := range []auth.Role{auth.RoleGateway, auth.RoleFrontend} {
		for _, member := range h.listMembersLocked(role) {
			current := h.members[member.Identity].link
			if current == nil || current.witnessState == nil || member.State == feedv1.MemberState_MEMBER_STATE_UNRESPONSIVE {
				continue
			}
			witnesses = append(witnesses, witness.Witness{
				Name:  member.Identity.String(),
				Zone:  member.Info.GetZone(),
				State: current.witnessState,
				Progress: witness.MergeProgress(
					current.progress, witness.NewProgress(member.Acknowledged.Epoch, member.Acknowledged.Indexes),
				),
				SendProgress: func(progress *witnessv1.Progress) {
					current.frames.send(func(frame *feedv1.Frame) { frame.Progress = progress })
				},
				SendUpdate: func(update *witnessv1.State) {
					current.frames.send(func(frame *feedv1.Frame) { frame.WitnessUpdate = update })
				},
			})
		}
	}
	return witnesses
}

func (c *Client) getAcknowledgedProgress() *witnessv1.Progress {
	acknowledged := c.acknowledged.Load()
	return witness.NewProgress(acknowledged.Epoch, acknowledged.Indexes)
}
