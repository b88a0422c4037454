package sink

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

// newOwner returns an archive that skips only deletes, and keeps its notes in stored.
func newOwner(t *testing.T, stored *fairfeedv1.ArchiveNotes) *archivist {
	a := &archivist{skips: sinkkind.Skips{Delete: true}, edit: func(edit func(*fairfeedv1.ArchiveNotes)) (*fairfeedv1.ArchiveNotes, error) {
		edit(stored)
		return proto.CloneOf(stored), nil
	}}
	sinktest.Must(t, a.read())
	return a
}

// judged gives each commit to a new owner, and returns the last as that has left it.
func judged(t *testing.T, stored *fairfeedv1.ArchiveNotes, commits ...[]*fairfeedv1.TableChange) (s destination.Schema) {
	for i, changes := range commits {
		s = destination.Schema{TS: uint64(10 * (i + 1)), Changes: changes}
		sinktest.Must(t, newOwner(t, stored).judge(&s))
	}
	return s
}

// commitsOf reads "1a>1b >2a; 1b>": table 1 is renamed while 2 is created, and then 1 is dropped.
func commitsOf(text string) (commits [][]*fairfeedv1.TableChange) {
	table := func(word string) *fairfeedv1.Table {
		if word == "" {
			return nil
		}
		return sinktest.Table(int64(word[0]-'0'), word[1:])
	}
	for commit := range strings.SplitSeq(text, ";") {
		var changes []*fairfeedv1.TableChange
		for _, word := range strings.Fields(commit) {
			before, after, _ := strings.Cut(word, ">")
			c := &fairfeedv1.TableChange{Before: table(before), After: table(after)}
			if c.After == nil {
				c.Removal = fairfeedv1.TableChange_DROP
			}
			changes = append(changes, c)
		}
		commits = append(commits, changes)
	}
	return commits
}

func TestADropCountsUnlessItEndsASwap(t *testing.T) {
	for history, counts := range map[string]bool{
		"1a>":                 true,
		"1a>1old; 1old>":      true,
		"1a>1old; >2a; 1old>": true,
		"1a>1old; >2a; 2a>2older 3next>3a; 1old>":     true,
		"1a>1old 2next>2a; 2a>":                       true,
		"1a>1old 2next>2a; 2a>2bad 1old>1a; 1a>":      true,
		"1a>1old 2next>2a; 1old>":                     false,
		"2next>2A 1a>1old; 1old>":                     false,
		"1a>1old; 2next>2a; 1old>":                    false,
		"1a>1tmp; 2b>2a; 1tmp>1b; 1b>":                false,
		"1a>1old 2next>2a; 1old>3old; 3old>":          false,
		"1a>1old 2next>2a; 2a>2bad 1old>1a; 2bad>":    false,
		"1a>1old 2next>2a; 1old>1older; 2a>; 1older>": false,
	} {
		stored := new(fairfeedv1.ArchiveNotes)
		for _, play := range []string{"first", "again"} {
			if s := judged(t, stored, commitsOf(history)...); (s.Changes[0].Removal == fairfeedv1.TableChange_DROP) != counts {
				t.Errorf("played %s, %q ends with the removal %s", play, history, s.Changes[0].Removal)
			}
		}
	}
	if s := judged(t, &fairfeedv1.ArchiveNotes{ForgottenId: 1}, commitsOf("1a> 2b>")...); s.Changes[0].Removal != 0 || s.Changes[1].Removal == 0 {
		t.Errorf("with the note of table 1 forgotten, the changes are %v", s.Changes)
	}
}

func TestOnlyARepartitioningLeavesFormerIDs(t *testing.T) {
	divided := func(id int64, partitions ...int64) *fairfeedv1.Table {
		table := sinktest.Table(id, "p")
		table.Partitioning = new(fairfeedv1.Partitioning)
		for _, id := range partitions {
			table.Partitioning.Partitions = append(table.Partitioning.Partitions, &fairfeedv1.Partitioning_Partition{Id: id})
		}
		return table
	}
	steps := []*fairfeedv1.Table{sinktest.Table(1, "p"), divided(2, 3, 4), divided(2, 3, 5, 6), divided(2, 7, 5, 6), nil}
	var commits [][]*fairfeedv1.TableChange
	for i, after := range steps[1:] {
		commits = append(commits, []*fairfeedv1.TableChange{{Before: steps[i], After: after}})
	}
	commits[3][0].Removal = fairfeedv1.TableChange_DROP
	// Partition 3 has been exchanged, and is another table now.
	if s := judged(t, new(fairfeedv1.ArchiveNotes), commits...); !slices.Equal(s.FormerIDs[2], []int64{1, 4}) {
		t.Errorf("the former ids are %v", s.FormerIDs)
	}
}

func TestNothingCountsThatRanWhileItsTableWasNotFollowed(t *testing.T) {
	stored := &fairfeedv1.ArchiveNotes{FormerRules: []*fairfeedv1.ArchiveNotes_Rules{
		{UntilTs: 15, Tables: []string{"shop.*"}}, {UntilTs: 25, Tables: []string{"shop.*", "-shop.a"}},
	}}
	p := &pump{archivist: newOwner(t, stored), tables: new(tables), rules: rules{routed: new(filter.Routed)}}
	p.tables.decoder.Store(sinktest.Listing(sinktest.Table(1, "a"), sinktest.Table(2, "b")).Decoder)
	for ts, want := range map[uint64]string{10: "true true", 20: "false true", 30: "true true"} {
		s := destination.Schema{TS: ts, Changes: commitsOf("1a> 2b>")[0]}
		sinktest.Must(t, p.archivist.judge(&s))
		deleteCounts := func(table int64) bool { return !p.skipsDelete(new(sinktest.Row(table, 1, "", ts))) }
		if drops, deletes := fmt.Sprint(s.Changes[0].Removal != 0, s.Changes[1].Removal != 0), fmt.Sprint(deleteCounts(1), deleteCounts(2)); drops != want || deletes != want {
			t.Errorf("at %d the drops count: %s, and the deletes: %s; want %s", ts, drops, deletes, want)
		}
	}
}
