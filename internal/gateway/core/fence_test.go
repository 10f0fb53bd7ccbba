package core

import (
	"testing"

	"github.com/stretchr/testify/require"

	"fathom.example/fathom/internal/network/geneve"
	"fathom.example/fathom/test/knownissues"
)

func newFenceQuery(hostID uint64) message {
	return message{address: clientHost.UnderlayAddress, header: geneve.Header{Control: geneve.ControlFenceQuery, Version: hostID}}
}

func newFixtureWithFencedClient(t *testing.T) *fixture {
	f := newFixture(t, 0)
	fenced := clientHost
	fenced.Cordoned, fenced.Fenced = true, true
	f.PutHost(fenced)
	return f
}

func TestOnlyAFencedHostsQueryIsAnswered(t *testing.T) {
	const futureHostID = 1 << 40
	f := newFixtureWithFencedClient(t)
	answer := f.requireOne(f.receive(newFenceQuery(clientHost.ID), newFenceQuery(serverHost.ID), newFenceQuery(futureHostID)))
	require.Equal(t, geneve.ControlFenceAnswer, answer.header.Control)
	require.Equal(t, clientHost.ID, answer.header.Version)
}

func TestKnownIssueHostWithARetiredKeyDoesNotLearnOfItsFence(t *testing.T) {
	f := newFixtureWithFencedClient(t)
	f.SetKeys(2)
	answers := f.receive(newFenceQuery(clientHost.ID))
	knownissues.ExpectFailure(t, func(t require.TestingT) { require.Len(t, answers, 1) })
}
