package scenario

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"reflect"
	"slices"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"
)

const maxFileBytes = 16 << 20

// Load reads the file at path and parses it.
func Load(path string, sets ...string) (*Scenario, error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer func() { _ = f.Close() }()
	text, err := io.ReadAll(io.LimitReader(f, maxFileBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxFileBytes {
		return nil, fmt.Errorf("%s: a scenario is limited to %d MiB", path, maxFileBytes>>20)
	}
	s, err := Parse(text, sets...)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return s, nil
}

// Parse returns a valid scenario with its defaults filled in. Each of sets
// overrides one value, as in "store.nodes=300" or "timeline.0.at_s=5".
func Parse(text []byte, sets ...string) (*Scenario, error) {
	var doc yaml.Node
	decoder := yaml.NewDecoder(bytes.NewReader(text))
	if err := decoder.Decode(&doc); errors.Is(err, io.EOF) {
		return nil, errors.New("the scenario is empty")
	} else if err != nil {
		return nil, err
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return nil, errors.New("a file holds one scenario, but this has a second YAML document")
	}
	root := doc.Content[0]
	for _, set := range sets {
		if err := override(root, set); err != nil {
			return nil, fmt.Errorf("--set %s: %w", set, err)
		}
	}
	s := defaults()
	if err := root.Decode(s); err != nil {
		return nil, err
	}
	if err := inspect(root, reflect.ValueOf(s).Elem()); err != nil {
		return nil, err
	}
	s.complete()
	if err := s.validate(); err != nil {
		return nil, err
	}
	return s, nil
}

func override(node *yaml.Node, set string) error {
	path, text, ok := strings.Cut(set, "=")
	if !ok || text == "" {
		return errors.New("expected FIELD=VALUE")
	}
	var value yaml.Node
	if err := yaml.Unmarshal([]byte(text), &value); err != nil {
		return err
	}
	if len(value.Content) == 0 {
		return errors.New("the value is empty")
	}
	for step := range strings.SplitSeq(strings.NewReplacer("[", ".", "]", "").Replace(path), ".") {
		var err error
		if node, err = child(node, step); err != nil {
			return err
		}
	}
	*node = *value.Content[0]
	forgetLines(node)
	return nil
}

// child finds a field or list item, adding a missing field or the next item.
func child(node *yaml.Node, step string) (*yaml.Node, error) {
	added := &yaml.Node{Kind: yaml.MappingNode}
	switch node.Kind {
	case yaml.MappingNode:
		for i := 0; i < len(node.Content); i += 2 {
			if node.Content[i].Value == step {
				return node.Content[i+1], nil
			}
		}
		node.Content = append(node.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: step}, added)
		return added, nil
	case yaml.SequenceNode:
		i, err := strconv.Atoi(step)
		if err != nil || i < 0 || i > len(node.Content) {
			return nil, fmt.Errorf("%q is not an index of a list of %d", step, len(node.Content))
		}
		if i == len(node.Content) {
			node.Content = append(node.Content, added)
		}
		return node.Content[i], nil
	default:
		return nil, fmt.Errorf("a plain value has no field %q", step)
	}
}

func forgetLines(node *yaml.Node) {
	node.Line = 0
	for _, c := range node.Content {
		forgetLines(c)
	}
}

func where(line int) string {
	if line == 0 {
		return "--set"
	}
	return fmt.Sprintf("line %d", line)
}

// inspect walks a node beside the value decoded from it. It refuses unknown
// and missing fields and negative numbers, and records each entry's line.
func inspect(node *yaml.Node, v reflect.Value) error {
	switch {
	case node.Kind == yaml.AliasNode:
		return inspect(node.Alias, v)
	case node.Kind == yaml.SequenceNode:
		for i, item := range node.Content {
			if item.ShortTag() == "!!null" {
				return fmt.Errorf("%s: empty list item", where(item.Line))
			}
			if err := inspect(item, v.Index(i)); err != nil {
				return err
			}
		}
	case node.Kind == yaml.MappingNode:
		return inspectFields(node, v)
	case v.CanInt() && v.Int() < 0, v.CanFloat() && (v.Float() < 0 || v.Float() > 1e12 || v.Float() != v.Float()):
		return fmt.Errorf("%s: %s is not a number from 0 to 1e12", where(node.Line), node.Value)
	}
	return nil
}

// fields names, separated by spaces, the fields that an entry takes.
type fields struct{ required, optional string }

func inspectFields(node *yaml.Node, v reflect.Value) error {
	known := map[string]reflect.Value{}
	for _, f := range reflect.VisibleFields(v.Type()) {
		if tag := f.Tag.Get("yaml"); f.Name == "Line" {
			v.FieldByIndex(f.Index).SetInt(int64(node.Line))
		} else if !f.Anonymous {
			known[tag] = v.FieldByIndex(f.Index)
		}
	}
	kind, takes, err := fieldsOf(v.Interface())
	if err != nil {
		return fmt.Errorf("%s: %w", where(node.Line), err)
	}
	missing := strings.Fields(takes.required)
	allowed := strings.Fields(takes.required + " " + takes.optional)
	for i := 0; i < len(node.Content); i += 2 {
		key := node.Content[i]
		field, ok := known[key.Value]
		if !ok {
			return fmt.Errorf("%s: unknown field %q", where(key.Line), key.Value)
		}
		if kind != "" && !slices.Contains(allowed, key.Value) {
			return fmt.Errorf("%s: %s takes no field %q", where(key.Line), kind, key.Value)
		}
		missing = slices.DeleteFunc(missing, func(name string) bool { return name == key.Value })
		if err := inspect(node.Content[i+1], field); err != nil {
			return err
		}
	}
	if len(missing) > 0 {
		return fmt.Errorf("%s: %s needs %s", where(node.Line), kind, strings.Join(missing, " and "))
	}
	return nil
}

// fieldsOf returns the kind of an event or check and its fields. Other
// entries have no kind, and take every field of their type.
func fieldsOf(entry any) (string, fields, error) {
	switch e := entry.(type) {
	case Event:
		f, ok := eventFields[e.Do]
		if !ok {
			return "", f, fmt.Errorf("unknown event %q", e.Do)
		}
		return e.Do, fields{"at_s do " + f.required, "over_s every_s times " + f.optional}, nil
	case Check:
		f, ok := checkFields[e.Check]
		if !ok {
			return "", f, fmt.Errorf("unknown check %q", e.Check)
		}
		return e.Check, fields{"check basis " + f.required, f.optional}, nil
	}
	return "", fields{}, nil
}

func defaults() *Scenario {
	return &Scenario{
		Name:  "unnamed",
		Drain: 15,
		Store: Store{
			ResolvedInterval: 200, ScanSlotsPerNode: 6, ScanQueueLimit: 10_000,
			InitialSetup: 50, CatchupSetup: 2, ScanMiBPerSlot: 21, SendQuotaMiB: 512,
			HistoryRetention: 60, HistoryHold: 600, Handoff: 50, Failover: 3, RoutingStale: 200, SafeTSInterval: 20,
			Quirks: defaultQuirks(),
		},
		Pullers: Pullers{Count: 1, MemoryGiB: 1, DiskGiB: 1, Limits: Limits{LinkQueue: 20}},
	}
}

// complete fills in the defaults of list entries and those that depend on other fields.
func (s *Scenario) complete() {
	s.WallLimit = cmp.Or(s.WallLimit, s.Duration+s.Drain+120)
	slices.SortStableFunc(s.Store.Data, func(a, b Data) int { return cmp.Compare(a.Range[0], b.Range[0]) })
	slices.SortStableFunc(s.Store.Placement, func(a, b Placement) int { return cmp.Compare(a.Range[0], b.Range[0]) })
	for i := range s.Writes {
		s.Writes[i].TxnRows = cmp.Or(s.Writes[i].TxnRows, 1)
	}
	for i := range s.Subscriptions {
		s.Subscriptions[i].Cover = cmp.Or(s.Subscriptions[i].Cover, 1)
	}
	for i := range s.Timeline {
		e := &s.Timeline[i]
		e.Times = cmp.Or(e.Times, 1)
		switch e.Do {
		case CreateSubscription:
			e.Start, e.Cover = cmp.Or(e.Start, StartSnapshot), cmp.Or(e.Cover, 1)
		case Transaction:
			e.Outcome = cmp.Or(e.Outcome, "commit")
		case Split, Merge:
			e.Parts = cmp.Or(e.Parts, 2)
		case RepeatCommit, InvertCommits:
			e.Shards = cmp.Or(e.Shards, 1)
		case Partition:
			e.Direction = cmp.Or(e.Direction, "both")
		case RestartPuller:
			e.Disk = cmp.Or(e.Disk, "kept")
		}
	}
	for i := range s.Pass {
		c := &s.Pass[i]
		c.Stat = cmp.Or(c.Stat, "p99")
		c.Window = cmp.Or(c.Window, [2]Seconds{0, s.Duration})
		if c.Subs == nil && strings.Contains(checkFields[c.Check].optional, "subs") {
			c.Subs = Selector{"all"}
		}
	}
}
