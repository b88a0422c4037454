package addressed

import (
	"maps"
	"slices"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// Entry says that a destination may have rows of a physical id. Its JSON is stored.
type Entry struct {
	Name
	Address string `json:"address"`
	// TS is where the stream was when the id got that address.
	TS             uint64  `json:"ts,string"`
	Subscription   string  `json:"subscription"`
	SubscriptionID uint64  `json:"subscription_id,string"`
	LeftOut        LeftOut `json:"left_out,omitzero"`
}

func (e Entry) common() Entry { return e }

// Tables has a stream's present tables. T embeds a *Table, and E an Entry.
type Tables[T interface{ described() *Table }, E interface{ common() Entry }] struct {
	Part destination.Part
	// Extend adds what the sink needs to a table, or says why it cannot be written.
	Extend func(*Table) (T, error)

	// ByID is by physical id, and TS is when those took effect.
	ByID map[int64]T
	TS   uint64
	// strangers has, by name, the ids that other subscriptions have left, and that this one does not follow.
	strangers map[Name][]int64
	// lost has the ids whose rows the last step takes even from an archive.
	lost map[int64]bool
}

// Step is a list of tables or a schema change, by physical ids.
type Step struct {
	// Defined has those that have come, or got another address. Each needs an entry.
	Defined []int64
	emptied []int64
	isList  bool
}

// Take makes the tables of s the present ones.
func (t *Tables[T, E]) Take(s destination.Schema) (Step, error) {
	step, changes := Step{isList: s.Listed != nil}, s.Changes
	if t.TS = s.TS; step.isList {
		t.ByID, t.strangers = map[int64]T{}, map[Name][]int64{}
	}
	for _, listed := range s.Listed {
		changes = append(changes, &fairfeedv1.TableChange{After: listed})
	}
	addresses := map[int64]string{}
	t.lost = map[int64]bool{}
	for _, change := range changes {
		for _, id := range schema.PhysicalIDs(change.Before) {
			if former, known := t.ByID[id]; known {
				addresses[id] = former.described().Address
			}
			delete(t.ByID, id)
		}
		for _, id := range schema.Emptied(change) {
			t.lost[id] = !t.Part.Keeps(change)
		}
		if !change.Overwritten {
			step.emptied = append(append(step.emptied, schema.Emptied(change)...), schema.Scanned(change)...)
		}
	}
	for _, id := range step.emptied {
		delete(addresses, id)
	}
	for _, change := range changes {
		if change.After == nil {
			continue
		}
		table, err := t.Extend(Describe(change.After))
		if err != nil {
			return step, err
		}
		for _, id := range schema.PhysicalIDs(change.After) {
			if t.ByID[id] = table; addresses[id] != table.described().Address {
				step.Defined = append(step.Defined, id)
			}
		}
	}
	return step, nil
}

// IsNeutral reports whether a schema change leaves every id its rows and its address, so that a copy need only take the definitions.
func IsNeutral(changes []*fairfeedv1.TableChange) bool {
	return len(changes) > 0 && !slices.ContainsFunc(changes, func(c *fairfeedv1.TableChange) bool {
		return c.Before == nil || c.After == nil || c.Snapshot || len(schema.Emptied(c)) > 0 ||
			!slices.Equal(schema.PhysicalIDs(c.Before), schema.PhysicalIDs(c.After)) || schema.Address(c.Before) != schema.Address(c.After)
	})
}

// Of returns the table of a key in the store.
func (t *Tables[T, E]) Of(key []byte) (T, error) {
	table, found := t.ByID[IDOf(key)]
	if !found {
		return table, destination.Permanentf("key hex:%.128x is in none of the stream's tables", key)
	}
	return table, nil
}

// Within returns, in order, the present ids that have some of a set of keys.
func (t *Tables[T, E]) Within(set keys.Set) []int64 {
	return Within(slices.Sorted(maps.Keys(t.ByID)), set)
}

// Within returns those of ids that have some of a set of keys.
func Within(ids []int64, set keys.Set) []int64 {
	return slices.DeleteFunc(slices.Clone(ids), func(id int64) bool { return !set.Overlaps(row.Range(id)) })
}

// Vacated returns, in order, the ids whose rows and entries must go at a step: those that it empties, those that have rows under
// another address, and those that others have left under a name that it takes. A list also takes away the ids that it lacks,
// whatever has happened since the entries were stored, but not those of a subscription with another name.
func (t *Tables[T, E]) Vacated(step Step, entries map[int64]E) []int64 {
	ids := slices.Clone(step.emptied)
	if step.isList {
		ids = t.findUnlisted(entries)
	}
	for _, id := range step.Defined {
		table := t.ByID[id].described()
		for _, stranger := range t.strangers[table.FullName()] {
			if !t.has(stranger) {
				ids = append(ids, stranger)
			}
		}
		if delete(t.strangers, table.FullName()); entries[id].common().Address != table.Address {
			ids = append(ids, id)
		}
	}
	return slices.DeleteFunc(slices.Compact(slices.Sorted(slices.Values(ids))), func(id int64) bool {
		_, known := entries[id]
		return !known
	})
}

// Spares reports whether the copy is an archive that keeps the rows of an id that the last step vacates. Its entry goes all the same.
func (t *Tables[T, E]) Spares(id int64) bool { return t.Part.Skips.Any() && !t.lost[id] }

func (t *Tables[T, E]) has(id int64) bool {
	_, found := t.ByID[id]
	return found
}

func (t *Tables[T, E]) findUnlisted(entries map[int64]E) (ids []int64) {
	for id, stored := range entries {
		switch entry := stored.common(); {
		case t.has(id):
		case entry.Subscription == t.Part.Name:
			ids = append(ids, id)
		default:
			t.strangers[entry.Name] = append(t.strangers[entry.Name], id)
		}
	}
	return ids
}

// Strangers returns the ids whose rows other subscriptions have left, and that stay.
func (t *Tables[T, E]) Strangers() []int64 {
	return slices.Concat(slices.Collect(maps.Values(t.strangers))...)
}

// Refills takes the ids that a list vacates, and returns those whose rows must take their place. A schema change
// or a clear brings its own rows, but no scan is sure to follow these. So they must be secured before any row goes.
func (t *Tables[T, E]) Refills(vacated []int64, entries map[int64]E) (ids []int64) {
	inherited := map[Name]bool{}
	for _, id := range vacated {
		switch entry := entries[id].common(); {
		case t.has(id):
			ids = append(ids, id)
		case entry.SubscriptionID != t.Part.ID:
			inherited[entry.Name] = true
		}
	}
	// No catalog knows what has happened between two subscriptions. A reorganization may have given the same rows other ids.
	for id, table := range t.ByID {
		if _, known := entries[id]; !known && inherited[table.described().FullName()] {
			ids = append(ids, id)
		}
	}
	return ids
}

// IsAhead reports whether an entry was made later than where the stream is, which may then be about to make it again.
func (t *Tables[T, E]) IsAhead(entry Entry) bool {
	return entry.SubscriptionID == t.Part.ID && entry.TS > t.TS
}

// Enter makes an entry that of a defined id, and this subscription's. It reports whether the entry must be stored.
func (t *Tables[T, E]) Enter(id int64, entry *Entry) (changed bool) {
	if entry.Address != "" && entry.SubscriptionID == t.Part.ID {
		return false
	}
	table := t.ByID[id].described()
	entry.Name, entry.Address, entry.TS = table.FullName(), table.Address, t.TS
	entry.Subscription, entry.SubscriptionID = t.Part.Name, t.Part.ID
	return true
}
