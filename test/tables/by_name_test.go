package tables

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// placements has the table in which a copy keeps each row.
type placements map[string]*fairfeedv1.Table

func sameID(a, b *fairfeedv1.Table) bool { return a.Id == b.Id }

func sameName(a, b *fairfeedv1.Table) bool { return a.Database == b.Database && a.Name == b.Name }

// matching says how a copy finds its tables, and whether it clears rows by their keys or by the tables that it keeps them in.
type matching struct {
	same   func(a, b *fairfeedv1.Table) bool
	byKeys bool
}

var matchings = map[string]matching{"id": {sameID, true}, "name and key": {sameName, true}, "name alone": {sameName, false}}

// placer keeps a copy of each matching.
type placer map[string]placements

func newPlacer() placer {
	p := placer{}
	for by := range matchings {
		p[by] = placements{}
	}
	return p
}

func (p placer) apply(batch *client.Batch) {
	for by, rows := range p {
		rows.apply(batch, matchings[by])
	}
}

func (p placer) compare(s *source, rules chosenRules) (err error) {
	for by, rows := range p {
		if wrong := rows.compare(s, rules); wrong != nil {
			err = errors.Join(err, fmt.Errorf("by %s: %w", by, wrong))
		}
	}
	return err
}

func (p placements) apply(batch *client.Batch, m matching) {
	for key, kept := range p {
		if batch.Keys != nil && !batch.Keys.Contains([]byte(key)) {
			continue
		}
		i := slices.IndexFunc(batch.Tables, func(listed *fairfeedv1.Table) bool { return m.same(listed, kept) })
		if i >= 0 {
			kept = batch.Tables[i]
		}
		_, id := schema.PrefixOf([]byte(key))
		clears := func(keys client.Keys) bool {
			if !m.byKeys && kept.Partitioning == nil { // Any copy must know its rows' partitions, to empty one.
				return keys.Contains([]byte(rowKey([2]int64{kept.Id, 0})))
			}
			return keys.Contains([]byte(key))
		}
		goes := batch.Tables != nil && i < 0 || slices.ContainsFunc(batch.Clear, clears)
		if j := slices.IndexFunc(batch.TableChanges, func(c *fairfeedv1.TableChange) bool { return c.Before != nil && m.same(c.Before, kept) }); j >= 0 {
			change := batch.TableChanges[j]
			kept, goes = change.After, goes || change.Emptied || slices.Contains(change.EmptiedPartitions, id)
		}
		if p[key] = kept; goes {
			delete(p, key)
		}
	}
	for row, err := range batch.Rows() {
		if p[string(must(row, err).Key)] = row.Table; row.Op == fairfeedv1.Row_DELETE {
			delete(p, string(row.Key))
		}
	}
}

func (p placements) compare(s *source, rules chosenRules) error {
	want, got := make(map[string]string), make(map[string]string)
	for _, t := range s.tables {
		for at := range t.rows {
			if rules.follows[t.database] && at[1] >= rules.lowestKey && slices.Contains(t.physical(), at[0]) {
				want[rowKey(at)] = t.name
			}
		}
	}
	for key, kept := range p {
		got[key] = kept.Name
	}
	for _, key := range slices.AppendSeq(slices.Collect(maps.Keys(want)), maps.Keys(got)) {
		if _, id := schema.PrefixOf([]byte(key)); got[key] != want[key] {
			return fmt.Errorf("a row of id %d is in the table %q, and belongs in %q", id, got[key], want[key])
		}
	}
	return nil
}

func TestCopiesByIDAndByNameAreRightAfterASeekAmongOtherNames(t *testing.T) {
	im := startImporter(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	source, copies := newSource(t, im.store, *seed), newPlacer()
	first, second := source.createFilled(), source.createFilled()
	must(im.api.CreateSubscription(ctx, &fairfeedv1.CreateSubscriptionRequest{Spec: &fairfeedv1.SubscriptionSpec{Name: "shop", Tables: []string{"shop.*"}, Renames: dropRenamed}}))
	read := func() {
		now := source.now()
		stream := must(im.api.Subscribe(ctx, "shop", client.Options{}))
		defer stream.Close()
		batches := stream.Batches(client.BatchOptions{})
		defer batches.Close()
		for batch := new(client.Batch); batch.Watermark < now; {
			batch = must(batches.Next(ctx))
			copies.apply(batch)
			stream.Ack(batch.Position)
		}
		check(t, stream.Flush(ctx))
	}
	catchUp := func(after string) {
		read()
		if err := copies.compare(source, chosenRules{follows: [3]bool{shop: true}}); err != nil {
			t.Fatalf("after %s: %v", after, err)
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

	succeed := func(name string) {
		source.create()
		first = source.tables[len(source.tables)-1]
		first.name, first.partitions = name, nil
		source.commit()
	}
	drop := func() {
		source.tables = slices.DeleteFunc(source.tables, func(t *table) bool { return t == first })
		source.commit()
	}
	drop()
	between := source.now()
	succeed(first.name)
	seek(between)
	seek(0)
	catchUp("two seeks past a drop and a create")

	for what, vacate := range map[string]func(){"drop": drop, "rename": func() { first.name = "former"; source.commit() }} {
		source.fill(first)
		catchUp("new rows")
		name := first.name
		vacate()
		seek(0)
		seek(0)
		succeed(name)
		seek(0)
		catchUp("seeks past a " + what + ", and a later one past a create")
	}
}

func TestCopiesThatAreAheadOfTheirPositionAreRightAfterASwap(t *testing.T) {
	t.Parallel()
	lab := startLab(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	source := newSource(t, lab.store, *seed)
	first, second := source.createFilled(), source.createFilled()
	// Each has the copy apply the swap, and then resume from before it.
	for number, way := range []struct {
		name    string
		parts   uint32
		overrun func(o *operator) error
	}{
		{"an unacknowledged read", 1, func(o *operator) error {
			o.stored, o.byEpoch = map[uint32][]byte{}, map[[2]uint64][]byte{} // It acknowledges nothing, and then loses these.
			defer func() { o.stored, o.byEpoch = nil, nil }()
			return o.read(0, source.now(), true, false)
		}},
		{"an import", 1, func(o *operator) error { return errors.Join(o.catchUp(), o.exportOrImport()) }},
		{"a change of parts", 2, func(o *operator) error { return errors.Join(o.read(0, source.now(), true, true), o.divide(3, true)) }},
	} {
		t.Run(way.name, func(t *testing.T) {
			o := newOperatorOf(ctx, lab, source, number, false, &fairfeedv1.SubscriptionSpec{Parts: way.parts, CopyByName: way.parts == 1})
			o.placer = newPlacer()
			check(t, o.catchUp())
			check(t, o.exportOrImport())
			first.name, second.name = second.name, first.name
			source.commit()
			check(t, way.overrun(o))
			for part := range o.parts {
				check(t, o.read(part, source.now(), true, true))
			}
			check(t, o.copy.compare(source, o.rules, nil))
			if check(t, o.placer["id"].compare(source, o.rules)); way.parts == 1 {
				check(t, o.placer.compare(source, o.rules))
			}
		})
	}
	lab.expect(t, `! fairfeed subscription create named --table 'shop.*' --copy-by-name --parts 2`, "one part")
	lab.expect(t, `fairfeed subscription create named --table 'shop.*' --copy-by-name; fairfeed subscription describe named`, "Copy by name")
	lab.expect(t, `! fairfeed subscription change named --parts 2 --force`, "one part")
}
