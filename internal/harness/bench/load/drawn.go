package load

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	simv1 "fathom.example/fathom/api/fathom/sim/v1"
	fathomv1 "fathom.example/fathom/api/fathom/v1"
	"fathom.example/fathom/internal/harness/bench/plan"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/workload"
	"fathom.example/fathom/internal/harness/history"
)

const (
	// flowRetryInterval follows a draw for which no port had the required access.
	flowRetryInterval = 100 * time.Millisecond
	// The source ports of consecutive flows differ, and are below those that the simulators select.
	firstOutsideSourcePort = 1024
	outsideSourcePortCount = 30_000
)

// drawingDriver is the common part of the drivers without a plan, which draw each change and flow at its due time.
type drawingDriver struct {
	driver   *Driver
	workload *workload.Workload
	// streamPrefix separates the driver's random streams from all others.
	streamPrefix uint64
	// origin is the start of the measured period.
	origin         int64
	lastFlowNumber atomic.Uint64
	tasks          errgroup.Group
}

// newRandom returns one of the independent streams of the workload's seed.
func (d *drawingDriver) newRandom(kind, index int) *rand.Rand {
	return rand.New(rand.NewPCG(d.workload.Seed, d.streamPrefix|uint64(kind)<<32|uint64(index)))
}

func (d *drawingDriver) drawHost(random *rand.Rand) uint32 {
	return uint32(1 + random.IntN(d.workload.Fleet.Hosts))
}

// loadTenant returns when the version of create is in force.
func (d *drawingDriver) loadTenant(ctx context.Context, name string, create func(int) (*fathomv1.WriteResponse, error)) error {
	response, err := writePersistently(ctx, create)
	if err == nil && !d.driver.waitForVersion(ctx, response.TenantId, response.Version, inForceTimeout).InForce {
		return fmt.Errorf("tenant %s: version %d is not in force after %s", name, response.Version, inForceTimeout)
	}
	return err
}

type changeKind struct {
	weight float64
	apply  func(context.Context)
}

// drawChanges applies changes one at a time, and sets *dueTime before each. The due times are a Poisson process.
func (d *drawingDriver) drawChanges(ctx context.Context, random *rand.Rand, changesPerSecond float64, dueTime *int64, kinds []changeKind) {
	var totalWeight float64
	for _, kind := range kinds {
		totalWeight += kind.weight
	}
	for *dueTime = d.origin - int64(d.workload.Warmup); changesPerSecond > 0; {
		*dueTime += int64(random.ExpFloat64() / changesPerSecond * float64(time.Second))
		if *dueTime >= d.origin+int64(d.workload.Duration) || !sleepUntil(ctx, *dueTime) {
			return
		}
		draw := random.Float64() * totalWeight
		for _, kind := range kinds {
			if draw -= kind.weight; draw < 0 {
				kind.apply(ctx)
				break
			}
		}
	}
}

// sampleWait starts a sample of in_force_ms for a write that has just returned.
func (d *drawingDriver) sampleWait(ctx context.Context, dueTime int64, response *fathomv1.WriteResponse) {
	sample := record.Wait{
		DueTime: dueTime, TenantID: response.TenantId, Version: response.Version,
		WriteLatency: time.Duration(history.Now() - dueTime),
	}
	driver := d.driver
	d.tasks.Go(func() error {
		if wait := driver.waitForVersion(ctx, sample.TenantID, sample.Version, inForceTimeout); wait.InForce {
			sample.InForceTime = wait.ReturnTime
		}
		driver.mutex.Lock()
		defer driver.mutex.Unlock()
		driver.waits = append(driver.waits, sample)
		return nil
	})
}

// flowSlot is one of the concurrent flows of a class.
type flowSlot struct {
	class      *workload.DrawnTrafficClass
	classIndex int
	random     *rand.Rand
}

// flowFunc completes flow for the pattern of slot, and returns at its end. It returns false if it has not started it.
type flowFunc func(ctx context.Context, slot *flowSlot, flow *simv1.Flow) (isStarted bool, err error)

// startSlots starts the flows of classes. firstClassIndex is the index of the first in record.Run.Classes.
func (d *drawingDriver) startSlots(ctx context.Context, classes []workload.DrawnTrafficClass, firstClassIndex int, runFlow flowFunc) {
	for offset, class := range classes {
		for index := range class.Flows {
			slot := &flowSlot{class: &class, classIndex: firstClassIndex + offset, random: d.newRandom(2+offset, index)}
			d.tasks.Go(func() error { return d.runFlows(ctx, slot, runFlow) })
		}
	}
}

// runFlows runs the flows of slot one after another.
func (d *drawingDriver) runFlows(ctx context.Context, slot *flowSlot, runFlow flowFunc) error {
	class := slot.class
	startTime := d.origin + int64(class.Start)
	if class.Start == 0 {
		startTime -= slot.random.Int64N(int64(d.workload.Warmup))
	}
	endTime := d.origin + int64(min(cmp.Or(class.End, d.workload.Duration), d.workload.Duration))
	for startTime < endTime && sleepUntil(ctx, startTime) {
		number := d.lastFlowNumber.Add(1)
		flow := &simv1.Flow{
			Id: plan.MakeOutsideFlowID(slot.classIndex, number), StartTime: startTime, Duration: endTime - startTime,
			SourcePort: uint32(firstOutsideSourcePort + number%outsideSourcePortCount), DestinationPort: trafficPort,
			PacketsPerSecond: class.PacketsPerSecond, Size: uint32(class.PacketBytes),
		}
		if !class.DurationSeconds.IsZero() {
			flow.Duration = min(flow.Duration, int64(class.DurationSeconds.Sample(slot.random)*float64(time.Second)))
		}
		if class.Protocol == workload.ProtocolTCP {
			flow.Protocol = simv1.Protocol_PROTOCOL_TCP
		}
		isStarted, err := runFlow(ctx, slot, flow)
		if err != nil {
			return err
		}
		if startTime += int64(flowRetryInterval); isStarted {
			startTime = flow.StartTime + flow.Duration
		}
	}
	return nil
}
