// Package iceberg keeps tables' current rows as Apache Iceberg tables of format 2, in a directory or on S3.
//
// The sink's state is the truth, and the catalog only shows it. A flush goes in three steps:
//
//  1. It writes each changed table's files, and a manifest list. Nobody knows of those yet.
//  2. It adds a state to a numbered chain, with the position and every table's list. That is the commit, and the fence.
//  3. It publishes the lists of the tables that are whole, as snapshots. The next owner does that if this one fails.
//
// Step 3 is fenced too: an owner loads a table, finds its own state still the last, and then commits on what it has loaded.
//
// So tables move together although a catalog commits them one by one, and a reload is built out of the readers' sight.
//
// A row is known by its key in the store. Every file is sorted by that key, and a change deletes the key's earlier rows with an
// equality delete. Compaction turns those into position deletes, by a merge of the key columns, and then rewrites the files
// that are small or mostly dead. Nothing holds a table's keys in memory.
//
//	What do a list, a DDL and a clear require?   define.go, fields.go
//	How do changes become files?                 window.go, files.go, manifests.go
//	What is committed, and what is shown?        writer.go, state.go, publish.go
//	Where is it shown?                           catalog.go, rest.go, folder_catalog.go
//	How do files stay bounded?                   upkeep.go, compact.go, cursor.go
package iceberg

import (
	"context"
	"net/url"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/files"
)

// Format is the value of the parameter format that chooses this sink.
const Format = "iceberg"

// config is a destination.Destination.
type config struct {
	connectPlace func(destination.Environment) (files.Place, error)
	// rest is nil if the place is its own catalog.
	rest        *restConfig
	compression string
	fileBytes   int64
	// parts is how many full windows are written side by side.
	parts int

	flushInterval, compactInterval, retain time.Duration
}

// Parse reads a file or s3 URI.
func Parse(uri *url.URL, params *destination.Params) (_ destination.Destination, err error) {
	c := &config{
		rest:            parseREST(params),
		compression:     params.Choice("compression", "", "snappy", "zstd"),
		fileBytes:       int64(params.Size("file-size", 64<<20, 1<<30)),
		parts:           params.Int("parts", 2, concurrentTables),
		flushInterval:   params.Duration("flush-interval", 10*time.Second, time.Hour),
		compactInterval: params.Duration("compact-interval", 5*time.Minute, 24*time.Hour),
		retain:          params.Duration("retain", time.Hour, 365*24*time.Hour),
	}
	if c.retain/c.flushInterval > mostSnapshots {
		params.Failf("retain may be at most %d times flush-interval, since each commit rewrites the list of snapshots", mostSnapshots)
	}
	c.connectPlace, err = files.ParsePlace(uri, params)
	return c, err
}

const mostSnapshots = 20_000

func (c *config) Traits() destination.Traits {
	return destination.Traits{FlushInterval: c.flushInterval, Tables: true, OwnParts: c.parts}
}

// lake is a connection to a place and its catalog. It is safe for concurrent use.
type lake struct {
	*config
	// part is zero unless it writes.
	part destination.Part
	// place repeats a writer's calls. direct does not, and is for uploads, which have their own rule.
	place, direct files.Place
	catalog       catalog
	identity      destination.Identity
	isNamed       bool
}

// connect names a new place only if mayName is set.
func (c *config) connect(ctx context.Context, env destination.Environment, part destination.Part, mayName bool) (*lake, error) {
	place, err := c.connectPlace(env)
	if err != nil {
		return nil, err
	}
	l := &lake{config: c, part: part, place: place, direct: place, identity: destination.Identity{Shape: "format=" + Format}}
	if part.Report != nil {
		l.place = files.Patient(place, part.Report)
	}
	l.catalog = folderCatalog{l.place}
	if c.rest != nil {
		l.catalog, err = c.rest.connect(ctx, env)
	}
	if err == nil {
		l.identity.Place, l.isNamed, err = files.Identify(ctx, l.place, mayName)
	}
	if err != nil {
		place.Close()
		return nil, err
	}
	return l, nil
}

func (l *lake) close() {
	l.place.Close()
	l.catalog.close()
}

// Check adds no state, since that would fence whoever is delivering there.
func (c *config) Check(ctx context.Context, env destination.Environment, source destination.Source) (destination.Finding, error) {
	l, err := c.connect(ctx, env, destination.Part{}, !env.Dry)
	if err != nil {
		return destination.Finding{}, err
	}
	defer l.close()
	found := destination.Finding{Identity: l.identity}
	if !l.isNamed { // A probe would create the folder.
		return found, nil
	}
	s, _, err := l.loadState(ctx, env.StoreID)
	if err != nil {
		return found, err
	}
	if s.SubscriptionID == source.ID {
		found.Delivered, found.Epoch, found.ResumeTS = s.Position != nil, s.holdings().Epoch(), s.ResumeTS
	}
	return found, files.Probe(ctx, l.place)
}
