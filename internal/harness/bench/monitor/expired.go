package monitor

import (
	"context"
	"encoding/json"
	"slices"
	"sync"

	"fathom.example/fathom/internal/base/expirylog"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/devcluster/inventory"
	"fathom.example/fathom/internal/harness/history"
)

// FetchExpiredPackets returns the packets that have arrived since startTime. It omits the gateways that do not answer.
func FetchExpiredPackets(ctx context.Context, gateways []inventory.Process, startTime int64) []record.ExpiredPacket {
	ctx, cancel := context.WithTimeout(ctx, 2*resourceInterval)
	defer cancel()
	byGateway := make([][]record.ExpiredPacket, len(gateways))
	var fetchers sync.WaitGroup
	for index, gateway := range gateways {
		fetchers.Go(func() {
			requestTime := history.Now()
			var packets []expirylog.Packet
			if content, err := Fetch(ctx, gateway, expirylog.Path); err != nil || json.Unmarshal(content, &packets) != nil {
				return
			}
			for _, packet := range packets {
				if arrivalTime := requestTime - int64(packet.Age); arrivalTime >= startTime {
					byGateway[index] = append(byGateway[index],
						record.ExpiredPacket{Packet: packet, Gateway: gateway.Name, ArrivalTime: arrivalTime})
				}
			}
		})
	}
	fetchers.Wait()
	return slices.Concat(byGateway...)
}
