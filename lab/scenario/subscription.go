package scenario

import (
	"fmt"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"
)

// Subscription describes one subscription, or with Count a group of them.
type Subscription struct {
	ID          string  `yaml:"id"`
	Range       Range   `yaml:"range"`
	ByName      bool    `yaml:"by_name"`
	Count       int     `yaml:"count"`
	Stride      float64 `yaml:"stride"`
	MaxRowsPerS float64 `yaml:"max_rows_per_s"`
	Pieces      int     `yaml:"pieces"`
	Cover       float64 `yaml:"cover"`
	Parts       int     `yaml:"parts"`
	Via         string  `yaml:"via"`
	Priority    string  `yaml:"priority"`
	KeysOnly    bool    `yaml:"keys_only"`
	Line        int     `yaml:"-"`
}

// The values of Via. With either, the consumer uses plain gRPC.
const (
	// ViaGateway reads through one puller.
	ViaGateway = "gateway"
	// ViaSidecar reads through a `fairfeed gateway` that runs beside the consumer.
	ViaSidecar = "sidecar"
)

// Member is a single subscription.
type Member struct {
	ID string
	// Group is the id that the file gave; it equals ID outside a group.
	Group string
	// Ranges are sorted and disjoint.
	Ranges           []Range
	MaxRowsPerS      float64
	Parts            int
	Gateway, Sidecar bool
	Priority         string
	KeysOnly         bool
	// ByName is whether it follows, in place of those keys, the tables that begin in Ranges.
	ByName bool
}

// Members expands groups and pieces.
func (s Subscription) Members() []Member {
	members := make([]Member, max(s.Count, 1))
	for i := range members {
		m := Member{ID: s.ID, Group: s.ID, MaxRowsPerS: s.MaxRowsPerS, Parts: max(s.Parts, 1), Gateway: s.Via == ViaGateway, Sidecar: s.Via == ViaSidecar, ByName: s.ByName}
		m.Priority, m.KeysOnly = s.Priority, s.KeysOnly
		if s.Count > 0 {
			m.ID = fmt.Sprintf("%s-%d", s.ID, i)
		}
		start := s.Range[0] + float64(i)*s.Stride
		m.Ranges = []Range{{start, s.Range[1] + float64(i)*s.Stride}}
		if s.Pieces > 0 {
			m.Ranges = make([]Range, s.Pieces)
			width := s.Range.Width() / float64(s.Pieces)
			for p := range m.Ranges {
				m.Ranges[p] = Range{start + float64(p)*width, start + (float64(p)+s.Cover)*width}
			}
		}
		members[i] = m
	}
	return members
}

// Selector is the value of a subs field: ids, group ids, "standing" or "all".
type Selector []string

// UnmarshalYAML accepts a single word as well as a list.
func (s *Selector) UnmarshalYAML(node *yaml.Node) error {
	if node.Kind == yaml.ScalarNode {
		*s = Selector{node.Value}
		return nil
	}
	return node.Decode((*[]string)(s))
}

// Matches reports whether s selects m, which is standing if it exists at time 0.
func (s Selector) Matches(m Member, standing bool) bool {
	return slices.ContainsFunc(s, func(name string) bool {
		return name == "all" || name == "standing" && standing || name == m.ID || name == m.Group
	})
}

func (s Selector) String() string { return strings.Join(s, ",") }
