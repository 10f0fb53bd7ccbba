// Package daemon provides what every long-running role shares: structured logs,
// and an HTTP server for health, readiness, metrics and profiles.
package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/pprof"
	"os"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"fathom.example/fathom/internal/base/expirylog"
	"fathom.example/fathom/internal/base/hoptrace"
	"fathom.example/fathom/internal/base/usage"
	"fathom.example/fathom/internal/network/auth"
)

const readHeaderTimeout = 10 * time.Second

// Monitor holds the metrics and readiness of one process.
type Monitor struct {
	// Registry receives the role's metrics. It already has the Go and process collectors.
	Registry *prometheus.Registry
	// Usage receives the role's cost per tenant.
	Usage *usage.Meter
	// Hops receives the stages that changes and offloads pass in a server.
	Hops *hoptrace.Recorder
	// ExpiredPackets receives the packets that a gateway drops after a stall.
	ExpiredPackets expirylog.Log

	checkReadiness atomic.Pointer[func() error]
	// credentials is nil in a process without a certificate of its own.
	credentials *auth.Credentials
}

// NewMonitor returns a monitor that is not ready until SetReadinessCheck is called.
func NewMonitor() *Monitor {
	monitor := &Monitor{Registry: prometheus.NewRegistry(), Usage: &usage.Meter{}, Hops: &hoptrace.Recorder{}}
	monitor.Registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
	)
	monitor.Registry.MustRegister(kernelDropCollector{}, monitor.Usage)
	monitor.SetReadinessCheck(func() error { return errors.New("starting") })
	return monitor
}

// SetReadinessCheck sets the function behind /readyz. Its error says why the process is not ready.
func (m *Monitor) SetReadinessCheck(check func() error) { m.checkReadiness.Store(&check) }

// CheckReadiness returns nil if the process is ready.
func (m *Monitor) CheckReadiness() error {
	if m.credentials != nil {
		if err := m.credentials.CheckValidity(); err != nil {
			return err
		}
	}
	return (*m.checkReadiness.Load())()
}

// ExportCertificateExpiry adds the expiry time of the certificate in use to the metrics and to /readyz.
// It must precede Serve.
func (m *Monitor) ExportCertificateExpiry(credentials *auth.Credentials) {
	m.credentials = credentials
	m.Registry.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "fathom_certificate_expiry_timestamp_seconds",
		Help: "Unix time at which the process's certificate expires.",
	}, func() float64 { return float64(credentials.Certificate().NotAfter.Unix()) }))
}

// Serve answers /healthz, /readyz, /metrics, /debug/timing, /debug/expired-packets and /debug/pprof/ on listener until ctx ends.
func (m *Monitor) Serve(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	mux.HandleFunc("/healthz", func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "ok") })
	mux.HandleFunc("/readyz", func(w http.ResponseWriter, _ *http.Request) {
		if err := m.CheckReadiness(); err != nil {
			http.Error(w, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(w, "ok")
		if m.credentials != nil {
			if err := m.credentials.CheckRenewal(); err != nil {
				fmt.Fprintln(w, "warning:", err)
			}
		}
	})
	mux.Handle("/metrics", promhttp.HandlerFor(m.Registry, promhttp.HandlerOpts{}))
	mux.HandleFunc(TimingPath, m.serveTiming)
	mux.Handle(expirylog.Path, &m.ExpiredPackets)
	mux.HandleFunc("/debug/pprof/", pprof.Index)
	mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	server := &http.Server{Handler: mux, ReadHeaderTimeout: readHeaderTimeout}
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// ConfigureLogging sends the default logger's records at or above levelName to stderr as JSON.
func ConfigureLogging(levelName string) error {
	var level slog.Level
	if err := level.UnmarshalText([]byte(levelName)); err != nil {
		return fmt.Errorf("log-level %q: expected debug, info, warn or error", levelName)
	}
	writer := newLogWriter()
	defaultLogWriter.Store(writer)
	go writer.copyRecords(os.Stderr)
	slog.SetDefault(slog.New(slog.NewJSONHandler(writer, &slog.HandlerOptions{Level: level})))
	return nil
}
