package auth

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// maxRefusalCount bounds a RefusalTable, because anyone who reaches a listener can add to it.
	maxRefusalCount = 256
	// A peer is listed once its handshakes have failed for minRefusalDuration. A change of the certificate policy causes
	// shorter failures, because it does not reach all processes at once.
	minRefusalDuration = time.Second
	// refusalRetention exceeds the time between two attempts of a running process.
	refusalRetention = 5 * time.Second
)

// certificateError is the failure of a handshake in which this process refused the peer's certificate.
type certificateError struct {
	error
	commonName string
}

func (e *certificateError) Unwrap() error { return e.error }

// Refusal describes a peer whose handshakes keep failing for a certificate, its own or this process's.
type Refusal struct {
	Address netip.Addr
	// Reason may quote the peer's certificate, which nothing has authenticated.
	Reason string
}

// refusedPeer tells apart the processes of one machine. commonName is empty if the peer has sent no certificate.
type refusedPeer struct {
	address    netip.Addr
	commonName string
}

func newRefusedPeer(address net.Addr, commonName string) refusedPeer {
	endpoint, _ := netip.ParseAddrPort(address.String())
	return refusedPeer{endpoint.Addr().Unmap(), fmt.Sprintf("%.200s", commonName)}
}

type refusalRecord struct {
	reason              string
	firstTime, lastTime time.Time
}

// RefusalTable holds the peers whose recent handshakes were refused. The zero value is ready for concurrent use.
type RefusalTable struct {
	mutex   sync.Mutex
	records map[refusedPeer]refusalRecord
}

// RecordFailure takes the error of a server's handshake with the peer at address. It ignores the errors that do not
// concern a certificate, such as those of a port scan or a timeout.
func (t *RefusalTable) RecordFailure(address net.Addr, err error) {
	if refused, isRefused := errors.AsType[*certificateError](err); isRefused {
		t.addRefusal(newRefusedPeer(address, refused.commonName), fmt.Sprintf("%.400s", refused))
	} else if alert, isNetwork := errors.AsType[*net.OpError](err); isNetwork && alert.Op == "remote error" {
		// This is the form in which package tls reports the peer's alert.
		t.addRefusal(newRefusedPeer(address, ""), fmt.Sprintf("the peer refuses this process's certificate (%v)", alert.Err))
	}
}

func (t *RefusalTable) addRefusal(peer refusedPeer, reason string) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.records == nil {
		t.records = map[refusedPeer]refusalRecord{}
	}
	record, isKnown := t.records[peer]
	if !isKnown && len(t.records) == maxRefusalCount {
		// A listed peer stays, however many others fail once.
		maps.DeleteFunc(t.records, func(_ refusedPeer, other refusalRecord) bool { return !other.isListed(now) })
		if len(t.records) == maxRefusalCount {
			return
		}
	}
	if !isKnown || now.Sub(record.lastTime) > refusalRetention {
		record.firstTime = now
	}
	record.reason, record.lastTime = reason, now
	t.records[peer] = record
}

func (r refusalRecord) isListed(now time.Time) bool {
	return r.lastTime.Sub(r.firstTime) >= minRefusalDuration && now.Sub(r.lastTime) <= refusalRetention
}

// RecordSuccess forgets the refusals of the peer at address whose certificate has commonName.
func (t *RefusalTable) RecordSuccess(address net.Addr, commonName string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.records) > 0 {
		delete(t.records, newRefusedPeer(address, commonName))
	}
}

// ListRefusals returns the peers that are still being refused, in the order of their addresses.
func (t *RefusalTable) ListRefusals() (refusals []Refusal) {
	now := time.Now()
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for peer, record := range t.records {
		if record.isListed(now) {
			refusals = append(refusals, Refusal{peer.address, record.reason})
		}
	}
	slices.SortFunc(refusals, func(a, b Refusal) int { return cmp.Or(a.Address.Compare(b.Address), cmp.Compare(a.Reason, b.Reason)) })
	return refusals
}
