// Package extras names the workloads that a run can add to its basic one.
// Each draws from sources of its own, so a seed with no extras always plays the same workload.
package extras

import (
	"fmt"
	"slices"
	"strings"
)

// Name is one extra workload. docs/internals/history-check.md describes each.
type Name string

// The extras.
const (
	RKeys       Name = "r-keys"
	Takeovers   Name = "takeovers"
	Imports     Name = "imports"
	Positions   Name = "positions"
	Merges      Name = "merges"
	Pipelined   Name = "pipelined"
	Pessimistic Name = "pessimistic"
	Rolling     Name = "rolling"
	Flapping    Name = "flapping"
	Edits       Name = "edits"
	Batches     Name = "batches"
	Sinks       Name = "sinks"
	Postgres    Name = "postgres"
	Gateway     Name = "gateway"
	HTTP        Name = "http"
	Backups     Name = "backups"
	Moves       Name = "moves"
	Skips       Name = "skips"
	Restores    Name = "restores"
	Etcd        Name = "etcd"
	Tables      Name = "tables"
	Sharing     Name = "sharing"
	Behind      Name = "behind"
	Slow        Name = "slow"
	Overload    Name = "overload"
	Logs        Name = "logs"
)

// Set is some extras. It is a flag.Value.
type Set []Name

// All returns the extras that "all" stands for. It lacks Behind, Slow, Overload and Logs, so that the seeds on record play as they did.
func All() Set {
	return Set{RKeys, Takeovers, Imports, Positions, Merges, Pipelined, Pessimistic, Rolling, Flapping, Edits, Batches, Sinks, Postgres, Gateway, HTTP, Backups, Moves, Skips, Restores, Etcd, Tables, Sharing}
}

// Known returns every extra.
func Known() Set { return append(All(), Behind, Slow, Overload, Logs) }

// Default leaves out the extras that cost most.
func Default() Set {
	return slices.DeleteFunc(All(), Set{Flapping, Edits, Batches, Sinks, Postgres, Skips, Restores, Etcd, Tables}.Has)
}

// Has reports whether the set holds an extra.
func (s Set) Has(name Name) bool { return slices.Contains(s, name) }

func (s Set) String() string {
	if len(s) == 0 {
		return "none"
	}
	var names []string
	for _, name := range s {
		names = append(names, string(name))
	}
	return strings.Join(names, ",")
}

// Set reads a list with commas. Each item is "all", "none", a name, or -name to leave that out.
func (s *Set) Set(text string) error {
	*s = nil
	for item := range strings.SplitSeq(text, ",") {
		switch name, without := strings.CutPrefix(item, "-"); {
		case item == "all":
			*s = append(All(), slices.DeleteFunc(*s, All().Has)...)
		case item == "none":
		case !Known().Has(Name(name)):
			return fmt.Errorf("%q is not all, none, or one of %s", name, Known())
		case without:
			*s = slices.DeleteFunc(*s, Set{Name(name)}.Has)
		default:
			*s = append(*s, Name(name))
		}
	}
	if s.Has(Behind) && !s.Has(Tables) {
		return fmt.Errorf("%s needs %s", Behind, Tables)
	}
	return nil
}
