package core

import (
	"slices"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/session/sessioncodec"
)

// portDifference says how a port differs from what its host holds.
type portDifference uint8

const (
	differenceNone portDifference = iota
	differenceInSubnets
	differenceInPort
)

func compareDigests(held, current sessioncodec.PortDigest) portDifference {
	switch {
	case held == current:
		return differenceNone
	case held.Own == current.Own:
		return differenceInSubnets
	}
	return differenceInPort
}

func (s *Session) sumPortDigests() *sessioncodec.BucketDigests {
	digests := new(sessioncodec.BucketDigests)
	for portID, port := range s.ports.All() {
		digests.AddPort(portID, port.digest)
	}
	return digests
}

// takeHeldDigests returns those of the host's ports before a replace, or nil if that must list all ports.
func (s *Session) takeHeldDigests() *sessioncodec.BucketDigests {
	fromHello := s.helloDigests
	s.helloDigests = nil
	switch {
	case len(fromHello) == len(sessioncodec.BucketDigests{}):
		return (*sessioncodec.BucketDigests)(fromHello)
	case s.replaceSequence != 0 && s.ports.Len() >= sessioncodec.MinCrowdedPortCount:
		return s.sumPortDigests()
	}
	return nil
}

// keepEqualBuckets takes a replace that lists all ports, sets its kept_port_buckets, and returns each port's difference.
func keepEqualBuckets(update *sessionv1.Update, held, current *sessioncodec.BucketDigests) []portDifference {
	update.KeptPortBuckets = make([]bool, sessioncodec.PortBucketCount)
	differences := make([]portDifference, len(update.Ports))
	for index, port := range update.Ports {
		bucket := sessioncodec.GetPortBucket(port.PortId)
		differences[index] = compareDigests(held.GetDigest(bucket), current.GetDigest(bucket))
		update.KeptPortBuckets[bucket] = differences[index] != differenceInPort
	}
	return differences
}

// omitHeldPorts removes from update the ports that the host holds, so that they delay no other tenant. differences has an
// element for each port. A large tenant whose subnets have changed gets a portRefresh instead.
func (l *Loop) omitHeldPorts(session *Session, update *sessionv1.Update, differences []portDifference) {
	outdatedCounts := map[uint64]int{}
	for index, port := range update.Ports {
		if differences[index] == differenceInSubnets {
			outdatedCounts[port.TenantId]++
		}
	}
	remaining := update.Ports[:0]
	for index, port := range update.Ports {
		switch entry := session.tenants.Get(port.TenantId); {
		case differences[index] == differenceNone:
		case differences[index] == differenceInPort || outdatedCounts[port.TenantId] <= maxRefreshedPortCount:
			remaining = append(remaining, port)
		default:
			session.ports.Find(port.PortId).digest.Complete = 0 // The host's subnet settings are unknown until the refresh.
			if entry.refresh == nil {
				entry.refresh = &portRefresh{needsPass: true}
				l.clearance.addTenantChange(entry, 0)
				l.scheduler.enqueueEntry(entry, classPorts)
			}
		}
	}
	update.Ports = slices.Clone(remaining) // The update is retained, and must not keep the omitted ports allocated.
}
