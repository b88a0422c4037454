package destination

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dustin/go-humanize"

	"github.com/fairfeed/fairfeed/internal/base/size"
)

// Params reads a URI's parameters. A bad one yields its default, and Err then reports it.
// No error quotes a value, which may be a secret that was put in the wrong place.
type Params struct {
	values url.Values
	known  []string
	err    error
}

// NewParams parses a URI's query.
func NewParams(query string) *Params {
	values, err := url.ParseQuery(query)
	p := &Params{values: values}
	if err != nil {
		p.err = errors.New("its parameters are not NAME=VALUE&NAME=VALUE; write % as %25, and ; as %3B")
	}
	return p
}

// Failf records a problem, unless there is an earlier one.
func (p *Params) Failf(format string, args ...any) {
	p.err = cmp.Or(p.err, fmt.Errorf(format, args...))
}

// Err returns the first problem. Call it last, since a parameter that nobody has read is one.
func (p *Params) Err() error {
	for _, name := range slices.Sorted(maps.Keys(p.values)) {
		if !slices.Contains(p.known, name) {
			return fmt.Errorf("unknown parameter %.40q; this kind of sink takes %s", name, strings.Join(p.known, ", "))
		}
	}
	return p.err
}

// List returns each value of a parameter that may be repeated.
func (p *Params) List(name string) []string {
	if !slices.Contains(p.known, name) {
		p.known = append(p.known, name)
	}
	if !utf8.ValidString(strings.Join(p.values[name], " ")) {
		p.Failf("%s must be text in UTF-8", name)
		return nil
	}
	return p.values[name]
}

// Text returns a parameter as it is, or "".
func (p *Params) Text(name string) string {
	values := p.List(name)
	if len(values) > 1 {
		p.Failf("%s is given twice", name)
	}
	return cmp.Or(values...)
}

// URL reads that of an HTTP server, which must hold no password.
func (p *Params) URL(name string) string {
	text := p.Text(name)
	if u, err := url.Parse(text); text != "" && (err != nil || u.Host == "" || u.User != nil || u.Scheme != "http" && u.Scheme != "https") {
		p.Failf("%s must be http://HOST:PORT/PATH or https://HOST:PORT/PATH, with no user or password", name)
		return ""
	}
	return text
}

// Choice returns one of choices, in whatever case it was given, or otherwise fallback.
func (p *Params) Choice(name, fallback string, choices ...string) string {
	text := strings.ToLower(p.Text(name))
	if slices.Contains(choices, text) {
		return text
	}
	if text != "" {
		p.Failf("%s must be one of: %s", name, strings.Join(choices, ", "))
	}
	return fallback
}

// Bool reads true or false.
func (p *Params) Bool(name string, fallback bool) bool {
	return p.Choice(name, strconv.FormatBool(fallback), "true", "false") == "true"
}

// Int reads a number from 1 to most.
func (p *Params) Int(name string, fallback, most int) int {
	return bounded(p, name, fallback, 1, most, strconv.Atoi, fmt.Sprintf("a number from 1 to %d", most))
}

// Size reads a number of bytes, with or without a unit, from 1 KiB to most.
func (p *Params) Size(name string, fallback, most int) int {
	wanted := "a size from 1 KiB to " + humanize.IBytes(uint64(most))
	return int(bounded(p, name, uint64(fallback), 1<<10, uint64(most), size.Parse, wanted))
}

// Duration reads a time from 10 ms to most.
func (p *Params) Duration(name string, fallback, most time.Duration) time.Duration {
	return bounded(p, name, fallback, 10*time.Millisecond, most, time.ParseDuration, "a time from 10ms to "+most.String())
}

func bounded[T cmp.Ordered](p *Params, name string, fallback, least, most T, parse func(string) (T, error), wanted string) T {
	text := p.Text(name)
	if text == "" {
		return fallback
	}
	value, err := parse(text)
	if err != nil || value < least || value > most {
		p.Failf("%s must be %s", name, wanted)
		return fallback
	}
	return value
}
