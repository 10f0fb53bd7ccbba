package report

import (
	"fmt"
	"io"
	"strings"
	"text/tabwriter"

	"fathom.example/fathom/internal/harness/bench/interference"
	"fathom.example/fathom/internal/harness/bench/stats"
)

// WriteComparison writes comparison as a table, followed by the verdict.
func WriteComparison(output io.Writer, comparison *interference.Comparison) error {
	t := newTable("Comparison", "measurement", "without heavy tenants", "with them", "limit", "verdict")
	for _, measurement := range comparison.Measurements {
		t.addRow("%s|%s|%s|%.1f|%s", measurement.Name, formatValues(measurement.Without), formatValues(measurement.With),
			measurement.Limit, formatVerdict(measurement.Passed))
	}
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	t.write(writer)
	for _, failure := range comparison.RunFailures {
		fmt.Fprintln(writer, "Run", failure)
	}
	fmt.Fprintf(writer, "%s: %s\n", formatVerdict(comparison.Passed), comparison.Workload)
	return writer.Flush()
}

func formatValues(values []float64) string {
	var texts []string
	for _, value := range values {
		texts = append(texts, strings.TrimSuffix(stats.Milliseconds(value).String(), ".0"))
	}
	return strings.Join(texts, ", ")
}
