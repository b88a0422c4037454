package keyed

import (
	"context"
	"encoding/json"
	"slices"
	"strconv"
	"strings"

	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// The state is a stored format, which docs/internals/sinks.md describes. Each entry is JSON. Only what
// has changed is saved, so a flush costs the same however many tables there are.
const (
	format = 1

	// A physical id follows tablePrefix, and a place the others.
	tablePrefix, sweepsPrefix, holdingPrefix = "table/", "sweeps/", "holding/"

	progressEntry = "progress"

	entriesPerSave = 500
)

type state struct {
	// claim is OwnerEntry as it is stored.
	claim    []byte
	owner    owner
	progress progress
	entries  map[int64]tableEntry
	// sweeps has, by place, those that have yet to be made.
	sweeps map[string][]*sweep
	// spoiled has the places whose rows must all be replaced. The next list sees to that.
	spoiled map[string]bool
	// holdings has an archive's by place, and homes those places by their tables' ids.
	holdings map[string]*holding
	homes    map[int64]string
}

type owner struct {
	Format         int    `json:"format"`
	StoreID        uint64 `json:"store_id,string"`
	Subscription   string `json:"subscription"`
	SubscriptionID uint64 `json:"subscription_id,string"`
	Session        uint64 `json:"session,string"`
	// Skips has what the destination skips, if it is an archive.
	Skips []string `json:"skips,omitempty"`
}

type progress struct {
	SubscriptionID uint64 `json:"subscription_id,string"`
	Generation     uint64 `json:"generation"`
	Position       []byte `json:"position"`
	ResumeTS       uint64 `json:"resume_ts,string"`
	// Epoch is the latest of which the destination may have rows. The position may be of an earlier one.
	Epoch uint64 `json:"epoch,string,omitempty"`
	// AheadTS is how far the tables may have come. The copy is not whole until the stream is there too.
	AheadTS uint64 `json:"ahead_ts,string"`
	// HasHoldings says that the last owner has kept an archive's up. One of release 5f0f7990 leaves them as they were.
	HasHoldings bool `json:"has_holdings,omitempty"`
	// WrittenTS is above every row of Epoch that the destination may have.
	WrittenTS uint64 `json:"written_ts,string,omitempty"`
	// DeletedTS, unless 0, says that a Forgetful store may have had the deletes of DeletedEpoch up to there.
	DeletedEpoch uint64 `json:"deleted_epoch,string,omitempty"`
	DeletedTS    uint64 `json:"deleted_ts,string,omitempty"`
}

func (p progress) holdings() destination.Holdings {
	return destination.Holdings{Positions: map[int][]byte{0: p.Position}, Together: true}
}

type tableEntry struct {
	addressed.Entry
	Place string `json:"place"`
}

// load fails for the state of another store, whose tables may have the same names and ids.
func load(ctx context.Context, store Store, storeID uint64) (state, error) {
	stored, err := store.Load(ctx)
	s := state{
		claim: stored[OwnerEntry], entries: map[int64]tableEntry{}, sweeps: map[string][]*sweep{}, spoiled: map[string]bool{},
		holdings: map[string]*holding{}, homes: map[int64]string{},
	}
	switch {
	case err != nil || s.claim == nil:
		return s, err
	case json.Unmarshal(s.claim, &s.owner) != nil || s.owner.Format != format:
		return s, destination.Permanentf("the sink's state there is of a later release or another program")
	case s.owner.StoreID != storeID:
		return s, destination.Permanentf("it has the rows of another store, whose cluster id is %d; choose another place for this sink", s.owner.StoreID)
	}
	for name, value := range stored {
		if err := s.read(name, value); err != nil {
			return s, destination.Permanentf("the entry %.200q of the sink's state cannot be read: %w; delete the state, and the sink reloads", name, err)
		}
	}
	return s, nil
}

func (s *state) read(name string, value []byte) error {
	if place, found := strings.CutPrefix(name, sweepsPrefix); found {
		var list []*sweep
		err := json.Unmarshal(value, &list)
		s.sweeps[place] = slices.DeleteFunc(list, func(s *sweep) bool { return s == nil })
		return err
	}
	if place, found := strings.CutPrefix(name, holdingPrefix); found {
		h := new(holding)
		err := json.Unmarshal(value, h)
		if s.holdings[place] = h; h.TableID != 0 {
			s.homes[h.TableID] = place
		}
		return err
	}
	if place, found := strings.CutPrefix(name, SpoiledPrefix); found {
		s.spoiled[place] = true
	}
	if digits, found := strings.CutPrefix(name, tablePrefix); found {
		var entry tableEntry
		id, err := strconv.ParseInt(digits, 10, 64)
		if err == nil {
			err = json.Unmarshal(value, &entry)
		}
		s.entries[id] = entry
		return err
	}
	if name == progressEntry {
		return json.Unmarshal(value, &s.progress)
	}
	return nil
}

// PlacesOfTables returns the places that have a table, going by the entries that a Store has been given.
func PlacesOfTables(entries map[string]string) (map[string]bool, error) {
	places := map[string]bool{}
	for name, value := range entries {
		if strings.HasPrefix(name, tablePrefix) {
			var entry tableEntry
			if err := json.Unmarshal([]byte(value), &entry); err != nil {
				return nil, err
			}
			places[entry.Place] = true
		}
	}
	return places, nil
}

func entryOf(name string, value any, exists bool) Entry {
	entry := Entry{Name: name}
	if exists {
		entry.Value, _ = json.Marshal(value) // It has only text, bytes and numbers.
	}
	return entry
}

func spoiling(place string) Entry { return Entry{SpoiledPrefix + place, []byte(SpoiledValue)} }

// save stores what has changed. A crash may cut it short, so a sweep goes before the removal of the entry that it stands in for.
func (w *Writer) save() error {
	var entries []Entry
	for place := range w.unsavedPlaces {
		entries = append(entries, entryOf(sweepsPrefix+place, w.sweeps[place], len(w.sweeps[place]) > 0))
	}
	for id := range w.unsavedIDs {
		entry, exists := w.entries[id]
		entries = append(entries, entryOf(tablePrefix+strconv.FormatInt(id, 10), entry, exists))
	}
	for place := range w.unsavedHoldings {
		entries = append(entries, entryOf(holdingPrefix+place, w.holdings[place], w.holdings[place] != nil))
	}
	for _, place := range w.mended {
		entries = append(entries, Entry{Name: SpoiledPrefix + place})
	}
	w.mended = nil
	clear(w.unsavedPlaces)
	clear(w.unsavedIDs)
	clear(w.unsavedHoldings)
	for some := range slices.Chunk(append(entries, entryOf(progressEntry, w.progress, true)), entriesPerSave) {
		if err := w.store.Save(w.ctx, some); err != nil {
			return err
		}
	}
	return nil
}
