package timing

import (
	"github.com/prometheus/procfs"

	"fathom.example/fathom/internal/harness/devcluster/inventory"
)

// The indexes of timeUse.values. The cores are those of the process, and the percentages those of its machine.
const (
	userCores = iota
	systemCores
	runQueueCores
	userPercent
	kernelPercent
	diskPercent
	stolenPercent
	idlePercent
	timeUseCount
)

var timeUseLabels = [timeUseCount]string{
	"Own cores: computing", "In the kernel", "Waiting for a core",
	"Machine, %: computing", "Kernel and network", "Waiting for the disk", "Stolen", "Idle",
}

type timeUse struct {
	role   inventory.Role
	values [timeUseCount]float64
}

func computeTimeUse(record *Record) timeUse {
	first, last := record.First, record.Last
	seconds := float64(last.UnixTimeUs-first.UnixTimeUs) / 1e6
	use := timeUse{role: record.Process.Role, values: groupMachineSeconds(last.Machine)}
	totalSeconds := 0.0
	for column, value := range groupMachineSeconds(first.Machine) {
		use.values[column] -= value
		totalSeconds += use.values[column]
	}
	for column := range use.values {
		use.values[column] *= 100 / totalSeconds
	}
	use.values[userCores] = (last.UserSeconds - first.UserSeconds) / seconds
	use.values[systemCores] = (last.SystemSeconds - first.SystemSeconds) / seconds
	use.values[runQueueCores] = (last.RunQueueSeconds - first.RunQueueSeconds) / seconds
	return use
}

func groupMachineSeconds(machine procfs.CPUStat) [timeUseCount]float64 {
	return [timeUseCount]float64{
		userPercent:   machine.User + machine.Nice,
		kernelPercent: machine.System + machine.IRQ + machine.SoftIRQ,
		diskPercent:   machine.Iowait,
		stolenPercent: machine.Steal,
		idlePercent:   machine.Idle,
	}
}
