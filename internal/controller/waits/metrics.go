package waits

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// RegisterMetrics exports how many hosts a wait can do without.
func (v *Waiter) RegisterMetrics(registerer prometheus.Registerer) {
	promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fathom_controller_tracked_hosts", Help: "Hosts without whose report a version can be in force.",
	}, func() float64 {
		v.refreshClearances(v.readServerList()) // The table may lack a baseline that this controller has applied.
		return float64(v.claims.Clearances.CountTrackedHosts())
	})
	promauto.With(registerer).NewCounterFunc(prometheus.CounterOpts{
		Name: "fathom_controller_awaited_hosts_total", Help: "Requests that a host leave a silent frontend, because a wait needs it.",
	}, func() float64 { return float64(v.claims.awaitedHosts.requestCount.Load()) })
}
