package plan

import "time"

// ComputePeakRate returns the highest number of changes that are due within one second.
func (p *Plan) ComputePeakRate() int {
	peakRate, firstIndex := 0, 0
	for index := range p.Changes {
		for p.Changes[index].Due-p.Changes[firstIndex].Due >= time.Second {
			firstIndex++
		}
		peakRate = max(peakRate, index-firstIndex+1)
	}
	return peakRate
}
