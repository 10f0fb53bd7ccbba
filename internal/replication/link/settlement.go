package link

import queryv1 "fathom.example/fathom/api/fathom/query/v1"

// maxUnsentSettlementCount is the backlog of a link beyond which a complete settlement replaces it.
const maxUnsentSettlementCount = 32

// settlementQueue holds the settlements for a link's next request. It causes no request of its own.
type settlementQueue struct {
	unsent     []*queryv1.Settlement
	hasStarted bool
}

// PublishSettlement sends change to the controllers with each link's next request. A link that lacks an earlier one gets
// the result of describe instead. Calls must be in the order of the changes.
func (c *Client) PublishSettlement(change *queryv1.Settlement, describe func() *queryv1.Settlement) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.visitControllerLinks(func(current *uplink) {
		queue := &current.settlements
		if queue.hasStarted && len(queue.unsent) < maxUnsentSettlementCount {
			queue.unsent = append(queue.unsent, change)
		} else {
			*queue = settlementQueue{unsent: []*queryv1.Settlement{describe()}, hasStarted: true}
		}
	})
}

// visitControllerLinks calls visit for each link to a controller, with that link's mutex held. It requires c.mutex.
func (c *Client) visitControllerLinks(visit func(*uplink)) {
	for _, current := range c.uplinks {
		if current.IsController {
			current.mutex.Lock()
			visit(current)
			current.mutex.Unlock()
		}
	}
}
