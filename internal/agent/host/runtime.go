package host

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"
	"runtime"
	"strconv"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"fathom.example/fathom/internal/agent/core"
	"fathom.example/fathom/internal/agent/store"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/session/sessionfailure"
)

const (
	maxDefaultPollerCount = 4
	// rackAddressBitCount gives the size of an address block that stands for a rack.
	rackAddressBitCount = 6
)

// Runtime owns the pollers, timers and store that its hosts share. It is safe for concurrent use.
type Runtime struct {
	logger          *slog.Logger
	dataDirectory   string
	sessionFailures *sessionfailure.Recorder
	moves           *prometheus.CounterVec
	saves           prometheus.Counter
	store           *store.Store
	connections     *store.ConnectionFile
	keyRings        geneve.KeyRingCache
	pollers         []*poller
	startedAt       time.Time
	underlayLog     rate.Sometimes

	mutex sync.Mutex
	hosts map[uint64]*Host
}

// NewRuntime opens the store and starts the pollers.
func NewRuntime(config RuntimeConfig) (*Runtime, error) {
	if config.DataDirectory == "" {
		return nil, errors.New(`data directory "": expected a path`)
	}
	if config.Logger == nil {
		config.Logger = slog.Default()
	}
	if config.PollerCount <= 0 {
		config.PollerCount = min(runtime.GOMAXPROCS(0), maxDefaultPollerCount)
	}
	savedStates, err := store.Open(vfs.Default, config.DataDirectory, config.Logger)
	if err != nil {
		return nil, err
	}
	if config.MemoryDirectory != "" {
		if err := store.MoveConnectionsToMemory(config.DataDirectory, config.MemoryDirectory, config.MemoryOwner); err != nil {
			config.Logger.Error("tracked connections stay on the disk, which can delay packets", "error", err)
		}
	}
	r := &Runtime{
		underlayLog:     rate.Sometimes{First: 100, Interval: 100 * time.Millisecond},
		dataDirectory:   config.DataDirectory,
		sessionFailures: sessionfailure.NewRecorder("fathom_agent_session_failures_total"),
		moves: prometheus.NewCounterVec(prometheus.CounterOpts{
			Name: "fathom_agent_moves_total", Help: "Changes of frontend, by what was wrong with the previous one.",
		}, []string{"reason"}),
		saves: prometheus.NewCounter(prometheus.CounterOpts{
			Name: "fathom_agent_saves_total", Help: "Durable writes of a host's ports and versions.",
		}),
		logger:      config.Logger,
		store:       savedStates,
		connections: store.OpenConnectionFile(config.DataDirectory, config.Logger),
		startedAt:   time.Now(), hosts: map[uint64]*Host{},
	}
	for range config.PollerCount {
		started, err := startPoller(config.PollInterval, config.Logger)
		if err != nil {
			return nil, errors.Join(err, r.Close())
		}
		r.pollers = append(r.pollers, started)
	}
	return r, nil
}

// getTime returns the time of the state machines. It is monotonic, and starts at the Unix time, so that the times of
// saved connections stay valid after a restart.
func (r *Runtime) getTime() core.Time {
	return core.Time(r.startedAt.UnixNano()) + time.Since(r.startedAt)
}

// NewHost returns a stopped host. Attach VMs and set a filter before or after Start.
func (r *Runtime) NewHost(config Config) (*Host, error) {
	identity := config.Credentials.Identity()
	hostID, err := strconv.ParseUint(identity.Name, 10, 64)
	if err != nil || identity.Role != auth.RoleHost {
		return nil, fmt.Errorf("credentials of %s: expected role %s with a host ID as the name", identity, auth.RoleHost)
	}
	if len(config.Frontends) == 0 {
		return nil, errors.New("frontends is empty: expected at least one session address")
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.hosts[hostID] != nil {
		return nil, fmt.Errorf("host %d already exists in this runtime", hostID)
	}
	if config.Dial == nil {
		config.Dial = newDefaultDial(config.UnderlayAddress.Addr())
	}
	config.Limits.HostID = hostID
	config.Limits.KeyRings = &r.keyRings
	config.Limits.ConnectionStorage = r.connections.GetHost(hostID)
	host := &Host{
		runtime: r, id: hostID, rackKey: computeRackKey(&config), config: config,
		poller:   r.pollers[len(r.hosts)%len(r.pollers)],
		endpoint: wire.NewEndpoint(config.Credentials, sessionProtocol, auth.RoleFrontend),
	}
	host.config.Limits.ObserveGuest = host.observeGuest
	r.hosts[hostID] = host
	return host, nil
}

func computeRackKey(config *Config) uint64 {
	address := config.UnderlayAddress.Addr()
	block, _ := address.Prefix(address.BitLen() - rackAddressBitCount) // Every family is long enough.
	return xxhash.Sum64String(cmp.Or(config.Rack, block.String()))
}

// CheckPollers returns an error while the hosts' sockets cannot be waited for.
func (r *Runtime) CheckPollers() error {
	for _, running := range r.pollers {
		if err := running.failure.Load(); err != nil {
			return *err
		}
	}
	return nil
}

// CheckStore returns the error of a failed write of saved state, or nil. After such a failure the hosts keep
// forwarding and applying updates, but report no version.
func (r *Runtime) CheckStore() error {
	const commitTimeout = 5 * time.Second
	if r.store.GetCommitAge() > commitTimeout {
		return fmt.Errorf("write saved state: the disk has not answered for %v", commitTimeout)
	}
	return r.store.Err()
}

// Close stops every host gracefully and closes the store.
func (r *Runtime) Close() error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// The hosts stop concurrently, so that their last saves share commits.
	var stops sync.WaitGroup
	for _, host := range r.hosts {
		stops.Go(func() { _ = host.Stop() }) // Its only error is the store's, which is returned below.
	}
	stops.Wait()
	var errs []error
	for _, running := range r.pollers {
		errs = append(errs, running.close())
	}
	errs = append(errs, r.connections.Close())
	if err := store.MoveConnectionsToDisk(r.dataDirectory); err != nil {
		r.logger.Warn("tracked connections stay in shared memory", "error", err)
	}
	return errors.Join(append(errs, r.store.Close())...)
}

// ListSessionMetrics returns the counters of failed sessions and of changes of frontend.
func (r *Runtime) ListSessionMetrics() []prometheus.Collector {
	return []prometheus.Collector{r.sessionFailures, r.moves, r.saves}
}
