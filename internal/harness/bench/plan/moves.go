package plan

// movePort adds a change that binds port to another host. The port's flows continue there, with the same addresses
// and ports. They also go on at the old host, which must stop forwarding them.
func (g *generator) movePort(port int32) {
	state := &g.ports[port]
	state.host = g.drawOtherHost(state.host)
	state.changedAt = g.now
	g.addPortChange(Change{Kind: MovePort, Resources: Range{port, 1}, Host: state.host})

	sentFlows := g.sentFlows[port]
	delete(g.sentFlows, port)
	for _, index := range sentFlows {
		flow := g.Flows[index]
		end := flow.Start + flow.Duration
		flow.Start = max(flow.Start, g.now)
		flow.Duration = end - flow.Start
		flow.Replies = flow.Replies && !flow.TCP // A TCP flow with replies would start with a SYN.
		if flow.Duration > 0 {
			g.addFlow(GetFlowClass(flow.ID), flow)
		}
	}
}
