package frontend

import (
	"time"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
	"fathom.example/fathom/internal/base/hoptrace"
	"fathom.example/fathom/internal/frontend/core"
)

// acknowledgedStages maps a stage to the one that the acknowledgement of its update completes.
var acknowledgedStages = map[hoptrace.Stage]hoptrace.Stage{
	queryv1.HopEvent_STAGE_PORT_SENT:         queryv1.HopEvent_STAGE_PORT_ACKNOWLEDGED,
	queryv1.HopEvent_STAGE_CHANGED_RULE_SENT: queryv1.HopEvent_STAGE_CHANGED_RULE_ACKNOWLEDGED,
	queryv1.HopEvent_STAGE_PEER_RULE_SENT:    queryv1.HopEvent_STAGE_PEER_RULE_ACKNOWLEDGED,
}

// tracedUpdate is the event to record when a host acknowledges sequence. The zero value is none.
type tracedUpdate struct {
	sequence uint64
	event    hoptrace.Event
}

// recordHops records the hops of a step. Each connection times one acknowledgement at once.
func (s *server) recordHops(output core.Output) {
	for _, hop := range output.Hops {
		isRecorded := s.hops.Record(hop.Event, time.Now().Add(hop.At-s.readClock()))
		nextStage, isAcknowledged := acknowledgedStages[hop.Stage]
		if !isRecorded || !isAcknowledged {
			continue
		}
		if traced := &output.Session.Transport.(*hostConnection).traced; traced.sequence == 0 {
			hop.Stage = nextStage
			*traced = tracedUpdate{sequence: output.Message.Update.Sequence, event: hop.Event}
		}
	}
}

func (t *tracedUpdate) recordAcknowledgement(recorder *hoptrace.Recorder, sequence uint64) {
	if t.sequence != 0 && t.sequence <= sequence {
		recorder.Record(t.event, time.Now())
		*t = tracedUpdate{}
	}
}
