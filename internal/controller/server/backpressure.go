package server

import (
	"context"
	"runtime"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"fathom.example/fathom/internal/base/notify"
	"fathom.example/fathom/internal/network/auth"
	"fathom.example/fathom/internal/replication/link"
)

const lagCheckInterval = 50 * time.Millisecond

// watchLoad tells admission the replicas' lag and this process's CPU utilization until ctx ends.
func (p *writePipeline) watchLoad(ctx context.Context) {
	for {
		startTime := time.Now()
		startCPUTime := getProcessCPUTime()
		if notify.Sleep(ctx, lagCheckInterval) != nil {
			return
		}
		usedCores := float64(getProcessCPUTime()-startCPUTime) / float64(time.Since(startTime))
		p.admission.RecordCPUUtilization(usedCores / float64(runtime.GOMAXPROCS(0)))
		p.admission.SetReplicaLag(p.getReplicaLag())
	}
}

func getProcessCPUTime() time.Duration {
	var cpuTime unix.Timespec
	// The call cannot fail for this clock.
	_ = unix.ClockGettime(unix.CLOCK_PROCESS_CPUTIME_ID, &cpuTime)
	return time.Duration(cpuTime.Nano())
}

// getReplicaLag returns the lag that most frontends, or most gateways, have reached.
func (p *writePipeline) getReplicaLag() time.Duration {
	now := time.Now()
	return max(
		computeMajorityLag(p.members.hub.ListMembers(auth.RoleFrontend), now),
		computeMajorityLag(p.members.hub.ListMembers(auth.RoleGateway), now),
	)
}

// computeMajorityLag uses each responsive member's lag at its last report, because
// refusing writes does not help a member that is silent.
func computeMajorityLag(members []link.Member, now time.Time) time.Duration {
	var lags []time.Duration
	for _, listed := range members {
		if listed.IsResponsive() {
			lags = append(lags, max(0, listed.Lag-now.Sub(listed.LastContact)))
		}
	}
	if len(lags) == 0 {
		return 0
	}
	slices.Sort(lags)
	return lags[(len(lags)-1)/2]
}
