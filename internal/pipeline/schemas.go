package pipeline

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/merge"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

var errBacklogFull = errors.New("many schema changes wait for the consumer")

// schemaReader reads a stream's leg of schemas. It does so through a merge of its own, which finds a puller that answers.
type schemaReader struct {
	news wait.Signal
	// amend, if set, may alter the schema changes as they come.
	amend func(*schemaChange)
	// unresolved is by timestamp and then by key, so that what comes twice counts once.
	unresolved map[uint64]map[string]*pullerv1.SchemaStep
	told       told
	// The tables as of startTS count among holdings as they come, and later schema changes in backlog.
	startTS  uint64
	holdings *holdings
	backlog  backlog
	// pausedTS is where the next leg begins.
	pausedTS uint64
	byTable  bool
	// demand is how far rows need to be told that no schema change precedes them.
	demand *wait.Demand

	mu    sync.Mutex
	fresh schemaNews
}

// schemaNews has every schema change up to resolved that has not been taken. The very first creates the tables that the stream begins with.
type schemaNews struct {
	changes    []*schemaChange
	imports    []awaitedImport
	resolved   uint64
	unchanged  *pullerv1.Unchanged
	waitingFor string
	err        error
}

// schemaChange is what one commit does to the stream's tables, or else to its raw keys.
type schemaChange struct {
	ts     uint64
	tables []*fairfeedv1.TableChange
	raw    []*pullerv1.SchemaStep
	// stop, if set, says why the rules do not let the stream pass it.
	stop string
	// whole says that the puller has named every table, or shown every prefix.
	whole bool
	// bytes is what it counts for in the backlog.
	bytes int64
}

func (c *schemaChange) isEmpty() bool {
	return len(c.tables)+len(c.raw) == 0 && !c.whole && c.stop == ""
}

// awaitedImport says what watermarks wait for from ts on, if anything.
type awaitedImport struct {
	ts   uint64
	what string
}

func newSchemaReader(rows merge.Config) *schemaReader {
	return &schemaReader{
		news: wait.NewSignal(), demand: wait.NewDemand(), told: make(told), unresolved: make(map[uint64]map[string]*pullerv1.SchemaStep),
		startTS: rows.Plan.ResumeTs, pausedTS: rows.Plan.ResumeTs - 1, holdings: definitions.open(), backlog: backlog{memory: rows.Memory, emptied: wait.NewSignal()},
	}
}

// run gives up its leg while the backlog is full, so that it waits with nothing that the rows may need.
func (r *schemaReader) run(ctx context.Context, rows merge.Config) (err error) {
	for plan := rows.Plan; err == nil; {
		err = merge.Run(ctx, merge.Config{
			Plan: &pullerv1.Plan{
				Reader: plan.Reader, Ranges: keys.Set{schema.Keys}.Proto(), ResumeTs: r.pausedTS, Layout: plan.Layout, Established: true, ProbeRestMs: plan.ProbeRestMs,
			},
			Selection: &pullerv1.Selection{Schemas: true, FromTs: r.startTS, Unchanged: true, ByTable: r.byTable},
			Cluster:   unchangedTaker{rows.Cluster, r}, Avoids: rows.Avoids, Memory: rows.Memory, Changes: r.collect, Event: r.handle,
		})
		if errors.Is(err, errBacklogFull) {
			clear(r.unresolved)
			err = r.backlog.awaitEmpty(ctx)
		}
	}
	return err
}

// unchangedTaker takes out of a leg of schemas the messages that a merge has no use for.
type unchangedTaker struct {
	merge.Cluster
	reader *schemaReader
}

func (t unchangedTaker) Read(ctx context.Context, puller string, request *pullerv1.ReadRequest, deliver func(*pullerv1.ReadResponse) error) error {
	return t.Cluster.Read(t.reader.demand.Attach(ctx), puller, request, func(message *pullerv1.ReadResponse) error {
		if message.Unchanged == nil {
			return deliver(message)
		}
		t.reader.update(func(n *schemaNews) { n.unchanged = message.Unchanged })
		return nil
	})
}

func (r *schemaReader) collect(encoded []byte) error {
	for c := range change.All(encoded) {
		step := new(pullerv1.SchemaStep)
		if err := proto.Unmarshal(c.Value, step); err != nil {
			return err
		}
		if shareStep(step); c.CommitTS == r.startTS {
			if err := r.holdings.keep(step.GetTable().GetAfter(), false); err != nil {
				return err
			}
		}
		if r.unresolved[c.CommitTS] == nil {
			r.unresolved[c.CommitTS] = make(map[string]*pullerv1.SchemaStep)
		}
		r.unresolved[c.CommitTS][string(c.Key)] = step
	}
	return nil
}

func (r *schemaReader) handle(event *fairfeedv1.SubscribeResponse) error {
	resolved := event.GetCheckpoint().GetResumeTs()
	var changes []*schemaChange
	var imports []awaitedImport
	for _, ts := range slices.Sorted(maps.Keys(r.unresolved)) {
		if ts > resolved {
			break
		}
		next := &schemaChange{ts: ts}
		for _, key := range slices.Sorted(maps.Keys(r.unresolved[ts])) {
			switch step := r.unresolved[ts][key]; kind := step.Step.(type) {
			case *pullerv1.SchemaStep_Awaited:
				imports = append(imports, awaitedImport{ts, kind.Awaited})
			case *pullerv1.SchemaStep_Table:
				next.tables = append(next.tables, kind.Table)
			case *pullerv1.SchemaStep_Unchanged:
				next.tables = append(next.tables, &fairfeedv1.TableChange{Before: kind.Unchanged, After: kind.Unchanged})
			case *pullerv1.SchemaStep_Stop:
				next.stop = kind.Stop
			case *pullerv1.SchemaStep_Whole:
				next.whole = true
			default:
				next.raw = append(next.raw, step)
			}
		}
		if r.told.reconcile(next); r.amend != nil {
			r.amend(next)
		}
		if delete(r.unresolved, ts); next.isEmpty() {
			continue
		}
		if changes = append(changes, next); ts > r.startTS {
			r.backlog.add(next)
		}
	}
	r.update(func(n *schemaNews) {
		n.changes, n.imports = append(n.changes, changes...), append(n.imports, imports...)
		n.resolved, n.waitingFor = max(n.resolved, resolved), event.GetHeartbeat().GetWaitingFor()
	})
	if len(changes) > 0 && r.backlog.full() {
		r.pausedTS = resolved
		return errBacklogFull
	}
	return nil
}

func (r *schemaReader) update(apply func(*schemaNews)) {
	r.mu.Lock()
	defer r.mu.Unlock()
	apply(&r.fresh)
	r.news.Raise()
}

func (r *schemaReader) take() schemaNews {
	r.mu.Lock()
	defer r.mu.Unlock()
	taken := r.fresh
	r.fresh.changes, r.fresh.imports = nil, nil
	return taken
}
