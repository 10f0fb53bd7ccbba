package gatewaybench

import (
	"fmt"
	"io"
	"slices"
	"strings"
)

// samples has one value for each run.
type samples []float64

func (s samples) getMedian() float64 {
	sorted := slices.Sorted(slices.Values(s))
	return (sorted[(len(s)-1)/2] + sorted[len(s)/2]) / 2
}

// String returns the median and the range.
func (s samples) String() string {
	return fmt.Sprintf("%.0f (%.0f-%.0f)", s.getMedian(), slices.Min(s), slices.Max(s))
}

// printHeader starts a Markdown table.
func printHeader(output io.Writer, columns ...string) {
	fmt.Fprintln(output)
	printRow(output, columns...)
	fmt.Fprintln(output, strings.Repeat("|---", len(columns))+"|")
}

func printRow(output io.Writer, cells ...string) {
	fmt.Fprintln(output, "|", strings.Join(cells, " | "), "|")
}
