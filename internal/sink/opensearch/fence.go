package opensearch

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/keyed"
)

// A version is an epoch and a commit timestamp, and the server takes one number of 63 bits. That is the timestamp plus an offset,
// which rises with each epoch by as far as its stream goes back, and by epochSlack. So every version of an epoch is above those
// of the last, and there is room for a thousand years of such steps.
//
// The offset must last as long as the documents do, so it is in the name of the owner's alias: the sink's, the epoch, the offset and
// a random text. The capitals keep the server from creating an index of that name for a late write.
const (
	aliasPrefix  = "FAIRFEED."
	aliasPattern = aliasPrefix + "%x.%d.%d."
	// epochSlack is how long an epoch's writer may go on after the next has begun.
	epochSlack = time.Hour
)

// index is one that this owner has fenced.
type index struct {
	name, alias   string
	epoch, offset uint64
	// mapped is the last layout whose columns the index was given.
	mapped *layout
}

type description struct {
	Aliases  map[string]struct{}
	Mappings struct {
		Enabled, Dynamic any
		DynamicTemplates []any                                     `json:"dynamic_templates"`
		Source           struct{ Enabled, Includes, Excludes any } `json:"_source"`
		field
	}
	Settings struct {
		Index struct {
			UUID     string
			Shards   int `json:"number_of_shards,string"`
			History  struct{ UUID string }
			Translog struct{ Durability string }
		}
	}
}

type field struct {
	Type       string
	Meta       map[string]string
	Properties map[string]field
}

// find follows a column's name, which the server takes for a path if it has dots. It reports false if the path is blocked or malformed.
func (f field) find(name string) (_ field, ok bool) {
	for step := range strings.SplitSeq(name, ".") {
		if strings.TrimSpace(step) == "" || f.Type != "" && f.Type != "object" {
			return field{}, false
		}
		f = f.Properties[step]
	}
	return f, true
}

func (f field) exists() bool { return f.Type != "" || f.Properties != nil }

// isSinks reports whether the sink has mapped the field.
func (f field) isSinks() bool { return f.Meta["mapped_by"] == "fairfeed" }

// hasOwnRules reports whether the index says how new fields are to be mapped.
func (d description) hasOwnRules() bool {
	return d.Mappings.Dynamic != nil || d.Mappings.DynamicTemplates != nil
}

// clashes reports whether the sink has mapped a column's name for another type. The server would cut a fraction off to fit a long.
func (d description) clashes(c *fairfeedv1.Column) bool {
	present, _ := d.Mappings.find(c.Name)
	return !d.hasOwnRules() && present.isSinks() && present.Type != mappingOf(c)["type"]
}

// Clashes implements keyed.Mapper.
func (s *store) Clashes(ctx context.Context, place string, l keyed.Layout) (bool, error) {
	_, d, err := s.describe(ctx, place)
	if isMissing(err) {
		return false, nil
	}
	if err != nil || !slices.ContainsFunc(l.(*layout).document.Columns, d.clashes) {
		return false, err
	}
	var rows struct{ Count int }
	if err = s.refresh(ctx, "", place); err == nil {
		err = s.Call(ctx, http.MethodPost, url.PathEscape(place)+"/_count?"+fromPrimaries, object{"query": object{"exists": object{"field": versionField}}}, &rows)
	}
	return rows.Count > 0, err
}

func (d description) checkDurable(name string) error {
	if strings.EqualFold(d.Settings.Index.Translog.Durability, "async") {
		return destination.Permanentf("index %s may lose writes that it has confirmed; set its translog.durability to request", name)
	}
	return nil
}

// identity changes when an index is made anew, and when a backup is restored over it.
func (d description) identity() string { return d.Settings.Index.UUID + d.Settings.Index.History.UUID }

// describe also takes an alias of one index, and returns that one's name.
func (s *store) describe(ctx context.Context, place string) (name string, d description, _ error) {
	var all map[string]description
	if err := s.Call(ctx, http.MethodGet, url.PathEscape(place), nil, &all); err != nil {
		return "", d, err
	}
	for name, d = range all {
	}
	if len(all) != 1 {
		return "", d, destination.Permanentf("%s is an alias of %d indexes, and the sink needs one", place, len(all))
	}
	return name, d, d.checkDurable(name)
}

// Begin implements keyed.Beginner.
func (s *store) Begin(start destination.Version) { s.start = start }

// open returns a place's index, fenced for this epoch, and with the columns of a layout. If that is nil, it creates no index.
func (s *store) open(ctx context.Context, place string, l *layout) (index, error) {
	if known, isReady := s.lookUp(place, l); isReady {
		return known, nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	known, isReady := s.lookUp(place, l)
	if isReady {
		return known, nil
	}
	name, d, err := s.describe(ctx, place)
	if isMissing(err) && s.state.Indexes[place] == "" {
		if l == nil {
			return index{}, nil
		}
		if err = s.create(ctx, place, object{}); err == nil {
			name, d, err = s.describe(ctx, place)
		}
	}
	if err == nil && (known.alias == "" || known.epoch != s.start.Epoch) {
		known, err = s.fenceLocked(ctx, place, name, d)
	}
	if err == nil {
		err = s.addMappings(ctx, name, d, l)
	}
	if err != nil {
		return index{}, err
	}
	s.openedMu.Lock()
	defer s.openedMu.Unlock()
	known.mapped = l
	s.opened[place], s.unrefreshed[place] = known, true
	return known, nil
}

// lookUp notes that an index which is ready is about to be written to.
func (s *store) lookUp(place string, l *layout) (_ index, isReady bool) {
	s.openedMu.Lock()
	defer s.openedMu.Unlock()
	known, isOpen := s.opened[place]
	if isReady = isOpen && known.epoch == s.start.Epoch && (l == nil || l == known.mapped); isReady {
		s.unrefreshed[place] = true
	}
	return known, isReady
}

// fenceLocked stores the state between reading the aliases and swapping them. So a former owner fails at the one or the other.
func (s *store) fenceLocked(ctx context.Context, place, name string, d description) (index, error) {
	if known := s.state.Indexes[place]; known != "" && known != d.identity() {
		return index{}, fmt.Errorf("index %s has been replaced, and will be filled again", place)
	}
	sink, next := sha256.Sum256([]byte(s.pattern)), index{name: name, epoch: s.start.Epoch}
	var actions []object
	for alias := range d.Aliases {
		var owner []byte
		var former index
		if _, err := fmt.Sscanf(alias, aliasPattern, &owner, &former.epoch, &former.offset); err != nil {
			continue
		}
		switch {
		case string(owner) != string(sink[:6]):
			return index{}, destination.Permanentf("a sink with another pattern has written to index %s; choose another index, or if that sink is gone, delete this one", name)
		case former.epoch > next.epoch:
			return index{}, destination.Permanentf("index %s has rows of a later epoch, as if from another store; delete it, or choose another", name)
		case former.epoch < next.epoch:
			former.offset += tso.Add(max(next.epoch, s.start.CommitTS), epochSlack) - s.start.CommitTS
		}
		next.offset = max(next.offset, former.offset)
		actions = append(actions, object{"remove": object{"index": name, "alias": alias, "must_exist": true}})
	}
	if len(actions) == 0 {
		if err := s.checkNoOffset(ctx, name); err != nil {
			return index{}, err
		}
	}
	if s.state.Indexes[place] == "" { // A shard that is lost before the next inspection must not pass for the first.
		found, err := s.inspect(ctx, []string{place})
		if err != nil {
			return index{}, err
		}
		s.state.Histories[place] = found[place].history
	}
	s.state.Indexes[place] = d.identity()
	if err := s.storeLocked(ctx); err != nil {
		return index{}, err
	}
	next.alias = fmt.Sprintf(aliasPattern, sink[:6], next.epoch, next.offset) + rand.Text()[:8]
	actions = append(actions, object{"add": object{"index": name, "alias": next.alias}})
	return next, s.Call(ctx, http.MethodPost, "_aliases", object{"actions": actions}, nil)
}

// checkNoOffset is for an index with no alias. If it had the sink's versions, the server might drop each new write as an old one.
func (s *store) checkNoOffset(ctx context.Context, name string) error {
	var found struct {
		Hits struct {
			Hits []struct {
				Version uint64 `json:"_version"`
			}
		}
	}
	query := object{"size": 1, "version": true, "_source": false, "query": object{"exists": object{"field": versionField}}}
	err := s.Call(ctx, http.MethodPost, url.PathEscape(name)+"/_search?"+fromPrimaries, query, &found)
	if err == nil && len(found.Hits.Hits) > 0 && found.Hits.Hits[0].Version > math.MaxUint32 {
		return destination.Permanentf("index %s has lost its alias %s*, without which its versions mean nothing; put that back, or delete the index", name, aliasPrefix)
	}
	return err
}

// addMappings leaves alone the fields that the index has, and all the table's if it has rules of its own for new ones.
func (s *store) addMappings(ctx context.Context, name string, d description, l *layout) error {
	wanted := object{keyField: object{"type": "keyword", "doc_values": false}, versionField: object{"type": "keyword", "doc_values": false}}
	if l != nil && !d.hasOwnRules() {
		for _, c := range l.document.Columns {
			mapping := mappingOf(c)
			present, canExist := d.Mappings.find(c.Name)
			if mapping["meta"] = (object{"mapped_by": "fairfeed"}); d.clashes(c) {
				return destination.Permanentf("index %s has %q as %s, and that column now needs %s, to which no mapping can be changed; "+
					"`update` the sink with a pattern of new indexes, or delete this one and `resume`", name, c.Name, present.Type, mapping["type"])
			}
			if canExist && !present.exists() && !l.leadsThroughColumn(c.Name) { // The server refuses the rows that have a value there.
				wanted[c.Name] = mapping
			}
		}
	}
	for present := range d.Mappings.Properties {
		delete(wanted, present)
	}
	if len(wanted) == 0 {
		return nil
	}
	return s.Call(ctx, http.MethodPut, url.PathEscape(name)+"/_mapping", object{"properties": wanted}, nil)
}
