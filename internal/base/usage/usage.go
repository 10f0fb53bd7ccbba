// Package usage finds the tenants that cost a process the most. Every role charges its work to a Meter, which
// operators read through the API and as metrics.
package usage

import (
	"cmp"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
)

const (
	// Window is the shortest time over which rates are averaged. The longest is twice that.
	Window = 10 * time.Second
	// MetricTenantCount bounds the label values of the metrics.
	MetricTenantCount = 10
	// MaxReportedTenantCount bounds the result of EncodeReport.
	MaxReportedTenantCount = 100
	// maxTenantCount bounds the tenants of one window. At the limit, the cheaper half is forgotten.
	maxTenantCount = 4096
)

// Rate is the recent cost of one tenant.
type Rate struct {
	TenantID uint64
	// Cores is CPU time per second.
	Cores          float64
	BytesPerSecond float64
}

type cost struct {
	cpuTime   time.Duration
	byteCount int
}

// Meter sums costs by tenant in bounded memory. The zero value is ready, and a nil Meter ignores
// charges. It is safe for concurrent use.
type Meter struct {
	mutex sync.Mutex
	// current holds the costs since startedAt, and previous, unless it is nil, those of the Window before.
	current   map[uint64]cost
	previous  map[uint64]cost
	startedAt time.Time
}

// Charge adds to a tenant's cost. It takes about 100 ns, so packet paths call it per batch or for samples.
func (m *Meter) Charge(tenantID uint64, cpuTime time.Duration, byteCount int) {
	if m == nil || tenantID == 0 {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceWindow()
	m.addCost(tenantID, cpuTime, byteCount)
}

// ChargeAll calls Charge with the results of getCharge for each index below count, but takes the lock only once.
func (m *Meter) ChargeAll(count int, getCharge func(index int) (tenantID uint64, cpuTime time.Duration, byteCount int)) {
	if m == nil {
		return
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceWindow()
	for index := range count {
		if tenantID, cpuTime, byteCount := getCharge(index); tenantID != 0 {
			m.addCost(tenantID, cpuTime, byteCount)
		}
	}
}

func (m *Meter) addCost(tenantID uint64, cpuTime time.Duration, byteCount int) {
	sum := m.current[tenantID]
	m.current[tenantID] = cost{sum.cpuTime + cpuTime, sum.byteCount + byteCount}
	if len(m.current) > maxTenantCount {
		m.evictCheaperHalf()
	}
}

func (m *Meter) advanceWindow() {
	switch age := time.Since(m.startedAt); {
	case age < Window:
		return
	case age < 2*Window:
		m.previous = m.current
		m.startedAt = m.startedAt.Add(Window)
	default:
		m.previous = nil
		m.startedAt = time.Now()
	}
	m.current = map[uint64]cost{}
}

func (m *Meter) evictCheaperHalf() {
	cpuTimes := make([]time.Duration, 0, len(m.current))
	for _, sum := range m.current {
		cpuTimes = append(cpuTimes, sum.cpuTime)
	}
	slices.Sort(cpuTimes)
	for tenantID, sum := range m.current {
		if sum.cpuTime <= cpuTimes[len(cpuTimes)/2] {
			delete(m.current, tenantID)
		}
	}
}

// ListHighest returns the rates of at most maxCount tenants, in the order of CompareRates.
func (m *Meter) ListHighest(maxCount int) []Rate {
	rates := m.listRates()
	slices.SortFunc(rates, CompareRates)
	return rates[:min(len(rates), maxCount)]
}

// EncodeReport returns the answer to a controller's query.
func (m *Meter) EncodeReport() *queryv1.TenantUsageResponse {
	report := &queryv1.TenantUsageResponse{}
	for _, rate := range m.ListHighest(MaxReportedTenantCount) {
		report.Tenants = append(report.Tenants,
			&queryv1.TenantUsage{TenantId: rate.TenantID, CpuCores: rate.Cores, BytesPerSecond: rate.BytesPerSecond})
	}
	return report
}

// CompareRates puts the most CPU time first, and then the most bytes.
func CompareRates(a, b Rate) int {
	return cmp.Or(
		cmp.Compare(b.Cores, a.Cores), cmp.Compare(b.BytesPerSecond, a.BytesPerSecond),
		cmp.Compare(a.TenantID, b.TenantID))
}

func (m *Meter) listRates() (rates []Rate) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.advanceWindow()
	duration := time.Since(m.startedAt)
	if m.previous != nil {
		duration += Window
	}
	seconds := max(duration, Window).Seconds()
	appendRate := func(tenantID uint64) {
		current := m.current[tenantID]
		previous := m.previous[tenantID]
		rates = append(rates, Rate{
			TenantID:       tenantID,
			Cores:          (current.cpuTime + previous.cpuTime).Seconds() / seconds,
			BytesPerSecond: float64(current.byteCount+previous.byteCount) / seconds,
		})
	}
	for tenantID := range m.current {
		appendRate(tenantID)
	}
	for tenantID := range m.previous {
		if _, isListed := m.current[tenantID]; !isListed {
			appendRate(tenantID)
		}
	}
	return rates
}

var (
	coresMetric = prometheus.NewDesc("fathom_tenant_cpu_cores",
		"Recent CPU time per second that each of the most expensive tenants caused.", []string{"tenant_id"}, nil)
	bytesMetric = prometheus.NewDesc("fathom_tenant_bytes_per_second",
		"Recent bytes per second that each of the most expensive tenants caused.", []string{"tenant_id"}, nil)
)

// Describe implements prometheus.Collector.
func (m *Meter) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- coresMetric
	descriptions <- bytesMetric
}

// minMetricCores keeps the changing set of cheap tenants from creating ever new time series.
const minMetricCores = 0.005

// Collect implements prometheus.Collector.
func (m *Meter) Collect(metrics chan<- prometheus.Metric) {
	for _, rate := range m.ListHighest(MetricTenantCount) {
		if rate.Cores >= minMetricCores {
			label := strconv.FormatUint(rate.TenantID, 10)
			metrics <- prometheus.MustNewConstMetric(coresMetric, prometheus.GaugeValue, rate.Cores, label)
			metrics <- prometheus.MustNewConstMetric(bytesMetric, prometheus.GaugeValue, rate.BytesPerSecond, label)
		}
	}
}
