package hoptrace

import (
	"cmp"
	"maps"
	"math"
	"slices"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
)

// hop is the time between two stages of one subject.
type hop struct {
	operation, name string
	start, end      Stage
}

var hops = []hop{
	{
		"change", "queue_and_commit",
		queryv1.HopEvent_STAGE_WRITE_RECEIVED, queryv1.HopEvent_STAGE_WRITE_SAVED,
	},
	{
		"change", "feed_to_gateway",
		queryv1.HopEvent_STAGE_WRITE_SAVED, queryv1.HopEvent_STAGE_GATEWAY_APPLIED,
	},
	{
		"change", "feed_to_frontend",
		queryv1.HopEvent_STAGE_WRITE_SAVED, queryv1.HopEvent_STAGE_FRONTEND_APPLIED,
	},
	{
		"boot", "frontend_queue",
		queryv1.HopEvent_STAGE_FRONTEND_APPLIED, queryv1.HopEvent_STAGE_PORT_SENT,
	},
	{
		"boot", "host_round_trip",
		queryv1.HopEvent_STAGE_PORT_SENT, queryv1.HopEvent_STAGE_PORT_ACKNOWLEDGED,
	},
	{
		"revocation", "frontend_queue",
		queryv1.HopEvent_STAGE_FRONTEND_APPLIED, queryv1.HopEvent_STAGE_CHANGED_RULE_SENT,
	},
	{
		"revocation", "host_round_trip",
		queryv1.HopEvent_STAGE_CHANGED_RULE_SENT, queryv1.HopEvent_STAGE_CHANGED_RULE_ACKNOWLEDGED,
	},
	{
		"offload", "source_frontend_queue",
		queryv1.HopEvent_STAGE_FLOW_REPORTED, queryv1.HopEvent_STAGE_SOURCE_RULE_SENT,
	},
	{
		"offload", "probe_and_peer_report",
		queryv1.HopEvent_STAGE_SOURCE_RULE_SENT, queryv1.HopEvent_STAGE_PEER_REQUESTED,
	},
	{
		"offload", "peer_frontend_queue",
		queryv1.HopEvent_STAGE_PEER_REQUESTED, queryv1.HopEvent_STAGE_PEER_RULE_SENT,
	},
	{
		"offload", "peer_round_trip",
		queryv1.HopEvent_STAGE_PEER_RULE_SENT, queryv1.HopEvent_STAGE_PEER_RULE_ACKNOWLEDGED,
	},
}

// Timeline joins the events of several processes. It holds the first time of each event in each process.
type Timeline map[Event]map[string]int64

// AddProcess adds the events of one process that match request.
func (t Timeline) AddProcess(name string, events []*queryv1.HopEvent, request *fathomv1.ListHopLatenciesRequest) {
	for _, message := range events {
		if cmp.Or(request.GetTenantId(), message.TenantId) != message.TenantId ||
			cmp.Or(request.GetVersion(), message.Subject) != message.Subject {
			continue
		}
		event := Event{TenantID: message.TenantId, Subject: message.Subject, Stage: message.Stage}
		if t[event] == nil {
			t[event] = map[string]int64{}
		}
		t[event][name] = min(message.UnixTimeUs, cmp.Or(t[event][name], math.MaxInt64))
	}
}

// Sample is one subject's hop that ended in Process.
type Sample struct {
	Event
	Process    string
	DurationMs float64
}

// HopSamples holds the samples of one hop, the shortest first.
type HopSamples struct {
	Operation, Name string
	Samples         []Sample
}

// listSamples measures from the start in the same process, or else from the first start in any.
func (t Timeline) listSamples(measured hop) (samples []Sample) {
	for event, endTimes := range t {
		if event.Stage != measured.end {
			continue
		}
		startTimes := t[Event{TenantID: event.TenantID, Subject: event.Subject, Stage: measured.start}]
		if len(startTimes) == 0 {
			continue
		}
		firstStartTime := slices.Min(slices.Collect(maps.Values(startTimes)))
		for process, endTime := range endTimes {
			durationUs := endTime - cmp.Or(startTimes[process], firstStartTime)
			samples = append(samples, Sample{event, process, float64(durationUs) / 1000})
		}
	}
	return samples
}

// ListHops returns each hop that has samples, in the order in which they happen.
func (t Timeline) ListHops() (listed []HopSamples) {
	for _, measured := range hops {
		if samples := t.listSamples(measured); len(samples) > 0 {
			slices.SortFunc(samples, func(a, b Sample) int { return cmp.Compare(a.DurationMs, b.DurationMs) })
			listed = append(listed, HopSamples{measured.operation, measured.name, samples})
		}
	}
	return listed
}

// Summarize returns the distribution of each hop that has samples.
func (t Timeline) Summarize() (latencies []*fathomv1.HopLatency) {
	for _, measured := range t.ListHops() {
		samples := measured.Samples
		slowest := samples[len(samples)-1]
		latency := &fathomv1.HopLatency{
			Operation:       measured.Operation,
			Hop:             measured.Name,
			Count:           uint32(len(samples)),
			P50Ms:           samples[len(samples)/2].DurationMs,
			P99Ms:           samples[len(samples)*99/100].DurationMs,
			MaxMs:           slowest.DurationMs,
			SlowestProcess:  slowest.Process,
			SlowestTenantId: slowest.TenantID,
		}
		if measured.Operation != "offload" {
			latency.SlowestVersion = slowest.Subject
		}
		latencies = append(latencies, latency)
	}
	return latencies
}
