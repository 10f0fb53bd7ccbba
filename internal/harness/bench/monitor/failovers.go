package monitor

import "fathom.example/fathom/internal/harness/bench/record"

// failoverMetrics holds the counter of each kind of failover. Each process has its links, shards and sessions before
// a run starts, so every increase is a replacement.
var failoverMetrics = []struct{ kind, metric string }{
	{record.FailoverLinks, "fathom_replica_links_opened_total"},
	{record.FailoverElections, "fathom_raft_elections_won_total"},
	{record.FailoverHostMoves, "fathom_frontend_sessions_opened_total"},
}

// addFailovers adds what process has counted between two of its measurements to failovers.
func addFailovers(failovers record.Failovers, process string, use, previous *usage) {
	for _, counter := range failoverMetrics {
		if _, isExported := use.metrics[counter.metric]; !isExported {
			continue
		}
		if failovers[counter.kind] == nil {
			failovers[counter.kind] = map[string]int64{}
		}
		if increase := use.getIncrease(counter.metric, previous); increase > 0 {
			failovers[counter.kind][process] += int64(increase)
		}
	}
}
