package view

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

// past is random DDLs of tables that look alike. The one of index i is at i+1.
type past struct {
	*rand.Rand
	tables []map[string]*fairfeedv1.Table
	steps  []Step
	lastID int64
	// outside is a name that no rules follow, or empty.
	outside string
}

var pastNames = strings.Fields("a b c d e f")

func newPast(seed uint64, length int) *past {
	p, first := &past{Rand: rand.New(rand.NewPCG(seed, 0))}, make(map[string]*fairfeedv1.Table)
	for _, name := range pastNames[:4] {
		first[name] = p.create(name)
	}
	if seed%2 == 1 {
		p.outside = pastNames[3]
	}
	p.tables, p.steps = append(p.tables, first), append(p.steps, Step{TS: 1})
	for len(p.steps) < length {
		if changes := p.ddl(p.name(), p.name()); changes != nil {
			tables := maps.Clone(p.tables[len(p.tables)-1])
			for _, c := range changes {
				delete(tables, c.Before.GetName())
			}
			for _, c := range changes {
				if c.After != nil {
					tables[c.After.Name] = c.After
				}
			}
			p.tables, p.steps = append(p.tables, tables), append(p.steps, Step{TS: uint64(len(p.steps) + 1), Changes: changes})
		}
	}
	return p
}

func (p *past) name() string { return pastNames[p.IntN(len(pastNames))] }

func (p *past) id() int64 {
	p.lastID++
	return p.lastID
}

func (p *past) create(name string) *fairfeedv1.Table {
	table := tablesOf(fmt.Sprint(p.id(), " ", name, " id g s u"))[0]
	if p.IntN(3) == 0 {
		table.Partitioning = &fairfeedv1.Partitioning{Partitions: []*fairfeedv1.Partitioning_Partition{{Id: p.id()}}}
	}
	return table
}

// ddl returns nil if the one that it has picked does not suit those names.
func (p *past) ddl(name, otherName string) []*fairfeedv1.TableChange {
	tables := p.tables[len(p.tables)-1]
	one, other := &fairfeedv1.TableChange{Before: tables[name], After: proto.CloneOf(tables[name])}, &fairfeedv1.TableChange{Before: tables[otherName], After: proto.CloneOf(tables[otherName])}
	switch kind := p.IntN(9); {
	case one.Before == nil && kind < 4:
		one.After = p.create(name)
	case one.Before == nil || name == otherName:
		return nil
	case kind == 0:
		one.After = nil
	case kind == 1:
		one.After.Id = p.id()
	case kind == 2:
		n := len(one.After.Columns)
		one.After.Columns = append(one.After.Columns, &fairfeedv1.Column{Id: int64(n + 1), Name: fmt.Sprint("c", p.id()), Position: uint32(n), Type: fairfeedv1.Column_INT})
	case other.Before == nil:
		one.After.Name = otherName
	case kind < 6:
		one.After.Name, other.After.Name = otherName, name
		return p.inAnyOrder(one, other)
	case one.Before.Partitioning != nil && other.Before.Partitioning == nil && len(one.Before.Columns)+len(other.Before.Columns) == 8:
		partition := one.After.Partitioning.Partitions[0]
		partition.Id, other.After.Id = other.After.Id, partition.Id
		return p.inAnyOrder(one, other)
	default:
		return nil
	}
	return []*fairfeedv1.TableChange{one}
}

func (p *past) inAnyOrder(changes ...*fairfeedv1.TableChange) []*fairfeedv1.TableChange {
	p.Shuffle(len(changes), func(i, j int) { changes[i], changes[j] = changes[j], changes[i] })
	return changes
}

// rules returns a text for parse. They spell the names that are in use at ts.
func (p *past) rules(ts uint64) string {
	var columns, where, tables []string
	for _, table := range p.at(ts) {
		name := table.Name
		switch tables = append(tables, "shop."+name); p.IntN(6) {
		case 0:
			columns = append(columns, "shop."+name+": !s")
		case 1, 2:
			where = append(where, "shop."+name+": g < 5")
		case 3:
			tables[len(tables)-1] = "!shop." + name
		}
	}
	return strings.Join(columns, ";") + "|" + strings.Join(where, ";") + "|" + strings.Join(tables, ";")
}

func (p *past) at(ts uint64) []*fairfeedv1.Table {
	return slices.DeleteFunc(slices.SortedFunc(maps.Values(p.tables[ts-1]), byID), func(table *fairfeedv1.Table) bool { return table.Name == p.outside })
}

func (p *past) trail(from, to uint64) []Step {
	trail := []Step{{TS: from, Changes: listing(p.at(from)...).Changes}}
	ifFollowed := func(table *fairfeedv1.Table) *fairfeedv1.Table {
		if table.GetName() == p.outside {
			return nil
		}
		return table
	}
	for _, whole := range p.steps[from:to] {
		step := Step{TS: whole.TS}
		for _, c := range whole.Changes {
			if before, after := ifFollowed(c.Before), ifFollowed(c.After); before != nil || after != nil {
				step.Changes = append(step.Changes, &fairfeedv1.TableChange{Before: before, After: after, Snapshot: before != c.Before})
			} else if c.Before != nil && c.After != nil && (c.Before.Id != c.After.Id || len(whole.Changes) > 1) {
				step.Renumbered = append(step.Renumbered, c)
			}
		}
		trail = append(trail, step)
	}
	return trail
}

func (p *past) String() (text string) {
	brief := func(table *fairfeedv1.Table) string {
		if table == nil {
			return ""
		}
		return fmt.Sprint(table.Id, table.Name, len(table.Columns))
	}
	for _, step := range p.trail(1, uint64(len(p.steps))) {
		text += fmt.Sprint("\n", step.TS, ":")
		for _, c := range step.Changes {
			text += fmt.Sprintf(" %s>%s", brief(c.Before), brief(c.After))
		}
	}
	return text
}

// views has what a stream shows of each table, by timestamp.
type views map[uint64]map[int64]string

// follow takes a stream from one timestamp to another.
func (p *past) follow(rules *Rules, from, to uint64) views {
	tracer, all := NewTracer(rules, from), make(views)
	for _, step := range p.trail(from, to) {
		tracer.Take(step)
		all[step.TS] = make(map[int64]string)
		for _, table := range p.at(step.TS) {
			if at := rules.At(step.TS); !rules.excludes(namesOf(table)) && at.Sends(table) {
				all[step.TS][table.Id] = fmt.Sprint(slices.Sorted(maps.Keys(at.of(table).leftOut())), at.of(table).conditions())
			}
		}
	}
	return all
}

func (p *past) between(from, to uint64) uint64 { return from + p.Uint64N(to-from+1) }

// loaded is reopened, without the time that compression takes.
func loaded(stored *Rules) *Rules {
	rules := *stored
	rules.lineage, _ = decodeLineage(nil)
	proto.Merge(rules.lineage.Lineage, stored.lineage.Lineage)
	return &rules
}

// seemsUnchanged judges as tables.Service.Compare does.
func seemsUnchanged(former, present *Rules, table *fairfeedv1.Table) bool {
	surely, _ := former.Sent(table)
	return surely && !former.excludes(namesOf(table)) && present.Agree(former, table)
}

// A copy is made by many streams. If two of them differ on a table at some time, it gets rows by one view and changes by another.
func TestStreamsAgreeWhereverTheyOpen(t *testing.T) {
	const end = 16
	seeds := make([]int, 300)
	for i := range seeds {
		seeds[i] = i
	}
	// Each of the later seeds shows a cause that is rare.
	for _, seed := range append(seeds, 940, 1112, 1209, 1435, 4191, 4907, 5612, 5623) {
		p := newPast(uint64(seed), end)
		start := p.between(1, end/3)
		text := p.rules(start)
		stored, _ := parse(text)
		if !stored.Traced() || stored.Accept(TrailOf(p.trail(start, start)), nil, new(Rules)) != nil {
			continue
		}
		want, reached, log := p.follow(loaded(stored), start, end), start, fmt.Sprintf("%s at %d", text, start)
		for range 6 {
			rules, from := loaded(stored), p.between(start, reached)
			switch p.IntN(8) {
			case 0:
				from, reached = p.between(1, reached), p.between(reached, end)
				rules.Retrace(TrailOf(p.trail(from, reached)))
				if log += fmt.Sprintf("; seek to %d at %d", from, reached); from < start { // It learns of earlier names.
					stored, start, want = loaded(rules), from, p.follow(loaded(rules), from, end)
				}
			case 1:
				now := p.between(reached, end)
				changed := p.rules(now)
				next, _ := parse(changed)
				if next.lineage = rules.lineage; !next.Traced() || next.Accept(TrailOf(p.trail(from, now)), nil, stored) != nil {
					continue
				}
				former, had := stored.Beside(next), want
				rules, stored, start, reached, want = next, loaded(next), from, now, p.follow(loaded(next), from, end)
				log += fmt.Sprintf("; change to %s at %d, from %d", changed, now, from)
				for ts := from; ts <= now; ts++ { // Compare begins at a part's position.
					for _, table := range p.at(ts) {
						if shows := want[ts][table.Id]; shows != "" && shows != had[ts][table.Id] && seemsUnchanged(former.At(ts), next.At(ts), table) {
							t.Fatalf("seed %d: %s\nat %d no rows of %d are owed, although it shows %v, and showed %v%v", seed, log, ts, table.Id, want[ts], had[ts], p)
						}
					}
				}
			}
			to := p.between(from, end)
			got := p.follow(rules, from, to)
			log += fmt.Sprintf("; stream from %d to %d", from, to)
			for ts := from; ts <= to; ts++ {
				if !maps.Equal(got[ts], want[ts]) {
					t.Fatalf("seed %d: %s\nat %d it shows %v, and the first showed %v%v", seed, log, ts, got[ts], want[ts], p)
				}
			}
			stored.lineage.merge(rules.lineage)
			reached = max(reached, to)
		}
	}
}

func TestALaterNameOfAReplacedTableStopsNoStreamThatIsBehind(t *testing.T) {
	const ddls = "> 1 t a b, > 2 u a b, > 3 w d; > 4 next a b; 1 t a b > 1 old a b, 4 next a b > 4 t a b; 1 old a b > 1 u a b, 2 u a b > 2 old a b"
	const text = "shop.u: !b||shop.t"
	former, _ := parse(text)
	rules, _ := parse(text + ";shop.w")
	if err := former.Accept(TrailOf(trailOf(ddls)[:1]), nil, new(Rules)); err != nil {
		t.Fatal(err)
	}
	rules.lineage = loaded(former).lineage
	if err := rules.Accept(TrailOf(trailOf(ddls)), nil, former); err != nil {
		t.Fatal(err)
	}
	if got, want := copyAfter(rules, trailOf(ddls)), "old1 t2* u1 w1"; got != want {
		t.Errorf("the copy has %s, want %s", got, want)
	}
}
