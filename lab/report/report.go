// Package report presents the outcome of a run: as lines for a terminal, as
// JSON for programs, and as a page of plots.
package report

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"text/tabwriter"
)

// Report is the outcome of a run. Its JSON form is documented in docs/internals/lab.md.
type Report struct {
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	Valid    bool   `json:"valid"`
	// Invalid says why the run proves nothing.
	Invalid []string           `json:"invalid,omitempty"`
	Passed  bool               `json:"passed"`
	Checks  []Check            `json:"checks"`
	Figures map[string]float64 `json:"figures"`
	Phases  []Phase            `json:"phases,omitempty"`
	// Charts begins with the lag of each subscription.
	Charts []Chart `json:"charts"`
	Marks  []Mark  `json:"events"`
}

// Check is the verdict on one entry of a scenario's pass list.
type Check struct {
	Check  string   `json:"check"`
	Basis  string   `json:"basis"`
	Subs   []string `json:"subs"`
	Value  float64  `json:"value"`
	Bound  float64  `json:"bound"`
	Passed bool     `json:"passed"`
	// Judged says whether the run's outcome depends on this check.
	Judged bool `json:"judged"`
	// NotRun says why the check could not be made. It has then not passed.
	NotRun string `json:"not_run,omitempty"`
	// Detail says what was measured, and which subscription was the worst.
	Detail string `json:"detail"`
	// Failures holds examples of what went wrong.
	Failures []string `json:"failures,omitempty"`
}

// Phase says where the time of one step of a run went. Its times count from FromS, which is on the timeline.
type Phase struct {
	Name  string  `json:"name"`
	FromS float64 `json:"from_s"`
	// Half, Ninety and Last are when so many of Count Units had finished.
	Units   string  `json:"units"`
	Count   int     `json:"count"`
	HalfS   float64 `json:"half_s"`
	NinetyS float64 `json:"ninety_s"`
	LastS   float64 `json:"last_s"`
	// Spent is what the store's slots and each kind of machine did until NinetyS.
	Spent []string `json:"spent"`
	// Last names the last unit, and what set it apart.
	Last string `json:"last"`
}

func (p Phase) String() string {
	return fmt.Sprintf("%s, from %.1f s: of %d %s half took %.1f s, 90%% %.1f s and the last %.1f s (%s)",
		p.Name, p.FromS, p.Count, p.Units, p.HalfS, p.NinetyS, p.LastS, p.Last)
}

// Mark is an event of the timeline.
type Mark struct {
	AtS  float64 `json:"at_s"`
	ForS float64 `json:"for_s,omitempty"`
	Name string  `json:"name"`
}

// Verdict is the word that begins the check's line.
func (c Check) Verdict() string {
	switch {
	case c.NotRun != "":
		return "NOT RUN"
	case c.Passed:
		return "ok"
	case c.Judged:
		return "FAIL"
	}
	return "missed"
}

// ExitStatus is 0 if all held, 1 if a check failed, and 2 if the run proves nothing.
func (r *Report) ExitStatus() int {
	switch {
	case !r.Valid:
		return 2
	case !r.Passed:
		return 1
	}
	return 0
}

// Summary says in one line how the run ended, with failures by their basis.
func (r *Report) Summary() string {
	judged, failed := 0, map[string][]string{}
	for _, c := range r.Checks {
		if c.Judged {
			judged++
			if !c.Passed {
				failed[c.Basis] = append(failed[c.Basis], c.Check)
			}
		}
	}
	outcome := fmt.Sprintf("passed all %d judged checks", judged)
	if !r.Valid {
		outcome = "INVALID: " + strings.Join(r.Invalid, "; ")
	} else if !r.Passed {
		outcome = "FAILED"
		for _, basis := range slices.Sorted(maps.Keys(failed)) {
			outcome += fmt.Sprintf(" [%s: %s]", basis, strings.Join(failed[basis], ", "))
		}
	}
	return fmt.Sprintf("%s (seed %d): %s; %.0f rows checked, lag p99 %.3f s, amplification %.2f from the store and %.2f to consumers",
		r.Scenario, r.Seed, outcome, r.Figures["rows_delivered"], r.Figures["lag_p99_s"], r.Figures["store_amplification"], r.Figures["consumer_amplification"])
}

// Print writes the figures, a line for each check, and the summary.
func (r *Report) Print(w io.Writer) error {
	var text strings.Builder
	for i, name := range slices.Sorted(maps.Keys(r.Figures)) {
		fmt.Fprintf(&text, "%s\t%s%s", name, number(r.Figures[name]), []string{"\t", "\t", "\n"}[i%3])
	}
	text.WriteString("\n\n")
	for _, p := range r.Phases {
		fmt.Fprintf(&text, "%s\n", strings.Join(append([]string{p.String()}, p.Spent...), "\n    "))
	}
	for _, c := range r.Checks {
		fmt.Fprintf(&text, "%s\t%s\t%s\t%s\t%s\t(bound %s)\t%s%s\n",
			c.Verdict(), c.Check, c.Basis, strings.Join(c.Subs, ","), number(c.Value), number(c.Bound), c.Detail, c.NotRun)
	}
	table := tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)
	if _, err := fmt.Fprintf(table, "%s%s%s\n", &text, r.Failures(), r.Summary()); err != nil {
		return err
	}
	return table.Flush()
}

// Failures returns an indented line for each example of what went wrong.
func (r *Report) Failures() (lines string) {
	for _, c := range r.Checks {
		if c.Verdict() == "FAIL" && len(c.Failures) == 0 {
			lines += fmt.Sprintf("  %s: %s, past the bound of %s (%s)\n", c.Check, number(c.Value), number(c.Bound), c.Detail)
		}
		for _, failure := range c.Failures {
			lines += fmt.Sprintf("  %s: %s\n", c.Check, failure)
		}
	}
	return lines
}

func number(v float64) string {
	if v >= 1000 {
		return fmt.Sprintf("%.0f", v)
	}
	return fmt.Sprintf("%.4g", v)
}

// Save writes the report as JSON to path, and as a page beside it.
func (r *Report) Save(path string) error {
	text, err := json.Marshal(r)
	if err != nil {
		return err
	}
	if err := os.WriteFile(path, append(text, '\n'), 0o644); err != nil {
		return err
	}
	stem := path
	if filepath.Ext(path) == ".json" {
		stem = strings.TrimSuffix(path, ".json")
	}
	return render(stem+".html", "page.html", r)
}

// SaveLagPlot writes the lag chart as a standalone SVG file.
func (r *Report) SaveLagPlot(path string) error {
	return render(path, "chart.svg", layOut(r.Charts[0], r.Marks))
}
