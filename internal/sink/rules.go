package sink

import (
	"slices"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// rules turns the stream's definitions into the copy's, so that no writer sees a name from before its route.
type rules struct {
	routed *filter.Routed
	skips  sinkkind.Skips
}

func parseRules(params *destination.Params) (r rules) {
	texts := sinkkind.Rules{Routes: params.List("route"), Skip: params.List("skip")}
	var err error
	r.routed = new(filter.Routed)
	if r.routed.Routes, err = filter.ParseRoutes(texts.Routes); err == nil {
		r.skips, err = texts.Skips()
	}
	if err != nil {
		params.Failf("%w", err)
	}
	return r
}

func (r *rules) any() bool { return r.routed != nil && len(r.routed.Routes) > 0 || r.skips.Any() }

// rewrite fails if two tables would have one name.
func (r *rules) rewrite(batch *client.Batch) error {
	if !r.any() {
		return nil
	}
	present := batch.Tables
	if present != nil {
		r.routed.Clear()
		batch.Tables = slices.Clone(present)
	}
	for i, table := range present {
		if err := r.routed.Add(table.Database, table.Name); err != nil {
			return err
		}
		batch.Tables[i] = r.define(proto.CloneOf(table))
	}
	for _, c := range batch.TableChanges {
		if c.Before != nil {
			r.routed.Remove(c.Before.Database, c.Before.Name)
		}
	}
	batch.TableChanges = slices.Clone(batch.TableChanges)
	for i, c := range batch.TableChanges {
		if c.After != nil {
			if err := r.routed.Add(c.After.Database, c.After.Name); err != nil {
				return err
			}
		}
		c = proto.CloneOf(c)
		c.Before, c.After, batch.TableChanges[i] = r.define(c.Before), r.define(c.After), c
	}
	return nil
}

// define leaves an archive no unique index but its key, since a row that it keeps may have the values of a later one.
func (r *rules) define(table *fairfeedv1.Table) *fairfeedv1.Table {
	if table == nil {
		return nil
	}
	table.Database, table.Name = r.routed.Of(table.Database, table.Name)
	key, _ := schema.KeyIndex(table)
	for _, index := range table.Indexes {
		index.Unique = index.Unique && (index == key || index.Primary || !r.skips.Any())
	}
	return table
}
