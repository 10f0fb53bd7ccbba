package e2e

import (
	"context"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/stretchr/testify/require"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	"fathom.example/fathom/internal/harness/checker"
	"fathom.example/fathom/internal/harness/history"
)

const (
	// maxTransitTime exceeds the time for which a gateway may hold a packet.
	maxTransitTime = 2200 * time.Millisecond
	maxRecordAge   = 2 * time.Second
)

// recording is the history of one cluster.
type recording struct {
	*history.Writer
	directory  string
	lastFlowID atomic.Uint64
	// firstEpochEndTime is 0 without a restore or recovery. After that time only the checker's verdict on isolation
	// counts, unless the history has restore.
	firstEpochEndTime int64
	restore           *simv1.Restore

	// mutex guards the simulators' files in directory, and the fields below.
	mutex        sync.Mutex
	latest       *records
	nextReadTime time.Time
}

// records is what the simulators have recorded so far.
type records struct {
	// exchanges is indexed by flow ID, then by sequence number.
	exchanges map[uint64][]exchange
	reports   []history.Report
}

// exchange is one packet of a flow, and every delivery that it caused.
type exchange struct {
	sequence uint32
	// sendTime is 0 if the packet was not sent.
	sendTime          int64
	requests, replies []history.Delivery
}

func (c *cluster) startRecording() {
	c.recording = &recording{directory: filepath.Join(c.t.ArtifactDir(), "history")}
	for name, simulator := range c.simulators {
		require.NoError(c.t, getError(simulator.StartRecording(c.t.Context(),
			&simv1.StartRecordingRequest{Source: name})))
	}
	var err error
	c.recording.Writer, err = history.Create(c.recording.directory, &simv1.Header{Source: "driver"})
	require.NoError(c.t, err)
	c.recording.AddEvent(&simv1.Event{Event: &simv1.Event_Topology{Topology: c.BuildTopology()}})
	c.t.Cleanup(c.judgeRecording)
}

// judgeRecording ends all flows and runs the checker.
func (c *cluster) judgeRecording() {
	ctx, cancel := context.WithTimeout(context.Background(), waitTimeout)
	defer cancel()
	defer c.logDiagnostics()
	for _, simulator := range c.simulators {
		require.NoError(c.t, getError(simulator.StopFlows(ctx, &simv1.StopFlowsRequest{All: true})))
	}
	time.Sleep(maxTransitTime)
	c.recording.mutex.Lock()
	defer c.recording.mutex.Unlock()
	for _, simulator := range c.simulators {
		require.NoError(c.t, getError(simulator.StopRecording(ctx, &simv1.StopRecordingRequest{})))
		require.NoError(c.t, simulator.FetchRecording(ctx, c.recording.directory))
	}
	require.NoError(c.t, c.recording.Close())
	result, err := checker.Check(c.recording.directory, checker.Options{})
	require.NoError(c.t, err)
	c.t.Logf("checker: %+v, exemptions %v", result.Counts, result.Exemptions)
	for _, violation := range result.Violations {
		endTime := c.recording.firstEpochEndTime
		if endTime == 0 || c.recording.restore != nil || violation.Time < endTime-int64(maxTransitTime) ||
			violation.Promise == checker.PromiseIsolation {
			c.t.Errorf("violation of %s: %s", violation.Promise, violation.Description)
		}
	}
}

// markNewEpoch precedes a restore or recovery.
func (r *recording) markNewEpoch() {
	if r.firstEpochEndTime == 0 {
		r.firstEpochEndTime = history.Now()
	}
}

// readRecords returns recent records. It reuses them for longer when reading is slow, so that polling
// does not starve the cluster.
func (c *cluster) readRecords() (*records, error) {
	r := c.recording
	r.mutex.Lock()
	defer r.mutex.Unlock()
	startTime := time.Now()
	if startTime.Before(r.nextReadTime) {
		return r.latest, nil
	}
	for _, simulator := range c.simulators {
		if err := simulator.FetchRecording(c.t.Context(), r.directory); err != nil {
			return nil, err
		}
	}
	files, err := history.ListFiles(r.directory)
	if err != nil {
		return nil, err
	}
	read := &records{exchanges: map[uint64][]exchange{}}
	visitor := history.Visitor{
		Report: func(report history.Report) { read.reports = append(read.reports, report) },
		Send: func(send history.Send) {
			if !send.Refused {
				read.addSend(send)
			}
		},
		Delivery: read.addDelivery,
	}
	for _, file := range files {
		if _, err := file.Read(visitor); err != nil {
			return nil, err
		}
	}
	r.latest = read
	r.nextReadTime = time.Now().Add(min(pollInterval+4*time.Since(startTime), maxRecordAge))
	return read, nil
}

func (r *records) addSend(send history.Send) *exchange {
	for len(r.exchanges[send.FlowID]) <= int(send.Sequence) {
		r.exchanges[send.FlowID] = append(r.exchanges[send.FlowID], exchange{})
	}
	added := &r.exchanges[send.FlowID][send.Sequence]
	if !send.Reply && send.Hop == 0 {
		added.sequence = send.Sequence
		added.sendTime = send.Time
	}
	return added
}

func (r *records) addDelivery(delivery history.Delivery) {
	if cause := r.addSend(delivery.Send); delivery.Send.Reply {
		cause.replies = append(cause.replies, delivery)
	} else {
		cause.requests = append(cause.requests, delivery)
	}
}
