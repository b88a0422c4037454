package kafka

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

const maxTopicBytes = 249

var illegalInTopic = regexp.MustCompile(`[^A-Za-z0-9._-]`)

// dispatcher says where some tables' records go, as one of TiCDC's does.
type dispatcher struct {
	// matcher is nil for the URI's own topic, which takes every other table.
	matcher *filter.Filter
	topic   string
	partitioning
}

// partitioning says what is hashed. The zero value is the record's key, as by Java's producer. Any other is hashed as by TiCDC.
type partitioning struct {
	// Kind is table, index-value or columns.
	Kind    string   `json:"kind"`
	Index   string   `json:"index,omitempty"`
	Columns []string `json:"columns,omitempty"`
}

// parseDispatchers reads those that are numbered from 1, and puts the URI's own last.
func parseDispatchers(params *destination.Params, path string, isAvro bool) (all []dispatcher) {
	own := dispatcher{topic: path}
	if isAvro {
		own.Kind = "index-value" // Its records' keys have a registry's ids, which may change.
	}
	own.partitioning = parsePartitioning(params, "", own.partitioning)
	for {
		suffix := fmt.Sprint(".", len(all)+1)
		rules := params.List("matcher" + suffix)
		if rules == nil {
			return append(all, own)
		}
		matcher, err := filter.Parse(rules)
		d := dispatcher{matcher, cmp.Or(params.Text("topic"+suffix), path), parsePartitioning(params, suffix, own.partitioning)}
		if err != nil {
			params.Failf("matcher%s: %w", suffix, err)
		} else if !isTopicPattern(d.topic) {
			params.Failf("topic%s %s", suffix, wantedTopic)
		}
		all = append(all, d)
	}
}

func parsePartitioning(params *destination.Params, suffix string, fallback partitioning) partitioning {
	p := partitioning{params.Choice("partition"+suffix, "", "table", "index-value", "columns"), params.Text("index" + suffix), params.List("columns" + suffix)}
	switch {
	case (p.Kind == "columns") != (p.Columns != nil):
		params.Failf("partition%s=columns and columns%[1]s go together", suffix)
	case p.Index != "" && p.Kind != "index-value":
		params.Failf("index%s needs partition%[1]s=index-value", suffix)
	case p.Kind == "":
		return fallback
	}
	return p
}

func (k *kafka) dispatcherOf(table *fairfeedv1.Table) dispatcher {
	return k.dispatchers[slices.IndexFunc(k.dispatchers, func(d dispatcher) bool { return d.matcher == nil || d.matcher.Matches(table.Database, table.Name) })]
}

func (k *kafka) hashesAsTiCDC() bool {
	return slices.ContainsFunc(k.dispatchers, func(d dispatcher) bool { return d.Kind != "" })
}

// withTiCDCsKey puts first the unique key that TiCDC takes in place of a primary one: the first of those with the fewest columns.
func withTiCDCsKey(table *fairfeedv1.Table) *fairfeedv1.Table {
	if first, _ := schema.KeyIndex(table); first == nil || first.Primary {
		return table
	}
	table = proto.CloneOf(table)
	slices.SortStableFunc(table.Indexes, func(a, b *fairfeedv1.Index) int { return cmp.Compare(len(a.Parts), len(b.Parts)) })
	return table
}

// byKey reports whether the table's key is hashed, whichever that is.
func (p partitioning) byKey() bool { return p.Kind == "" || p.Kind == "index-value" && p.Index == "" }

// namesColumns reports whether it is some columns that are hashed, whatever the key.
func (p partitioning) namesColumns() bool { return p.Index != "" || p.Columns != nil }

func (p partitioning) equal(other partitioning) bool {
	return p.Kind == other.Kind && p.Index == other.Index && slices.Equal(p.Columns, other.Columns)
}

// places returns those of the columns that are hashed, or else what the table lacks.
func (p partitioning) places(table *fairfeedv1.Table) (places []int, lacked string) {
	if p.byKey() {
		return schema.KeyColumns(table), ""
	}
	names := p.Columns
	if p.Index != "" {
		at := slices.IndexFunc(table.Indexes, func(index *fairfeedv1.Index) bool { return strings.EqualFold(index.Name, p.Index) })
		if at < 0 {
			return nil, fmt.Sprintf("index %q", p.Index)
		}
		for _, part := range table.Indexes[at].Parts {
			names = append(names, part.Column+part.Expression)
		}
	}
	for _, name := range names {
		place := slices.IndexFunc(table.Columns, func(c *fairfeedv1.Column) bool { return strings.EqualFold(c.Name, name) })
		if place < 0 {
			return nil, fmt.Sprintf("column %q", name)
		}
		places = append(places, place)
	}
	return places, ""
}

const wantedTopic = "must be a topic's name, of up to 249 letters, digits, '.', '_' and '-'; for tables it may have {schema} and {table}"

func isTopicPattern(text string) bool {
	return topicName.MatchString(fillTopic(text, "schema", "table"))
}

func fillTopic(path, database, table string) string {
	return strings.ReplaceAll(strings.ReplaceAll(path, "{schema}", database), "{table}", table)
}

// topicOf names a table's topic as TiCDC does. Tables that get the same name share it.
func (d dispatcher) topicOf(table *fairfeedv1.Table) string {
	name := fillTopic(d.topic, illegalInTopic.ReplaceAllString(table.Database, "_"), illegalInTopic.ReplaceAllString(table.Name, "_"))
	if name == "." || name == ".." {
		return strings.Repeat("_", len(name))
	}
	return name[:min(len(name), maxTopicBytes)]
}

// secondName is for a topic that Kafka refuses, since another's name differs from its own only in '.' and '_'.
func secondName(name string) string {
	suffix := fmt.Sprintf("-%.4x", sha256.Sum256([]byte(name)))
	return name[:min(len(name), maxTopicBytes-len(suffix))] + suffix
}

// registerName has none of the path's text, so that no reader's pattern of topics takes it in.
func registerName(prefix, path string) string {
	return fmt.Sprintf("%stables.%.8x", prefix, sha256.Sum256([]byte(path)))
}
