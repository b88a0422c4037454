package tables

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

// placements has the table in which a copy keeps each row.
type placements map[string]*fairfeedv1.Table

// apply is for a stream with no deletes. same says how the copy finds its tables.
func (p placements) apply(batch *client.Batch, same func(a, b *fairfeedv1.Table) bool) {
	for key, kept := range p {
		i := slices.IndexFunc(batch.Tables, func(listed *fairfeedv1.Table) bool { return same(listed, kept) })
		cleared := slices.ContainsFunc(batch.Clear, func(keys client.Keys) bool { return keys.Contains([]byte(key)) })
		if cleared || batch.Tables != nil && i < 0 {
			delete(p, key)
		} else if i >= 0 {
			p[key] = batch.Tables[i]
		}
	}
	for key, kept := range p {
		for _, change := range batch.TableChanges {
			if change.Before != nil && same(change.Before, kept) {
				if p[key] = change.After; change.Emptied {
					delete(p, key)
				}
			}
		}
	}
	for row, err := range batch.Rows() {
		p[string(must(row, err).Key)] = row.Table
	}
}

func (p placements) compare(s *source) error {
	want := make(map[string]string)
	for _, t := range s.tables {
		for at := range t.rows {
			want[rowKey(at)] = t.name
		}
	}
	if !maps.EqualFunc(p, want, func(kept *fairfeedv1.Table, name string) bool { return kept.Name == name }) {
		return fmt.Errorf("not all of the copy's %d rows are in their tables, which have %d", len(p), len(want))
	}
	return nil
}

func TestCopiesByIDAndByNameAreRightAfterASeekAmongOtherNames(t *testing.T) {
	im := startImporter(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	source, byID, byName := newSource(t, im.store, *seed), placements{}, placements{}
	first, second := source.createFilled(), source.createFilled()
	must(im.api.CreateSubscription(ctx, &fairfeedv1.CreateSubscriptionRequest{Spec: &fairfeedv1.SubscriptionSpec{Name: "shop", Tables: []string{"shop.*"}}}))
	read := func() {
		now := source.now()
		stream := must(im.api.Subscribe(ctx, "shop", client.Options{}))
		defer stream.Close()
		batches := stream.Batches(client.BatchOptions{})
		defer batches.Close()
		for batch := new(client.Batch); batch.Watermark < now; {
			batch = must(batches.Next(ctx))
			byID.apply(batch, func(a, b *fairfeedv1.Table) bool { return a.Id == b.Id })
			byName.apply(batch, func(a, b *fairfeedv1.Table) bool { return a.Name == b.Name })
			stream.Ack(batch.Position)
		}
		check(t, stream.Flush(ctx))
	}
	catchUp := func(after string) {
		read()
		for by, rows := range map[string]placements{"id": byID, "name": byName} {
			if err := rows.compare(source); err != nil {
				t.Fatalf("after %s, by %s: %v", after, by, err)
			}
		}
	}
	seek := func(ts uint64) {
		must(im.api.SeekSubscription(ctx, &fairfeedv1.SeekSubscriptionRequest{Name: "shop", Ts: ts}))
	}
	swap := func() {
		first.name, second.name = second.name, first.name
		source.commit()
	}
	catchUp("the snapshot")

	swap()
	seek(0)
	catchUp("a seek past a swap")

	before := source.now()
	swap()
	catchUp("a swap")
	seek(before)
	catchUp("a seek behind a swap")

	before, name := source.now(), first.name
	first.name = "archive"
	source.commit()
	source.createFilled().name = name
	source.commit()
	catchUp("a rotation")
	seek(before)
	catchUp("a seek behind a rotation")

	second.id, second.partitions = source.newID(), nil
	clear(second.rows)
	source.commit()
	seek(0)
	seek(0)
	catchUp("two seeks past a truncation")

	swap()
	must(im.api.SeekSubscription(ctx, &fairfeedv1.SeekSubscriptionRequest{Name: "shop", Rolling: true}))
	catchUp("a seek with a snapshot past a swap")

	source.tables = slices.DeleteFunc(source.tables, func(t *table) bool { return t == first })
	source.commit()
	between := source.now()
	source.create()
	source.tables[len(source.tables)-1].name = first.name
	source.commit()
	seek(between)
	seek(0)
	read()
	check(t, byID.compare(source))
	testtool.KnownIssue(t, "two-seeks-keep-dropped-rows", byName.compare(source))
}
