package daemon

import (
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	queryv1 "fathom.example/fathom/api/fathom/query/v1"
)

// TimingPath serves a Timing as JSON. With the query parameter "clock", it sets only UnixTimeUs, so that the round trip
// bounds the error of the clock's offset. The parameter "after_us" omits the events before that Unix time.
const TimingPath = "/debug/timing"

// Timing shows how a process and its machine have spent their time. The durations are cumulative seconds.
type Timing struct {
	UnixTimeUs    int64
	Events        []*queryv1.HopEvent
	UserSeconds   float64
	SystemSeconds float64
	// RunQueueSeconds is the time for which the process's current threads were runnable and had no core.
	RunQueueSeconds float64
	Machine         procfs.CPUStat
}

func (m *Monitor) serveTiming(writer http.ResponseWriter, request *http.Request) {
	timing := Timing{UnixTimeUs: time.Now().UnixMicro()}
	if query := request.URL.Query(); !query.Has("clock") {
		afterUs, err := strconv.ParseInt(query.Get("after_us"), 10, 64)
		if err != nil && query.Has("after_us") {
			http.Error(writer, "after_us: "+err.Error(), http.StatusBadRequest)
			return
		}
		timing.Events = slices.DeleteFunc(m.Hops.EncodeEvents().Events,
			func(event *queryv1.HopEvent) bool { return event.UnixTimeUs < afterUs })
		if err := timing.readCounters(); err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
	}
	_ = json.NewEncoder(writer).Encode(timing) // It fails only if the client has left.
}

func (t *Timing) readCounters() error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	machine, machineErr := proc.Stat()
	threads, threadErr := proc.AllThreads(unix.Getpid())
	var usage unix.Rusage
	if err := errors.Join(machineErr, threadErr, unix.Getrusage(unix.RUSAGE_SELF, &usage)); err != nil {
		return err
	}
	t.Machine = machine.CPUTotal
	t.UserSeconds = time.Duration(usage.Utime.Nano()).Seconds()
	t.SystemSeconds = time.Duration(usage.Stime.Nano()).Seconds()
	for _, thread := range threads {
		if schedule, err := thread.Schedstat(); err == nil { // A thread may have ended.
			t.RunQueueSeconds += time.Duration(schedule.WaitingNanoseconds).Seconds()
		}
	}
	return nil
}
