package pipeline

import (
	"context"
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

// schemaReader reads a stream's leg of schemas. It does so through a merge of its own, which finds a puller that answers.
type schemaReader struct {
	news wait.Signal
	// unresolved is by timestamp and then by key, so that what comes twice counts once.
	unresolved map[uint64]map[string]*fairfeedv1.TableChange

	mu    sync.Mutex
	fresh schemaNews
}

// schemaNews has every schema change up to resolved that has not been taken. The very first creates the tables that the stream begins with.
type schemaNews struct {
	changes    []*fairfeedv1.SchemaChange
	resolved   uint64
	waitingFor string
	err        error
}

func newSchemaReader() *schemaReader {
	return &schemaReader{news: wait.NewSignal(), unresolved: make(map[uint64]map[string]*fairfeedv1.TableChange)}
}

func (r *schemaReader) run(ctx context.Context, rows merge.Config) {
	plan := rows.Plan
	err := merge.Run(ctx, merge.Config{
		Plan: &pullerv1.Plan{
			Reader: plan.Reader, Ranges: keys.Set{schema.Keys}.Proto(), ResumeTs: plan.ResumeTs - 1, Layout: plan.Layout, Established: true, ProbeRestMs: plan.ProbeRestMs,
		},
		Selection: &pullerv1.Selection{Schemas: true, FromTs: plan.ResumeTs}, Cluster: rows.Cluster, Memory: rows.Memory, Changes: r.collect, Event: r.handle,
	})
	r.update(func(n *schemaNews) { n.err = err })
}

func (r *schemaReader) collect(encoded []byte) error {
	for c := range change.All(encoded) {
		table := new(fairfeedv1.TableChange)
		if err := proto.Unmarshal(c.Value, table); err != nil {
			return err
		}
		if r.unresolved[c.CommitTS] == nil {
			r.unresolved[c.CommitTS] = make(map[string]*fairfeedv1.TableChange)
		}
		r.unresolved[c.CommitTS][string(c.Key)] = table
	}
	return nil
}

func (r *schemaReader) handle(event *fairfeedv1.SubscribeResponse) error {
	resolved := event.GetCheckpoint().GetResumeTs()
	var changes []*fairfeedv1.SchemaChange
	for _, ts := range slices.Sorted(maps.Keys(r.unresolved)) {
		if ts > resolved {
			break
		}
		whole := &fairfeedv1.SchemaChange{Ts: ts}
		for _, key := range slices.Sorted(maps.Keys(r.unresolved[ts])) {
			whole.Tables = append(whole.Tables, r.unresolved[ts][key])
		}
		changes = append(changes, whole)
		delete(r.unresolved, ts)
	}
	r.update(func(n *schemaNews) {
		n.changes, n.resolved, n.waitingFor = append(n.changes, changes...), max(n.resolved, resolved), event.GetHeartbeat().GetWaitingFor()
	})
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
	r.fresh.changes = nil
	return taken
}
