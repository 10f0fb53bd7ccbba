package slowlink

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"
)

// Step is a period of a curve with constant conditions.
type Step struct {
	Conditions
	// Stall stops the link at the start of the step.
	Stall time.Duration `json:"stall_ns"`
	// Duration is rounded down to whole seconds, of which there must be at least two.
	Duration time.Duration `json:"duration_ns"`
}

// Point is the result of a Step. It has one sample for each second.
type Point struct {
	Step
	Samples []Sample `json:"samples"`
}

// MeasureCurve applies steps in turn, and then removes the link's conditions.
func (l *Link) MeasureCurve(ctx context.Context, steps []Step) (points []Point, err error) {
	defer l.SetConditions(Conditions{})
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	l.TakeSample()
	for _, step := range steps {
		l.SetConditions(step.Conditions)
		l.Stall(step.Stall)
		point := Point{Step: step}
		for range step.Duration / time.Second {
			select {
			case <-ctx.Done():
				return nil, ctx.Err()
			case <-ticker.C:
				point.Samples = append(point.Samples, l.TakeSample())
			}
		}
		points = append(points, point)
	}
	return points, nil
}

// SumSamples returns the counts of samples together.
func SumSamples(samples []Sample) Counts {
	sum := Counts{}
	for _, sample := range samples {
		for kind, counts := range sample.Counts {
			sum.Add(kind, Outbound, counts[Outbound])
			sum.Add(kind, Inbound, counts[Inbound])
		}
	}
	return sum
}

// WriteTable writes one column for each point, with the packets per second of each kind as "outbound/inbound".
func WriteTable(output io.Writer, points []Point) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', tabwriter.AlignRight)
	writeRow := func(name string, formatCell func(point Point, counts Counts, seconds float64) string) {
		fmt.Fprintf(table, "%-36s\t", name)
		for _, point := range points {
			fmt.Fprintf(table, "%s\t", formatCell(point, SumSamples(point.Samples), float64(len(point.Samples))))
		}
		fmt.Fprintln(table)
	}
	writeRow("round trip, stall", func(point Point, _ Counts, _ float64) string {
		if point.Stall > 0 {
			return fmt.Sprintf("%s, %s", point.RoundTrip, point.Stall)
		}
		return point.RoundTrip.String()
	})
	kinds := Counts{}
	for _, point := range points {
		maps.Copy(kinds, SumSamples(point.Samples))
	}
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		writeRow(kind, func(_ Point, counts Counts, seconds float64) string {
			return formatRate(counts[kind][Outbound], seconds) + "/" + formatRate(counts[kind][Inbound], seconds)
		})
	}
	writeRow("added: mean", func(_ Point, counts Counts, seconds float64) string {
		return formatRate(counts.CountAdded(), seconds)
	})
	writeRow("added: mean of the second half", func(point Point, _ Counts, _ float64) string {
		samples := point.Samples[len(point.Samples)/2:]
		return formatRate(SumSamples(samples).CountAdded(), float64(len(samples)))
	})
	writeRow("added: highest second", func(point Point, _ Counts, _ float64) string {
		highest := 0
		for _, sample := range point.Samples {
			highest = max(highest, sample.Counts.CountAdded())
		}
		return fmt.Sprint(highest)
	})
	writeRow("dropped by the link, in all", func(point Point, _ Counts, _ float64) string {
		dropCount := 0
		for _, sample := range point.Samples {
			dropCount += sample.DropCount
		}
		return fmt.Sprint(dropCount)
	})
	writeRow("queue delay at the end", func(point Point, _ Counts, _ float64) string {
		return point.Samples[len(point.Samples)-1].QueueDelay.Round(time.Millisecond).String()
	})
	return table.Flush()
}

func formatRate(packetCount int, seconds float64) string {
	if rate := float64(packetCount) / seconds; packetCount > 0 && rate < 10 {
		return fmt.Sprintf("%.1f", rate)
	}
	return fmt.Sprintf("%.0f", float64(packetCount)/seconds)
}
