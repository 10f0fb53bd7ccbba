package checker

import "fathom.example/fathom/internal/harness/history"

// The bytes of live memory that one stored byte of events or reports takes while its tenant is judged. They were
// measured on workloads/region.yaml; see journal/decisions/harness-at-region-scale.md.
const (
	memoryPerEventByte  = 40
	memoryPerReportByte = 6
)

// maxPartitionCount bounds the passes over a history.
const maxPartitionCount = 256

// tenantPartition is a part of the tenants. Only isolation relates two tenants, so a history that does not fit in memory is
// judged one partition after another.
type tenantPartition struct{ index, count int }

func (p tenantPartition) contains(tenantID uint64) bool {
	return p.count == 1 || int(hashID(tenantID)%uint64(p.count)) == p.index
}

func hashID(id uint64) uint64 {
	const goldenRatio = 0x9E3779B97F4A7C15
	return id * goldenRatio >> 32
}

// countPartitions returns how many partitions make each need about memoryBytes, or 1 if that is 0.
func countPartitions(files []history.File, memoryBytes int64) int {
	if memoryBytes == 0 {
		return 1
	}
	var neededBytes int64
	for _, file := range files {
		sizes := file.CountBytes()
		neededBytes += memoryPerEventByte*sizes.Events + memoryPerReportByte*sizes.Reports
	}
	return int(min(neededBytes/memoryBytes+1, maxPartitionCount))
}
