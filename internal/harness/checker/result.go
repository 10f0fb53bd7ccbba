package checker

import (
	"time"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/history"
)

// Options configures Check. The zero value is valid.
type Options struct {
	// MemoryBytes, unless it is 0, is about the most live memory for the tenants' states and reports. A larger history
	// takes several passes.
	MemoryBytes int64
	// VisitEvent, if set, receives every event of the history, in any order and
	// never concurrently. A tenant's events precede the other calls that concern it.
	VisitEvent func(*simv1.Event)
	// VisitFlow, if set, receives each flow that sent a packet. Calls are
	// concurrent, and the trace is valid only during the call.
	VisitFlow func(*FlowTrace)
	// VisitVersion, if set, receives the report latencies of each saved write
	// that has a due time. Calls are concurrent, and the value is valid only during the call.
	VisitVersion func(*VersionLatencies)
	// VisitCatchUp, if set with VisitVersion, receives the hosts that were drawn for a version and had a
	// fault before they reported it. Calls are concurrent.
	VisitCatchUp func(faultEndTime, reportTime int64)
	// VisitLateWait, if set, receives each wait that did not succeed within PromisedWaitLatency, unless its timeout was
	// shorter. Calls are concurrent.
	VisitLateWait func(tenantID, version uint64, cause WaitCause)
}

// FlowTrace is everything recorded about one flow, with times on the driver's clock.
type FlowTrace struct {
	Flow     *simv1.Flow
	TenantID uint64
	// Sends holds requests, replies and forwarded packets, ordered by sequence
	// number, then requests before replies, then by hop.
	Sends []history.Send
	// Deliveries is in the same order as Sends; duplicates are ordered by time.
	Deliveries []history.Delivery
	// PathChangeCount counts the switches of requests between gateway and direct delivery.
	PathChangeCount int
	// HoldingHosts has, by sequence number, the host that had the public address when the outside sent a late packet. That
	// host can have held the packet before another received it. For a late segment of a public connection whose backend was removed, it
	// has the host of a backend that had no session.
	HoldingHosts map[uint32]uint32
	// Losses holds the undelivered packets that every applicable version permits, in the order of Sends.
	Losses []Loss
}

// Loss is a permitted packet that was not delivered.
type Loss struct {
	Send history.Send
	// DestinationHost is that of the oldest applicable version.
	DestinationHost uint32
	// Exemption is a key of Result.Exemptions, or "" for a violation.
	Exemption string
}

// IsCertain reports whether the packet had a running and recorded destination.
func (l Loss) IsCertain() bool {
	return l.Exemption != exemptVMNotStarted && l.Exemption != exemptNotRecorded && l.Exemption != ExemptUnknownState
}

// MaxMeasuredDelay is the longest injected packet delay under which a host's latencies are still measured.
const MaxMeasuredDelay = 500 * time.Millisecond

// NeverReported is the latency of a host that did not report a version.
const NeverReported = time.Duration(1<<63 - 1)

// VersionLatencies holds, for one write, the times from its due time until
// reachable hosts of the tenant reported its version.
type VersionLatencies struct {
	TenantID uint64
	Version  uint64
	DueTime  int64
	// Latencies is a uniform random sample of at most 32 hosts, and is not empty.
	// For the write to weigh 1, each element weighs 1/len(Latencies).
	Latencies []time.Duration
	// Hosts holds the host of each element of Latencies.
	Hosts []uint32
}

// Promise identifies one of the promises of docs/guarantees.md.
type Promise int

// The promises that Check judges.
const (
	PromiseDurability Promise = iota + 1
	PromiseReports
	PromiseEnforcement
	PromiseDelivery
	PromiseIsolation
	PromiseTransition
	PromiseAutonomy
)

// String returns the short name of the promise.
func (p Promise) String() string {
	return [...]string{"", "durability", "reports", "enforcement", "delivery", "isolation", "transition", "autonomy"}[p]
}

// MarshalText encodes the promise as its short name.
func (p Promise) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// Violation is one example of a broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	// Time is in Unix nanoseconds on the driver's clock.
	Time        int64  `json:"time"`
	Description string `json:"description"`
}

// Counts are the totals that Check accumulates.
type Counts struct {
	WriteCount    int64 `json:"write_count"`
	ReadCount     int64 `json:"read_count"`
	WaitCount     int64 `json:"wait_count"`
	ReportCount   int64 `json:"report_count"`
	FlowCount     int64 `json:"flow_count"`
	SendCount     int64 `json:"send_count"`
	DeliveryCount int64 `json:"delivery_count"`
	// DeniedCount counts undelivered packets that some applicable version denies.
	DeniedCount int64 `json:"denied_count"`
	// PathChangeCount counts switches between gateway and direct delivery, in both directions of each flow.
	PathChangeCount int64 `json:"path_change_count"`
	// TransitionLossCount counts permitted packets lost around a path change. Each is a violation.
	TransitionLossCount int64 `json:"transition_loss_count"`
	// ReorderedCount counts packets delivered after a later packet of their flow.
	ReorderedCount int64 `json:"reordered_count"`
	DuplicateCount int64 `json:"duplicate_count"`
	// OutsideDeliveryCount is the part of DeliveryCount from or to the outside.
	OutsideDeliveryCount int64 `json:"outside_delivery_count,omitempty"`
	// BalancedConnectionCount counts the flows that reached a backend of a load balancer. AvoidingConnectionCount is the part
	// that opened while some backend was not allowed to get it.
	BalancedConnectionCount int64 `json:"balanced_connection_count,omitempty"`
	AvoidingConnectionCount int64 `json:"avoiding_connection_count,omitempty"`
	// NameQueryCount counts the DNS queries of VMs.
	NameQueryCount int64 `json:"name_query_count,omitempty"`
	// ReusedAddressCount counts the reservations of a public address that another tenant had held before.
	ReusedAddressCount int64 `json:"reused_address_count,omitempty"`
}

// Result is the verdict on a history.
type Result struct {
	Counts
	ViolationCount      int64             `json:"violation_count"`
	ViolationsByPromise map[Promise]int64 `json:"violations_by_promise"`
	// Violations holds up to 20 examples per promise, at most one per flow, ordered by time.
	Violations []Violation `json:"violations"`
	// Exemptions counts, by reason, the cases that could not be judged or that a fault excuses.
	Exemptions map[string]int64 `json:"exemptions"`
}
