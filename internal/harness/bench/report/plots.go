package report

import (
	"fmt"
	"image/color"
	"math"
	"slices"
	"time"

	"gonum.org/v1/plot"
	"gonum.org/v1/plot/font"
	"gonum.org/v1/plot/plotter"
	"gonum.org/v1/plot/vg"

	"fathom.example/fathom/internal/harness/bench/analysis"
	"fathom.example/fathom/internal/harness/bench/record"
	"fathom.example/fathom/internal/harness/bench/stats"
)

const (
	plotWidth  = 25 * vg.Centimeter
	plotHeight = 8 * vg.Centimeter
	// maxPlotPoints bounds the points of one line; a longer run has wider bins.
	maxPlotPoints = 300
	// Latencies are drawn between these limits; an infinite one is at the top.
	minPlotMilliseconds = 1
	maxPlotMilliseconds = 10_000
	// maxFaultLabels is the most faults that a plot names.
	maxFaultLabels = 8
)

// lineColors can be told apart with the common color vision deficiencies.
var lineColors = []color.RGBA{
	{0, 114, 178, 255}, {213, 94, 0, 255}, {0, 158, 115, 255}, {204, 121, 167, 255}, {230, 159, 0, 255},
}

var faultColor = color.NRGBA{200, 0, 0, 28}

// chart is the content of one plot over the measured period.
type chart struct {
	fileName, title, unit string
	isLogarithmic         bool
	lines                 []line
}

type line struct {
	name   string
	points plotter.XYs
}

func buildCharts(result *analysis.Result) []chart {
	timeline := result.Timeline
	charts := []chart{buildLatencyChart(timeline), buildGatewayShareChart(timeline), buildGatewayLoadChart(timeline),
		buildResourceChart(timeline.Run, "cpu.svg", "CPU by role", "cores", func(s record.ResourceSample) float64 {
			return s.Cores
		}),
		buildResourceChart(timeline.Run, "memory.svg", "Resident memory by role", "MB",
			func(s record.ResourceSample) float64 {
				return s.ResidentBytes / 1e6
			}),
	}
	for index := range charts {
		charts[index].lines = slices.DeleteFunc(charts[index].lines, func(l line) bool { return len(l.points) == 0 })
	}
	return slices.DeleteFunc(charts, func(c chart) bool { return len(c.lines) == 0 })
}

func buildLatencyChart(timeline analysis.Timeline) chart {
	step := max(time.Second, (timeline.Run.Duration / maxPlotPoints).Round(time.Second))
	result := chart{
		fileName:      "latency.svg",
		title:         fmt.Sprintf("p99 latency of the changes due in each %s", step),
		unit:          "ms",
		isLogarithmic: true,
	}
	figures := []string{
		analysis.FigureBoot, analysis.FigureRevocation, analysis.FigureVersion, analysis.FigureOffload,
		analysis.FigureWrite,
	}
	for _, name := range figures {
		var points plotter.XYs
		for start := time.Duration(0); start < timeline.Run.Duration; start += step {
			if samples := timeline.Latencies[name].SelectPeriod(start, start+step); len(samples) > 0 {
				p99 := float64(stats.GetPercentile(samples.SortLatencies(), 99))
				points = append(points, plotter.XY{
					X: (start + step/2).Seconds(),
					Y: min(max(p99, minPlotMilliseconds), maxPlotMilliseconds),
				})
			}
		}
		result.lines = append(result.lines, line{name, points})
	}
	return result
}

// buildTrafficLine draws getValue over runs of traffic bins, and leaves out those without traffic.
func buildTrafficLine(name string, bins []analysis.TrafficBin, getValue func([]analysis.TrafficBin) float64) line {
	result := line{name: name}
	step := 1 + len(bins)/maxPlotPoints
	for first := 0; first < len(bins); first += step {
		if value := getValue(bins[first:min(first+step, len(bins))]); !math.IsNaN(value) {
			result.points = append(result.points, plotter.XY{X: float64(first) * analysis.BinLength.Seconds(), Y: value})
		}
	}
	return result
}

func buildGatewayShareChart(timeline analysis.Timeline) chart {
	share := buildTrafficLine("gateway share", timeline.Traffic, func(bins []analysis.TrafficBin) float64 {
		var gatewayBytes, allBytes float64
		for _, bin := range bins {
			gatewayBytes += float64(bin.GatewayBytes)
			allBytes += float64(bin.GatewayBytes + bin.DirectBytes)
		}
		return 100 * gatewayBytes / allBytes
	})
	return chart{
		fileName: "gateway-share.svg",
		title:    "Delivered bytes that crossed a gateway",
		unit:     "%",
		lines:    []line{share},
	}
}

func buildGatewayLoadChart(timeline analysis.Timeline) chart {
	result := chart{fileName: "gateway-load.svg", title: "Tenant traffic offered to the gateways", unit: "packets/s"}
	result.lines = append(result.lines, buildTrafficLine("offered", timeline.Traffic,
		func(bins []analysis.TrafficBin) (peak float64) {
			for _, bin := range bins {
				peak = max(peak, bin.GetGatewayPacketsPerSecond())
			}
			return peak
		}))
	if capacity := timeline.Run.GatewayCapacity; capacity > 0 {
		result.lines = append(result.lines, line{
			"capacity", plotter.XYs{{Y: capacity}, {X: timeline.Run.Duration.Seconds(), Y: capacity}},
		})
	}
	return result
}

func buildResourceChart(
	run *record.Run, fileName, title, unit string, getValue func(record.ResourceSample) float64,
) chart {
	result := chart{fileName: fileName, title: title, unit: unit}
	for _, sample := range run.Resources {
		index := slices.IndexFunc(result.lines, func(l line) bool { return l.name == sample.Role })
		if index < 0 {
			index = len(result.lines)
			result.lines = append(result.lines, line{name: sample.Role})
		}
		if offset := time.Duration(sample.Time - run.StartTime); offset >= 0 && offset <= run.Duration {
			result.lines[index].points = append(result.lines[index].points,
				plotter.XY{X: offset.Seconds(), Y: getValue(sample)})
		}
	}
	return result
}

// draw returns the chart with the faults of result as shaded periods.
func (c chart) draw(result *analysis.Result) (*plot.Plot, error) {
	p := plot.New()
	p.Title.Text = c.title
	p.X.Label.Text = "seconds"
	p.Y.Label.Text = c.unit
	grid := plotter.NewGrid()
	grid.Vertical.Color = color.Gray{225}
	grid.Horizontal.Color = color.Gray{225}
	p.Add(grid)
	for index, line := range c.lines {
		drawn, err := plotter.NewLine(line.points)
		if err != nil {
			return nil, err
		}
		drawn.Color = lineColors[index%len(lineColors)]
		drawn.Width = vg.Points(1.3)
		p.Add(drawn)
		p.Legend.Add(line.name, drawn)
	}
	// The legend is in the margin to the right of the last point.
	p.Legend.Top = true
	p.Legend.Left = true
	p.Legend.XOffs = 0.75 * plotWidth
	p.Legend.Padding = vg.Points(3)
	p.X.Min = 0
	p.X.Max = 1.25 * result.DurationSeconds
	p.Y.Min = 0
	p.Y.Max = max(1, 1.1*p.Y.Max)
	if c.isLogarithmic {
		p.Y.Scale = plot.LogScale{}
		p.Y.Tick.Marker = plot.LogTicks{Prec: -1}
		p.Y.Min = minPlotMilliseconds
		p.Y.Max = maxPlotMilliseconds
	}
	fonts := []*font.Font{
		&p.Title.TextStyle.Font, &p.Legend.TextStyle.Font, &p.X.Label.TextStyle.Font, &p.Y.Label.TextStyle.Font,
		&p.X.Tick.Label.Font, &p.Y.Tick.Label.Font,
	}
	for _, target := range fonts {
		target.Variant = "Sans"
	}
	return p, addFaults(p, result)
}

// addFaults shades the faults of processes, and those of hosts if all faults can be labeled.
func addFaults(p *plot.Plot, result *analysis.Result) error {
	hasLabels := len(result.Faults) <= maxFaultLabels
	for _, fault := range selectFaults(result) {
		start := max(0, fault.AtSeconds)
		end := result.DurationSeconds
		if fault.EndTime != 0 {
			end = min(end, fault.AtSeconds+time.Duration(fault.EndTime-fault.StartTime).Seconds())
		}
		period, err := plotter.NewPolygon(plotter.XYs{
			{X: start, Y: p.Y.Min}, {X: end, Y: p.Y.Min}, {X: end, Y: p.Y.Max}, {X: start, Y: p.Y.Max},
		})
		if err != nil {
			return err
		}
		period.Color = faultColor
		period.LineStyle.Color = faultColor
		p.Add(period)
		if hasLabels {
			label, err := plotter.NewLabels(plotter.XYLabels{
				XYs:    plotter.XYs{{X: start, Y: p.Y.Max}},
				Labels: []string{fmt.Sprintf("%s %s", fault.Kind, fault.Role)},
			})
			if err != nil {
				return err
			}
			label.Offset = vg.Point{X: 2, Y: -10}
			label.TextStyle[0].Font.Variant = "Sans"
			p.Add(label)
		}
	}
	return nil
}
