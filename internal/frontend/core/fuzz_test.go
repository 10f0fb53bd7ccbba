package core

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/model/feature"
)

// Whatever one host sends, the frontend does not fail, and another host's slice stays exact.
func FuzzHostMessage(f *testing.F) {
	sample := newOffloadedFlow(f)
	report := &sessionv1.Report{
		AcknowledgedSequence: 1,
		Versions:             []uint64{sample.web.TenantId, 3},
		Flows: []*sessionv1.FlowReport{
			{Key: newKey(sample.web.Id, "10.0.0.10", "10.0.0.12").Encode(), BytesPerSecond: heavyRate},
		},
		Attachments: []*sessionv1.Attachment{{PortId: sample.web.Id, Attached: true}},
	}
	for _, message := range []*sessionv1.HostMessage{
		{Report: report},
		{Hello: &sessionv1.Hello{FeatureVersion: uint32(feature.Latest), Restarted: true, Report: report}},
		{Hello: &sessionv1.Hello{
			FeatureVersion: uint32(feature.Latest),
			Ports: []*sessionv1.HeldPort{
				{TenantId: 1 << 40, PortId: sample.web.Id, Generation: 1}, {PortId: 255},
				{TenantId: sample.db.TenantId, PortId: sample.db.Id},
			},
			Flows: []*sessionv1.HeldFlow{
				{Key: sample.key.Encode(), PeerPortId: sample.db.Id}, {Key: sample.mirrorKey.Encode()}, {},
			},
		}},
	} {
		encoded, err := message.MarshalVT()
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		var message sessionv1.HostMessage
		if message.UnmarshalVT(encoded) != nil {
			return
		}
		c := newOffloadedFlow(t)
		// The fuzzed host's messages are discarded, because it does not hold what it claims.
		discarding := &testHost{}
		session := c.hosts[0].session
		session.Transport = discarding
		if message.Hello != nil {
			session = c.loop.OpenSession(c.now, c.hosts[0].id, message.Hello, make([]byte, 16), discarding)
		}
		if message.Report != nil {
			c.loop.HandleReport(c.now, session, message.Report)
		}
		c.advanceTime(time.Second)
		c.write(testTenant, newMovePort("web", 2))
		c.advanceTime(10 * time.Second)
		c.hosts[2].checkSlice()
		require.Contains(t, c.hosts[2].ports, c.web.Id)
	})
}
