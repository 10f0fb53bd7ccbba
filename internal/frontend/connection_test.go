package frontend

import (
	"strings"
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
	update := &sessionv1.Update{RedirectAddress: strings.Repeat("x", sessionv1.MaxFrameSize)}
	connection.queueFrame(&sessionv1.FrontendMessage{Update: update})
	connection.queueFrame(&sessionv1.FrontendMessage{Update: &sessionv1.Update{Sequence: 2}})

	var sent sessionv1.FrontendMessage
	require.NoError(t, sent.UnmarshalVT(connection.loop.output.encoded[wire.LengthSize:]))
	require.Equal(t, sessionv1.Refusal_REASON_OVERSIZED, sent.Refusal.GetReason())
	require.EqualValues(t, 1, testutil.ToFloat64(failures.WithLabelValues("oversized")))
}

func TestOlderAgentGetsAnEmptySliceBeforeItsFence(t *testing.T) {
	failures := sessionfailure.NewRecorder("refusals_total")
	output := newOutputBatch()
	connection := hostConnection{ignoresFence: true, loop: &eventLoop{server: &server{metrics: &metrics{failures: failures}}, output: output}}
	connection.queueFrame(&sessionv1.FrontendMessage{Update: &sessionv1.Update{Sequence: 7}})
	connection.queueFrame(&sessionv1.FrontendMessage{Update: &sessionv1.Update{}})
	connection.queueFrame(&sessionv1.FrontendMessage{Refusal: &sessionv1.Refusal{Reason: sessionv1.Refusal_REASON_FENCED, Epoch: 3}})

	require.Len(t, output.frames, 4)
	var sent sessionv1.FrontendMessage
	require.NoError(t, sent.UnmarshalVT(output.encoded[output.frames[1].end+wire.LengthSize:output.frames[2].end]))
	require.True(t, sent.Update.EqualVT(&sessionv1.Update{Sequence: 8, Replace: true, Epoch: 3}))
}
