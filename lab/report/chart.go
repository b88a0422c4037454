package report

import (
	"bytes"
	"cmp"
	"embed"
	"fmt"
	"html/template"
	"math"
	"os"
	"strings"
)

// Chart plots values against the seconds since time 0.
type Chart struct {
	Title  string   `json:"title"`
	Series []Series `json:"series"`
}

// Series is one line of a chart. Lines of one group share a colour and a legend entry.
type Series struct {
	Name   string       `json:"name"`
	Group  string       `json:"group,omitempty"`
	Points [][2]float64 `json:"points"`
}

//go:embed page.html chart.svg
var files embed.FS

var templates = template.Must(template.New("").Funcs(template.FuncMap{"layOut": layOut, "number": number}).ParseFS(files, "*"))

func render(path, name string, data any) error {
	var out bytes.Buffer
	if err := templates.ExecuteTemplate(&out, name, data); err != nil {
		return err
	}
	return os.WriteFile(path, out.Bytes(), 0o644)
}

// The edges of the plotting area within chart.svg's 960 by 340 canvas.
const (
	left, right = 60.0, 830.0
	top, bottom = 70.0, 300.0
	// A line keeps its highest point in each column, so that no spike is lost.
	columnWidth = 2.0
	markRows    = 3
	letterWidth = 6.0
)

// palette is Okabe and Ito's, which colour-blind readers can tell apart.
var palette = []string{"#0072b2", "#e69f00", "#009e73", "#cc79a7", "#56b4e9", "#d55e00", "#555555", "#b8a900"}

// drawing is a chart in canvas coordinates.
type drawing struct {
	Title                         string
	XTicks, YTicks, Legend, Marks []label
	Lines                         []line
}

type label struct {
	X, Y, Width  float64
	Text, Colour string
	// Hidden text would overlap its neighbour, and shows only under the pointer.
	Hidden bool
}

type line struct{ Name, Colour, Points string }

// axis maps the values from 0 to a round number onto the canvas.
type axis struct{ step, end, from, to float64 }

func newAxis(highest, from, to float64) axis {
	highest = max(highest, 1e-3)
	step := math.Pow(10, math.Floor(math.Log10(highest)))
	if highest/step <= 2 {
		step /= 5
	} else if highest/step <= 5 {
		step /= 2
	}
	return axis{step: step, end: math.Ceil(highest/step) * step, from: from, to: to}
}

func (a axis) place(v float64) float64 { return math.Round(10*(a.from+(a.to-a.from)*v/a.end)) / 10 }

func (a axis) ticks() (ticks []label) {
	for v := 0.0; v < a.end+a.step/2; v += a.step {
		ticks = append(ticks, label{X: a.place(v), Y: a.place(v), Text: number(v)})
	}
	return ticks
}

func layOut(c Chart, marks []Mark) drawing {
	var last, highest float64
	for _, s := range c.Series {
		for _, p := range s.Points {
			last, highest = max(last, p[0]), max(highest, p[1])
		}
	}
	x, y := newAxis(last, left, right), newAxis(highest, bottom, top)
	d := drawing{Title: c.Title, XTicks: x.ticks(), YTicks: y.ticks(), Marks: layOutMarks(marks, x)}
	colours := map[string]string{}
	for _, s := range c.Series {
		group := cmp.Or(s.Group, s.Name)
		if colours[group] == "" {
			colours[group] = palette[len(d.Legend)%len(palette)]
			row := top + 8 + 16*float64(len(d.Legend))
			d.Legend = append(d.Legend, label{Y: row, Text: group, Colour: colours[group], Hidden: row > bottom})
		}
		d.Lines = append(d.Lines, line{Name: s.Name, Colour: colours[group], Points: trace(s.Points, x, y)})
	}
	return d
}

func trace(points [][2]float64, x, y axis) string {
	var text strings.Builder
	for i := 0; i < len(points); {
		column, peak := x.place(max(points[i][0], 0)), 0.0
		for ; i < len(points) && x.place(points[i][0]) < column+columnWidth; i++ {
			peak = max(peak, points[i][1])
		}
		fmt.Fprintf(&text, "%.0f,%g ", column, y.place(peak))
	}
	return text.String()
}

// layOutMarks writes each event's name in the first row that has room for it.
func layOutMarks(marks []Mark, x axis) (labels []label) {
	var taken [markRows]float64
	for _, m := range marks {
		if m.AtS > x.end {
			continue
		}
		l := label{X: x.place(m.AtS), Text: m.Name, Hidden: true}
		l.Width = max(math.Round(x.place(min(m.AtS+m.ForS, x.end))-l.X), 1)
		for row := range taken {
			if l.Hidden && taken[row] <= l.X {
				l.Y, l.Hidden = top-4-12*float64(row), false
				taken[row] = l.X + letterWidth*float64(len(m.Name)+1)
			}
		}
		labels = append(labels, l)
	}
	return labels
}
