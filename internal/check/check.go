// Package check is a first trial of a store: it finds out whether pullers would work there.
//
// It reads through a puller's own code, and writes only a GC hold. Like any reader, it clears expired locks.
// No finding may hold a row, a key or a table's name, so that the report can be published. The errors of reads
// can name keys, and so only their kinds are reported. See journal/first-trial.md.
package check

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/puller"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tikv"
)

const (
	// scanCap is a third of a puller's default, to go easy on a store that nobody has tried.
	scanCap = 2
	// bufferBytes sizes the buffers of the feed and of snapshots, as --memory-limit does for a puller.
	bufferBytes = 512 << 20
	// maxNamed is how many servers a finding names.
	maxNamed = 3
	// askInterval is the pause before PD is asked again.
	askInterval = 500 * time.Millisecond
)

// Config says what to check.
type Config struct {
	// Store has the fields of a puller that say how to reach the store. LinkSpeed is that of the pullers to size.
	Store puller.Config
	// Keys and Tables say what to follow, for Duration. Without either, no row is read.
	Keys     keys.Set
	Tables   *filter.Filter
	Duration time.Duration
	// CompareBytes is about how much each of the two snapshots reads.
	CompareBytes int64
	// Patience is how long the store may make no progress.
	Patience time.Duration
	// Report gets each finding as it is made, and Progress what the check is about to do.
	Report   func(Finding)
	Progress func(string)
	// Dial, if set, makes the connections to storage nodes.
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

// Verdict is the outcome of one check. Only Failed means that pullers would not work.
type Verdict string

// The verdicts.
const (
	Passed  Verdict = "ok"
	Warned  Verdict = "warn"
	Failed  Verdict = "fail"
	Skipped Verdict = "skip"
	Advised Verdict = "note"
)

// Finding is one line of the report. Each failure and warning has a remedy.
type Finding struct {
	Check   string  `json:"check"`
	Verdict Verdict `json:"verdict"`
	Detail  string  `json:"detail"`
	Remedy  string  `json:"remedy,omitempty"`
}

// These remedies serve several checks.
const (
	reportBug  = "Report this as a bug in fairfeed, with this output."
	findLeader = "See whether PD has a leader, with `pd-ctl member`."
)

type checker struct {
	Config
	ctx     context.Context
	store   *tikv.Store
	reader  *puller.Alone
	metrics *prometheus.Registry
	// roundInterval is the longest of the nodes' usual times between resolved timestamps, or 0.
	roundInterval time.Duration
}

// Run makes the checks in order, and leaves out those that an earlier failure makes useless or unsafe.
// If ctx ends, it reports only on the removal of its hold.
func Run(ctx context.Context, config Config) {
	c := &checker{Config: config, ctx: ctx, metrics: prometheus.NewRegistry()}
	own := config.Store
	own.Advertise, own.ScanCap, own.MemoryLimit = "check", scanCap, bufferBytes
	own.Logger, own.Metrics = slog.New(slog.DiscardHandler), c.metrics
	c.reader = puller.NewAlone(own)
	if !c.connect() {
		return
	}
	defer c.store.Close()
	nodes, fit := c.checkReleases()
	held, release := c.checkSafepoint()
	defer release()
	switch {
	case !fit:
		c.say(Skipped, "nodes", "", "nothing was asked of them, since that could crash them")
	case !c.checkNodes(nodes) || !held:
		c.say(Skipped, "changes", "", "put right what failed above, and run this again")
	case len(c.Keys) == 0 && c.Tables == nil:
		c.say(Skipped, "changes", "", "give --table or --prefix to follow some rows, and prove that none is lost")
		c.adviseOnRounds()
	default:
		c.prove()
		c.adviseOnRounds()
	}
}

func (c *checker) say(verdict Verdict, check, remedy, format string, args ...any) {
	if c.ctx.Err() == nil {
		c.Report(Finding{Check: check, Verdict: verdict, Detail: fmt.Sprintf(format, args...), Remedy: remedy})
	}
}

func (c *checker) pass(check, format string, args ...any) { c.say(Passed, check, "", format, args...) }

// briefly bounds one question to a server.
func (c *checker) briefly() (context.Context, context.CancelFunc) {
	return context.WithTimeout(c.ctx, c.Patience)
}

// errNoPlacement is what is left of PD's errors once patience has run out.
var errNoPlacement = errors.New("PD has not answered")

// askPlacement repeats a question while PD restarts or elects a leader, as a puller would.
func (c *checker) askPlacement(ask func(context.Context) error) error {
	ctx, cancel := c.briefly()
	defer cancel()
	for ask(ctx) != nil {
		if !wait.Sleep(ctx, askInterval) {
			return fmt.Errorf("%w for %s", errNoPlacement, c.Patience)
		}
	}
	return nil
}

func (c *checker) now() (ts uint64, err error) {
	err = c.askPlacement(func(ctx context.Context) (err error) {
		ts, err = c.store.Now(ctx)
		return err
	})
	return ts, err
}

// listed joins the first few of many items.
func listed(items []string) string {
	text := strings.Join(items[:min(len(items), maxNamed)], "; ")
	if len(items) > maxNamed {
		text += fmt.Sprintf("; and %d more", len(items)-maxNamed)
	}
	return text
}

// seconds writes a duration to a tenth of a second, or a hundredth if it is short.
func seconds(d time.Duration) string {
	if d < time.Second {
		return fmt.Sprintf("%.2f s", max(d, 0).Seconds())
	}
	return fmt.Sprintf("%.1f s", d.Seconds())
}
