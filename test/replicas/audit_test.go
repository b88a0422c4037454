package replicas

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// audited is a replica of one table, whose audit compares it with rows in memory. Its slices are as short as they can be.
type audited struct {
	*replica
	w    writer
	stop func()

	mu    sync.Mutex
	t     table
	store []change.Change
	// slices has the number of the store's rows in each so far. asked has the keys that the audit wants again.
	slices []int
	asked  keys.Set
	// amid, unless nil, runs within the next slice, after its table has been read once.
	amid func()
	// bytesRead is what each slice claims. Rows that seem large make for short slices.
	bytesRead uint64
}

func (r *replica) audit(t table, store ...change.Change) *audited {
	a := &audited{replica: r, t: t, store: store, bytesRead: 1 << 21}
	slices.SortFunc(a.store, func(x, y change.Change) int { return strings.Compare(string(x.Key), string(y.Key)) })
	r.params += "&audit-interval=10ms&audit-rate=1GiB"
	r.part.Rescan = func(_ context.Context, set keys.Set) error {
		a.mu.Lock()
		defer a.mu.Unlock()
		a.asked = set
		return nil
	}
	r.load([]table{t}, store...)
	a.restart()
	return a
}

// restart has a new owner take over.
func (a *audited) restart() {
	if a.stop != nil {
		a.stop()
	}
	w, err := a.resume()
	sinktest.Must(a, err)
	ctx, cancel := context.WithCancel(a.Context())
	var auditing sync.WaitGroup
	auditing.Go(func() { w.Audit(ctx, a.compare) })
	a.w, a.stop = w, sync.OnceFunc(func() {
		cancel()
		auditing.Wait()
		w.Close()
	})
	a.Cleanup(a.stop)
}

func (a *audited) compare(ctx context.Context, freeze func(context.Context) (destination.Slice, error)) (found destination.Comparison, _ error) {
	a.mu.Lock()
	t, amid, rescanning := a.t, a.amid, a.asked != nil
	a.amid = nil
	a.mu.Unlock()
	if rescanning {
		return found, destination.ErrNotWhole
	}
	slice, err := freeze(ctx)
	if err != nil {
		return found, err
	}
	defer slice.Close()
	if amid != nil {
		sinktest.Must(a, t.scanIn(slice, func() {}))
		amid()
	}
	var d destination.Differences
	expected, wanted := make(map[string]destination.Entry), slice.Keys()
	for _, c := range a.store {
		if wanted.Contains(string(c.Key)) && !slice.IsSkipped(c.Key) {
			e := slice.Expect(&c, t.Table, must(must(row.NewDecoder(t.Table)).Decode(new(row.Buffer), c.Key, c.Value)))
			expected[string(e.Row)] = e
		}
	}
	found = destination.Comparison{Rows: uint64(len(expected)), BytesRead: a.bytesRead}
	err = slice.Scan(func([]byte) *fairfeedv1.Table { return t.Table }, func(e *destination.Entry) {
		if want, ok := expected[string(e.Row)]; !ok {
			d.Extra++
		} else if delete(expected, string(e.Row)); want.Digest != e.Digest {
			d.Changed, d.Keys = d.Changed+1, append(d.Keys, string(want.Key))
		}
	})
	for e := range maps.Values(expected) {
		d.Missing, d.Keys = d.Missing+1, append(d.Keys, string(e.Key))
	}
	if d.Missing+d.Changed+d.Extra > 0 {
		found.Tables = map[int64]destination.Differences{t.Id: d}
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.slices = append(a.slices, int(found.Rows))
	return found, err
}

// until goes on with the stream, which brings the rows that the audit asks for.
func (a *audited) until(what string, done func(destination.Proof) bool) {
	a.Helper()
	for began := time.Now(); !done(a.w.Proof()); time.Sleep(30 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			a.Fatalf("%s does not come: %+v", what, a.w.Proof())
		}
		a.mu.Lock()
		again := slices.DeleteFunc(slices.Clone(a.store), func(c change.Change) bool { return !a.asked.Contains(string(c.Key)) })
		err := a.goOn(a.w, scan(a.now(), nil, again...))
		a.asked = nil
		a.mu.Unlock()
		sinktest.Must(a, err)
	}
}

func (a *audited) now() uint64 {
	return max(tso.FromTime(time.Now()), a.batches[len(a.batches)-1].ts+1)
}

// prove returns the slices up to the end of a pass that begins after now.
func (a *audited) prove() []int {
	a.Helper()
	ts := a.now()
	a.until("a proof", func(p destination.Proof) bool { return p.ProvedTS >= ts })
	a.mu.Lock()
	defer a.mu.Unlock()
	defer func() { a.slices = nil }()
	return a.slices
}

func (a *audited) expectMended(rows uint64) {
	a.Helper()
	if proof := a.w.Proof(); proof.MendedRows != rows || proof.Lacks != "" {
		a.Fatalf("got %+v, want %d mended rows", proof, rows)
	}
}

func sixty(t table, key func(int) []any) (rows []change.Change) {
	for i := range 60 {
		rows = append(rows, t.put(append(key(i), i)...))
	}
	return rows
}

func byID(i int) []any { return []any{i*7 - 100} }

var auditCases = map[string]func(*replica){
	"every row of any key is compared, and mended": func(r *replica) {
		unsignedID := &fairfeedv1.Column{Name: "id", Type: fairfeedv1.Column_BIGINT, Unsigned: true}
		for name, c := range map[string]struct {
			table func(*replica) table
			key   func(int) []any
			// longest is the most rows that a slice may have, once they are short.
			longest int
		}{
			"an integer":  {func(r *replica) table { return r.plain(1, "t") }, byID, 18},
			"partitions":  {func(r *replica) table { return r.plain(1, "t").hashed() }, func(i int) []any { return []any{i} }, 18},
			"two columns": {func(r *replica) table { return r.table(1, "t", 2, number("a"), number("b"), number("n")) }, func(i int) []any { return []any{i / 25, -i} }, 18},
			"a text": {
				func(r *replica) table { return r.table(1, "t", 1, text("s", "utf8mb4_bin"), number("n")) },
				func(i int) []any { return []any{fmt.Sprintf(`é'\%d`, i)} }, 18,
			},
			"a date": {
				func(r *replica) table { return r.table(1, "t", 1, typed("d", fairfeedv1.Column_DATE), number("n")) },
				func(i int) []any { return []any{date(2024, 1+uint64(i/20), 1+uint64(i%20))} }, 18,
			},
			"a text in another order": {
				func(r *replica) table { return r.table(1, "t", 1, text("s", "utf8mb4_general_ci"), number("n")) },
				func(i int) []any { return []any{fmt.Sprintf("%c%d", "aBcD"[i%4], i)} }, 60,
			},
			"a float": {
				func(r *replica) table { return r.table(1, "t", 1, typed("f", fairfeedv1.Column_DOUBLE), number("n")) },
				func(i int) []any { return []any{float64(i) / 7} }, 60,
			},
			"an unsigned integer": {
				func(r *replica) table { return r.table(1, "t", 1, unsignedID, number("n")) },
				func(i int) []any { return []any{unsigned(1<<63 - 30 + uint64(i))} }, 18,
			},
		} {
			r.Run(name, func(test *testing.T) {
				test.Parallel()
				r := r.newReplica(test)
				t := c.table(r)
				a := r.audit(t, sixty(t, c.key)...)
				a.until("a first slice", func(p destination.Proof) bool { return p.ProvedTS != 0 })
				if sizes := a.prove()[1:]; slices.Max(sizes) > c.longest {
					r.Errorf("the slices have %d rows", sizes)
				}
				a.expectMended(0)
				want := must(r.ask(r.db, allRows))
				r.exec("BEGIN; UPDATE @.t SET n = -1 WHERE n IN (0, 31); DELETE FROM @.t WHERE n IN (17, 59); COMMIT")
				a.prove()
				a.until("the watermark", func(p destination.Proof) bool { return p.Lacks == "" })
				a.expectMended(4)
				r.expectWhole(want)
			})
		}
	},

	"slices that grow mend every row in one pass": func(r *replica) {
		t := r.plain(1, "t")
		var rows []change.Change
		for id := range 12_000 {
			rows = append(rows, t.put(id, 1))
		}
		a := r.audit(t, rows...)
		a.bytesRead = 0 // No slice begins before the next flush.
		r.exec("UPDATE @.t SET n = 0 WHERE id IN (100, 11000)")
		a.until("a proof", func(p destination.Proof) bool {
			if strings.Contains(p.Lacks, "lists the rows") {
				r.Fatal(p.Lacks)
			}
			return p.ProvedTS != 0
		})
		a.expectMended(2)
	},

	"an extra row stays, and keeps the watermark away until it goes": func(r *replica) {
		t := r.plain(1, "t")
		a := r.audit(t, t.put(1, 1))
		r.exec("INSERT INTO @.t VALUES (2, 2)")
		a.until("the alarm", func(p destination.Proof) bool { return strings.Contains(p.Lacks, "by 1 extra row;") })
		a.restart()
		if r.expect(allRows, "1:1 2:2"); a.w.Proof().Lacks == "" {
			r.Error("the next owner knows of no difference")
		}
		r.expectNoWatermark()
		r.exec("DELETE FROM @.t WHERE id = 2")
		a.until("the watermark", func(p destination.Proof) bool { return p.Lacks == "" })
		r.expectWhole("1:1")
	},

	"rows are asked for again if the rescan was refused": func(r *replica) {
		t := r.plain(1, "t")
		a := r.audit(t, t.put(1, 1))
		rescan, refuse := r.part.Rescan, make(chan error, 1)
		refuse <- errors.New("etcd is away")
		r.part.Rescan = func(ctx context.Context, set keys.Set) error {
			if len(refuse) > 0 {
				return <-refuse
			}
			return rescan(ctx, set)
		}
		a.restart()
		r.exec("UPDATE @.t SET n = 9")
		a.prove()
		a.expectMended(1)
		r.expect(allRows, "1:1")
	},

	"a row that was left out is no difference": func(r *replica) {
		t := r.plain(1, "t")
		r.exec(plainTable + "; ALTER TABLE @.t ADD CONSTRAINT small CHECK (n < 5)")
		sinktest.PassRefused(&r.part)
		a := r.audit(t, t.put(1, 1), t.put(2, 9))
		a.prove()
		key := string(t.put(2, 9).Key)
		if proof := a.w.Proof(); proof.MendedRows != 0 || proof.Lacks != sinkkind.DescribeLeftOut(r.part.Name, keys.Set{{Start: key, End: keys.Next(key)}}) {
			r.Fatalf("got %+v, want only the row that was left out", proof)
		}
	},

	"nor are rows that were skipped": func(r *replica) {
		r.skipped = true
		a := r.audit(r.plain(1, "t"))
		if sinktest.Must(r, r.goOn(a.w, at(a.now()))); !strings.Contains(a.w.Proof().Activity, "skipped on purpose") {
			r.Errorf("got %+v", a.w.Proof())
		}
	},

	"the next owner goes on where the last one was": func(r *replica) {
		t := r.plain(1, "t")
		var rows []change.Change
		for id := range 5100 {
			rows = append(rows, t.put(id, id))
		}
		a := r.audit(t, rows...)
		a.until("a first slice", func(p destination.Proof) bool { return strings.Contains(p.Activity, "compared 5,000 rows") })
		a.stop()
		a.slices = nil
		a.restart()
		a.until("a proof", func(p destination.Proof) bool { return p.ProvedTS != 0 })
		if a.stop(); a.slices[0] != 100 {
			r.Errorf("the slices have %d rows", a.slices)
		}
	},

	"a DDL passes through a slice, and raises no alarm": func(r *replica) {
		t := r.plain(1, "t")
		a := r.audit(t, t.put(1, 1), t.put(2, 2))
		// The slice goes on only after the DDL, which therefore cannot wait for it. Its snapshot then has no rows in PostgreSQL.
		passed := make(chan error, 1)
		a.mu.Lock()
		a.amid = func() {
			_, err := r.db.ExecContext(r.Context(), strings.ReplaceAll(r.either("SET lock_wait_timeout = 1; ALTER TABLE @.t FORCE; SET lock_wait_timeout = DEFAULT",
				"SET LOCAL lock_timeout = '1s'; ALTER TABLE @.t ADD mine float DEFAULT random()"), "@", r.database))
			passed <- err
		}
		a.mu.Unlock()
		a.prove()
		a.until("the DDL", func(destination.Proof) bool { return len(passed) > 0 })
		sinktest.Must(r, <-passed)
		a.prove()
		a.expectMended(0)
	},
}
