package host

import (
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"fathom.example/fathom/internal/network/underlay"
)

const waitRetryDelay = 10 * time.Millisecond

// poller is a goroutine that reads the underlay sockets of many hosts, one batch from each readable socket in turn.
type poller struct {
	sockets  *underlay.CoalescingPoller
	stopped  chan struct{}
	logger   *slog.Logger
	isClosed atomic.Bool
	// failure is the error of the last wait, or nil.
	failure atomic.Pointer[error]
	// drainer serves the sessions that find packets queued on one of the sockets. A Reader takes 2 MiB, so they share one.
	drainer struct {
		mutex  sync.Mutex
		reader *underlay.Reader
	}

	mutex sync.Mutex
	// instances is indexed by epoll token. A token can be reused, which at worst causes a read of an empty socket.
	instances  []*instance
	freeTokens []int
}

func startPoller(interval time.Duration, logger *slog.Logger) (*poller, error) {
	sockets, err := underlay.NewCoalescingPoller(interval)
	if err != nil {
		return nil, err
	}
	p := &poller{sockets: sockets, logger: logger, stopped: make(chan struct{})}
	go p.run()
	return p, nil
}

func (p *poller) add(running *instance) (token int, err error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if len(p.freeTokens) == 0 {
		p.freeTokens = append(p.freeTokens, len(p.instances))
		p.instances = append(p.instances, nil)
	}
	token = p.freeTokens[len(p.freeTokens)-1]
	if err := p.sockets.Add(running.socket, token); err != nil {
		return 0, err
	}
	p.instances[token] = running
	p.freeTokens = p.freeTokens[:len(p.freeTokens)-1]
	return token, nil
}

// remove frees the token of a closed socket.
func (p *poller) remove(token int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.instances[token] = nil
	p.freeTokens = append(p.freeTokens, token)
}

func (p *poller) run() {
	defer close(p.stopped)
	reader := underlay.NewReader(readBatchSize)
	for hasBacklog := false; ; {
		tokens, err := p.sockets.Wait(hasBacklog)
		if p.isClosed.Load() {
			return
		}
		p.recordWait(err)
		hasBacklog = false
		for _, token := range tokens {
			p.mutex.Lock()
			readable := p.instances[token]
			p.mutex.Unlock()
			if readable != nil && !readable.receiveBatch(reader) {
				hasBacklog = true
			}
		}
	}
}

// recordWait publishes the result of a wait, and delays the next one after an error.
func (p *poller) recordWait(err error) {
	if err == nil {
		p.failure.Store(nil)
		return
	}
	if p.failure.Swap(new(fmt.Errorf("wait for underlay datagrams: %w", err))) == nil {
		p.logger.Error("the underlay is not being read; retrying", "error", err)
	}
	time.Sleep(waitRetryDelay)
}

func (p *poller) close() error {
	p.isClosed.Store(true)
	err := p.sockets.Close()
	<-p.stopped
	return err
}
