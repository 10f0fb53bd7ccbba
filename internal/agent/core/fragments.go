package core

import (
	"bytes"
	"time"

	"fathom.example/fathom/internal/base/densemap"
	"fathom.example/fathom/internal/network/packet"
)

const (
	// fragmentTimeout is how long after its first-seen fragment a datagram is remembered.
	fragmentTimeout = 2 * time.Second
	// maxFragmentedDatagrams and maxHeldFragmentBytes are limits per port.
	maxFragmentedDatagrams = 256
	maxHeldFragmentBytes   = 256 << 10
)

type datagramKey struct {
	addresses addressPair
	id        uint32
	// protocol is 0 for IPv6, where it is not part of a datagram's identity.
	protocol uint32
}

// fragmentTreatment is what all fragments of a datagram take from the first.
type fragmentTreatment struct {
	classification
	// replacement is nil unless the datagram is a reply through a load balancer.
	replacement *translation
}

// fragmentedDatagram is a datagram of which the VM has sent some fragments.
type fragmentedDatagram struct {
	expiresAt Time
	// traffic is valid if hasFirstFragment is true.
	traffic          fragmentTreatment
	hasFirstFragment bool
	// isRateLimited is set if the port's rate limit has dropped a fragment.
	isRateLimited bool
	// heldFragments were sent before the first fragment.
	heldFragments [][]byte
	// seenLength and totalLength count payload bytes; totalLength is 0 before the last fragment.
	seenLength, totalLength int
}

// fragmentTracker gives every fragment that a port sends the classification of its datagram's first fragment.
type fragmentTracker struct {
	datagrams densemap.Map[datagramKey, fragmentedDatagram]
	heldBytes int
}

func makeDatagramKey(info *packet.Info) datagramKey {
	key := datagramKey{addresses: makeAddressPair(info.Source, info.Destination), id: info.FragmentID}
	if info.Source.Is4() {
		key.protocol = uint32(info.Protocol)
	}
	return key
}

// trackFragment adds a fragment's length to its datagram. A full table forgets its oldest datagram.
func (s *sender) trackFragment(now Time, p *port, info *packet.Info) *fragmentedDatagram {
	datagrams := &p.fragments.datagrams
	key := makeDatagramKey(info)
	datagram := datagrams.Find(key)
	if datagram == nil || datagram.expiresAt <= now {
		s.expireFragments(now, p)
		if entries := datagrams.Entries(); len(entries) == maxFragmentedDatagrams {
			oldestIndex := 0
			for index := range entries {
				if entries[index].Value.expiresAt < entries[oldestIndex].Value.expiresAt {
					oldestIndex = index
				}
			}
			s.dropHeldFragments(now, p, &entries[oldestIndex].Value, packet.DropFragmentLimit)
			datagrams.DeleteAt(oldestIndex)
		}
		datagram = datagrams.Set(key, fragmentedDatagram{expiresAt: now + fragmentTimeout})
		s.scheduleSweep(now)
	}
	length := info.Length - info.TransportOffset
	datagram.seenLength += length
	if !info.MoreFragments {
		datagram.totalLength = int(info.FragmentOffset) + length
	}
	return datagram
}

// forgetIfComplete removes a datagram whose bytes have all been sent, so that a reused ID inherits no verdict.
func (t *fragmentTracker) forgetIfComplete(datagram *fragmentedDatagram, info *packet.Info) {
	if datagram.seenLength == datagram.totalLength {
		t.datagrams.Delete(makeDatagramKey(info))
	}
}

// recordFirstFragment stores the datagram's classification and transmits the fragments that waited for it.
func (s *sender) recordFirstFragment(now Time, p *port, info *packet.Info, traffic fragmentTreatment, output Output) {
	datagram := s.trackFragment(now, p, info)
	datagram.traffic = traffic
	datagram.hasFirstFragment = true
	for _, data := range datagram.heldFragments {
		p.fragments.heldBytes -= len(data)
		var heldInfo packet.Info
		_ = heldInfo.Parse(data) // It was parsed before it was held.
		if reason := s.transmitLaterFragment(now, p, [][]byte{data}, heldInfo, traffic, output); reason != packet.DropNone {
			s.dropOnPort(now, p, reason)
		}
	}
	datagram.heldFragments = nil
	p.fragments.forgetIfComplete(datagram, info)
}

// sendLaterFragment transmits a run of one non-first fragment, or holds it until the first fragment is sent.
func (s *sender) sendLaterFragment(now Time, p *port, run [][]byte, info *packet.Info, output Output) packet.DropReason {
	datagram := s.trackFragment(now, p, info)
	if datagram.hasFirstFragment {
		traffic := datagram.traffic
		p.fragments.forgetIfComplete(datagram, info)
		return s.transmitLaterFragment(now, p, run, *info, traffic, output)
	}
	data := run[0]
	if p.fragments.heldBytes+len(data) > maxHeldFragmentBytes {
		return packet.DropFragmentLimit
	}
	p.fragments.heldBytes += len(data)
	datagram.heldFragments = append(datagram.heldFragments, bytes.Clone(data))
	return packet.DropNone
}

func (s *sender) transmitLaterFragment(
	now Time, p *port, run [][]byte, info packet.Info, traffic fragmentTreatment, output Output,
) packet.DropReason {
	output = s.translateOutput(traffic.replacement, &info, output)
	return s.fragmentAndTransmit(now, p, run, &info, &traffic.classification, output)
}

func (s *sender) expireFragments(now Time, p *port) {
	p.fragments.datagrams.DeleteFunc(func(_ datagramKey, datagram *fragmentedDatagram) bool {
		if datagram.expiresAt > now {
			return false
		}
		s.dropHeldFragments(now, p, datagram, packet.DropFragmentTimeout)
		return true
	})
}

func (h *hostTables) dropHeldFragments(now Time, p *port, datagram *fragmentedDatagram, reason packet.DropReason) {
	for _, data := range datagram.heldFragments {
		p.fragments.heldBytes -= len(data)
		h.dropOnPort(now, p, reason)
	}
}
