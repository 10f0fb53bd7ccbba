package report

import (
	"bytes"
	_ "embed" // For the page template.
	"encoding/base64"
	"errors"
	"html/template"
	"os"
	"path/filepath"

	"fathom.example/fathom/internal/harness/bench/analysis"
)

// The files that Save writes, beside one SVG file per plot.
const (
	JSONFileName = "result.json"
	HTMLFileName = "report.html"
)

//go:embed report.html.tmpl
var pageSource string

var pageTemplate = template.Must(template.New("report").Parse(pageSource))

type page struct {
	Result               *analysis.Result
	Description, Verdict []string
	Tables               []*table
	Images               []image
}

type image struct {
	Title  string
	Source template.URL
}

// Save writes the result as JSON, as a self-contained HTML page, and each plot as an SVG file, in directory.
func Save(directory string, result *analysis.Result) error {
	files := map[string]*bytes.Buffer{JSONFileName: {}, HTMLFileName: {}}
	content := page{
		Result:      result,
		Description: describeRun(result),
		Verdict:     describeVerdict(result),
		Tables:      buildTables(result),
	}
	for _, chart := range buildCharts(result) {
		svg, err := renderChart(chart, result)
		if err != nil {
			return err
		}
		files[chart.fileName] = svg
		content.Images = append(content.Images, image{
			chart.title, template.URL("data:image/svg+xml;base64," + base64.StdEncoding.EncodeToString(svg.Bytes())),
		})
	}
	if err := errors.Join(WriteJSON(files[JSONFileName], result), pageTemplate.Execute(files[HTMLFileName],
		content)); err != nil {
		return err
	}
	for name, buffer := range files {
		if err := os.WriteFile(filepath.Join(directory, name), buffer.Bytes(), 0o644); err != nil {
			return err
		}
	}
	return nil
}

func renderChart(chart chart, result *analysis.Result) (*bytes.Buffer, error) {
	drawn, err := chart.draw(result)
	if err != nil {
		return nil, err
	}
	canvas, err := drawn.WriterTo(plotWidth, plotHeight, "svg")
	if err != nil {
		return nil, err
	}
	var svg bytes.Buffer
	_, err = canvas.WriteTo(&svg)
	return &svg, err
}
