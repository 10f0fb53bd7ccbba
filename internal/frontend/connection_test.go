package frontend

import (
	"slices"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"

	sessionv1 "fathom.example/fathom/api/fathom/session/v1"
	"fathom.example/fathom/internal/network/wire"
	"fathom.example/fathom/internal/session/sessionfailure"
)

func TestOversizedUpdateBecomesCountedRefusal(t *testing.T) {
	failures := sessionfailure.NewRecorder("refusals_total")
	connection := hostConnection{loop: &eventLoop{server: &server{metrics: &metrics{failures: failures}}, output: newOutputBatch()}}
	const portSize = 1 << 20
	ports := []*sessionv1.Port{{Mac: make([]byte, portSize)}}
	update := &sessionv1.Update{Ports: slices.Repeat(ports, sessionv1.MaxUpdateSize/portSize+1)}
	connection.queueFrame(&sessionv1.FrontendMessage{Update: update})
	connection.queueFrame(&sessionv1.FrontendMessage{Update: &sessionv1.Update{Sequence: 2}})

	var sent sessionv1.FrontendMessage
	require.NoError(t, sent.UnmarshalVT(connection.loop.output.encoded[wire.LengthSize:]))
	require.Equal(t, sessionv1.Refusal_REASON_OVERSIZED, sent.Refusal.GetReason())
	require.EqualValues(t, 1, testutil.ToFloat64(failures.WithLabelValues("oversized")))
}
