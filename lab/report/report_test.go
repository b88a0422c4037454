package report

import (
	"encoding/json"
	"encoding/xml"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestFilesAreWellFormedAndKeepTextAsText(t *testing.T) {
	const name = `<b>&"bold"</b>`
	r := &Report{
		Scenario: name, Valid: true,
		Checks: []Check{{Check: "lag", Basis: "goal", Judged: true, Failures: []string{name}}},
		Charts: []Chart{{Title: "Lag", Series: []Series{{Name: name, Points: [][2]float64{{0, 1}, {0.001, 4}, {9, 2}}}}}},
		Marks:  []Mark{{AtS: 1, ForS: 2, Name: name}},
	}
	if r.ExitStatus() != 1 || !strings.Contains(r.Summary(), "FAILED [goal: lag]") {
		t.Errorf("status %d, summary %q", r.ExitStatus(), r.Summary())
	}
	dir := t.TempDir()
	if err := r.Save(filepath.Join(dir, "r.json")); err != nil {
		t.Fatal(err)
	}
	if err := r.SaveLagPlot(filepath.Join(dir, "r.svg")); err != nil {
		t.Fatal(err)
	}
	read := func(file string) []byte {
		text, err := os.ReadFile(filepath.Join(dir, file))
		if err != nil {
			t.Fatal(err)
		}
		return text
	}
	var back Report
	if err := json.Unmarshal(read("r.json"), &back); err != nil || back.Scenario != name {
		t.Errorf("JSON gave back %q, %v", back.Scenario, err)
	}
	if strings.Contains(string(read("r.html")), "<b>") {
		t.Error("a name became markup")
	}
	var plot struct {
		Line struct {
			Points string `xml:"points,attr"`
		} `xml:"polyline"`
	}
	if err := xml.Unmarshal(read("r.svg"), &plot); err != nil || plot.Line.Points != "60,70 830,185 " {
		t.Errorf("the plot lost its spike: %q, %v", plot.Line.Points, err)
	}
}
