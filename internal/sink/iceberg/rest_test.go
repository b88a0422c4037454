package iceberg

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/files"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// strictCatalog is as unlike the catalog in test/tables as the protocol allows. It has no refs, folds the case of names,
// has its own type for a missing table, takes one id in each removal, chooses locations, and serves tables at another path.
type strictCatalog struct {
	testing.TB
	mu     sync.Mutex
	tables map[string]*metadata
	// refused has the status for each request about some tables.
	refused map[string]int
	// isBusy has the first request of each method and path get 503, after its effect. seen has those.
	isBusy bool
	seen   map[string]bool
	// elsewhere, unless empty, is the URI that it gives for itself.
	elsewhere string
}

func withCatalog(t *testing.T) (*fixture, *strictCatalog) {
	t.Parallel()
	c := &strictCatalog{TB: t, tables: map[string]*metadata{}, refused: map[string]int{}, seen: map[string]bool{}}
	server := httptest.NewServer(c)
	t.Cleanup(server.Close)
	return newFixture(t, "catalog="+server.URL), c
}

type catalogRequest struct {
	Name         string
	Staged       bool `json:"stage-create"`
	Schema       tableSchema
	Properties   map[string]string
	Requirements []struct{ Type string }
	Updates      []struct {
		Action     string
		Location   string
		Schema     tableSchema
		SchemaID   int `json:"schema-id"`
		Snapshot   snapshot
		Ref        string  `json:"ref-name"`
		SnapshotID int64   `json:"snapshot-id"`
		Removed    []int64 `json:"snapshot-ids"`
		Updates    map[string]string
	}
}

func (c *strictCatalog) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var request catalogRequest
	_ = json.NewDecoder(r.Body).Decode(&request) // Some have no body.
	table := strings.ToLower(path.Base(r.URL.Path))
	m, status := c.tables[table], c.refused[table]
	switch {
	case table == "config" && !c.isBusy:
		_, _ = w.Write(toJSON(object{"overrides": object{"uri": cmp.Or(c.elsewhere, "http://"+r.Host+"/tables/")}}))
		return
	case status != 0 || table == "config" || table == "namespaces":
	case !c.isBusy && strings.HasPrefix(r.URL.Path, "/tables/v1/") == (c.elsewhere != ""):
		c.Errorf("it is asked for %s", r.URL.Path)
	case table == "tables":
		m = &metadata{FormatVersion: 2, Location: "s3://its/own", Properties: request.Properties, Schemas: []tableSchema{request.Schema}, Current: -1}
		if !request.Staged {
			c.Errorf("readers can see %s before it has a snapshot", request.Name)
		}
	case m == nil && (len(request.Requirements) == 0 || request.Requirements[0].Type != "assert-create"):
		status = http.StatusNotFound
	case r.Method == http.MethodDelete:
		delete(c.tables, table)
	case r.Method == http.MethodPost:
		if m == nil {
			m = &metadata{FormatVersion: 2}
		}
		c.tables[table] = m
		c.apply(m, request)
	}
	if call := r.Method + r.URL.Path; c.isBusy && !c.seen[call] {
		c.seen[call], status = true, http.StatusServiceUnavailable
	}
	if status != 0 {
		http.Error(w, fmt.Sprintf(`{"error": {"message": "no", "type": "Refusal", "code": %d}}`, status), status)
		return
	}
	_, _ = w.Write(toJSON(object{"metadata": m}))
}

func (c *strictCatalog) apply(m *metadata, request catalogRequest) {
	for _, u := range request.Updates {
		switch u.Action {
		case "set-location":
			m.Location = u.Location
		case "set-properties":
			m.Properties = u.Updates
		case "add-schema":
			u.Schema.ID = len(m.Schemas)
			m.Schemas = append(m.Schemas, u.Schema)
		case "set-current-schema":
			m.CurrentSchema = (u.SchemaID + len(m.Schemas)) % len(m.Schemas)
		case "add-snapshot":
			m.Snapshots, m.LastSequence = append(m.Snapshots, u.Snapshot), u.Snapshot.Sequence
		case "set-snapshot-ref":
			if u.Ref == mainBranch {
				m.Current = u.SnapshotID
			}
		case "remove-snapshots":
			if len(u.Removed) != 1 {
				c.Errorf("one update removes %v", u.Removed)
			}
			m.Snapshots = slices.DeleteFunc(m.Snapshots, func(s snapshot) bool { return slices.Contains(u.Removed, s.ID) })
		}
	}
}

func (c *strictCatalog) refuse(table string, status int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.refused[table] = status
}

func TestAStrictCatalogTakesEveryCommit(t *testing.T) {
	f, c := withCatalog(t)
	w := f.open()
	for ts := range uint64(4) {
		must(t, w.put(sinktest.Row(1, int64(ts), "", ts+1)), w.Flush(at(ts+1)))
	}
	c.mu.Lock()
	for i := range c.tables["a"].Snapshots {
		c.tables["a"].Snapshots[i].Time -= (2 * time.Hour).Milliseconds()
	}
	c.mu.Unlock()
	must(t, w.put(sinktest.Row(1, 4, "", 5)), w.Flush(at(5)))
	if m := w.loaded(f, "a"); len(m.Snapshots) != 2 || f.shown(w, "a") != "map[0: 1: 2: 3: 4:]" || len(f.rescans) > 0 {
		t.Errorf("the table has %d snapshots and the rows %s, after %d rescans", len(m.Snapshots), f.shown(w, "a"), len(f.rescans))
	}
	must(t, w.Define(ddl(f.tables[1], sinktest.Table(2, "B"))), w.Flush(at(6)))
	if m := w.loaded(f, "B"); m.shown() != w.byID[2].Head.ID {
		t.Error("a table is gone whose name has changed its case")
	}
}

func TestARefusedNameHoldsUpOnlyTheWatermarkAndOnlyWhileItsTableLasts(t *testing.T) {
	f, c := withCatalog(t)
	for i, status := range []int{http.StatusBadRequest, http.StatusForbidden, http.StatusInternalServerError} {
		ts, ghost := uint64(10*i+1), sinktest.Table(int64(3+i), fmt.Sprint("_ghost", i))
		c.refuse(ghost.Name, status)
		w := f.open()
		must(t, w.Define(ddl(nil, ghost)), w.put(sinktest.Row(1, 1, ghost.Name, ts)))
		if sinktest.Fails(t, w.Flush(at(ts)), ghost.Name); f.shown(w, "a") != "map[1:"+ghost.Name+"]" {
			t.Error("another table has", f.shown(w, "a"))
		}
		f.tables = append(f.tables, ghost)
		w, f.tables = f.open(), f.tables[:2]
		must(t, w.Define(ddl(ghost, nil)), w.Flush(at(ts+1)))
	}
	// The watermark does wait for the drop of a table that readers have.
	w := f.open()
	c.refuse("b", http.StatusForbidden)
	must(t, w.Define(ddl(f.tables[1], nil)))
	sinktest.Fails(t, w.Flush(at(40)), "403")
}

// repeatingPlace loses the reply to each Create, and tries again.
type repeatingPlace struct{ files.Place }

func (p repeatingPlace) Create(ctx context.Context, name string, data []byte) error {
	return cmp.Or(p.Place.Create(ctx, name, data), p.Place.Create(ctx, name, data))
}

func TestAFlushOutlastsABusyCatalogAndLostReplies(t *testing.T) {
	f, c := withCatalog(t)
	connect := f.connectPlace
	f.connectPlace = func(env destination.Environment) (files.Place, error) {
		place, err := connect(env)
		return repeatingPlace{place}, err
	}
	w := f.open()
	c.mu.Lock()
	c.isBusy = true
	c.mu.Unlock()
	must(t, w.put(sinktest.Row(1, 1, "", 1)), w.Flush(at(1)), w.Define(ddl(f.tables[1], nil)), w.Flush(at(2)))
	if f.shown(w, "a") != "map[1:]" || w.loaded(f, "b") != nil || len(f.rescans) > 0 {
		t.Errorf("readers get %s, after %d rescans", f.shown(w, "a"), len(f.rescans))
	}
}

func TestATableLiesWhereItsFilesAreAndTheTokenStaysWithItsHost(t *testing.T) {
	for name, elsewhere := range map[string]string{"its own host": "", "another": "http://127.0.0.1:1/tables/"} {
		t.Run(name, func(t *testing.T) {
			f, c := withCatalog(t)
			c.elsewhere = elsewhere
			w := f.open()
			must(t, w.Flush(at(10)))
			if got := w.loaded(f, "a").Location; got != w.uri("shop/a") {
				t.Errorf("the table lies at %s", got)
			}
		})
	}
}
