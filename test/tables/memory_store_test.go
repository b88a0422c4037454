package tables

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/keyed"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// memory is a keyed.Server that is as weak as the contract allows: it saves entries one at a time, and cannot fence rows, as a search
// index cannot. It stands in for rediss:// in this process, so that the pullers know what kind of copy it is.
type memory struct {
	*tripwire
	fault plantedFault
	// failedOps has their versions, for hidesFailures.
	failedOps sync.Map

	mu sync.Mutex
	memoryContents
}

type memoryContents struct {
	entries   map[string][]byte
	rows      map[string]keyed.Op
	swept     []keyed.Sweep
	watermark uint64
}

func (c memoryContents) clone() memoryContents {
	return memoryContents{maps.Clone(c.entries), maps.Clone(c.rows), slices.Clone(c.swept), c.watermark}
}

type plantedFault string

const (
	sweepsWholePlaces plantedFault = "sweeps all of a place for some of its keys"
	sweepsNewRows     plantedFault = "empties a place when it is told of a sweep"
	ignoresEpochs     plantedFault = "sweeps by timestamps alone"
	forgetsTables     plantedFault = "loads no entries of tables"
	hidesFailures     plantedFault = "takes the ops of a failed call for done"
	takesLateOps      plantedFault = "lets the last op win"
	hidesRefusals     plantedFault = "drops a row in silence"
	keepsStateApart   plantedFault = "keeps the driver's state out of its backups"
)

// plantedFaults has one for each chapter.
var plantedFaults = map[string]plantedFault{
	"ddls": sweepsWholePlaces, "reloads": sweepsNewRows, "seeks": ignoresEpochs, "imports": forgetsTables,
	"crashes": hidesFailures, "late": takesLateOps, "refusals": hidesRefusals, "restores": keepsStateApart,
}

var memories sync.Map

func init() {
	sink.Kinds["rediss"] = func(uri *url.URL, params *destination.Params) (destination.Destination, error) {
		params.Text("set")
		m, _ := memories.Load(uri.Hostname())
		return keyed.New(m.(*memory), params, 200*time.Millisecond), nil
	}
}

func newMemory(r *trial, fault plantedFault) sinkTarget {
	m := &memory{tripwire: r.tripwire, fault: fault, memoryContents: memoryContents{entries: map[string][]byte{}, rows: map[string]keyed.Op{}}}
	host := r.database + ".invalid"
	memories.Store(host, m)
	contents := func() memoryContents {
		m.mu.Lock()
		defer m.mu.Unlock()
		return m.clone()
	}
	replace := func(with memoryContents) {
		m.mu.Lock()
		defer m.mu.Unlock()
		if fault == keepsStateApart {
			with.entries = m.entries
		}
		m.memoryContents = with.clone()
	}
	rows := func(prefix string) (lines []string) {
		for _, op := range contents().rows {
			if op.Row != nil && strings.HasPrefix(op.Place, prefix) {
				lines = append(lines, lineOfJSON(op.Place, op.Row))
			}
		}
		return lines
	}
	return sinkTarget{
		uri: "rediss://" + host + "?set={table}:{key}&parts=3", refuses: true, withholds: true,
		watermark: func() uint64 { return contents().watermark },
		rows:      func() []string { return rows("") },
		count:     func() int { return len(rows("a")) },
		backUp: func() func() {
			saved := contents()
			return func() { replace(saved) }
		},
		lose: func() { replace(memoryContents{entries: map[string][]byte{}, rows: contents().rows}) },
	}
}

func lineOfJSON(table string, object []byte) string {
	var fields map[string]json.RawMessage
	must(0, json.Unmarshal(object, &fields))
	cells := map[string]string{}
	for name, value := range fields {
		cells[name] = jsonCell(value)
	}
	return lineOf(table, cells)
}

func (*memory) IsCache() bool { return false }

func (*memory) Layout(t *addressed.Table) (keyed.Layout, error) { return memoryLayout{t}, nil }

type memoryLayout struct{ table *addressed.Table }

func (l memoryLayout) Place() string { return l.table.Name }

func (l memoryLayout) AppendKey(dst, _ []byte, values []row.Value) ([]byte, bool) {
	dst = append(dst, l.table.Name...)
	for _, column := range l.table.KeyColumns {
		dst = values[column].AppendJSON(append(dst, ' '))
	}
	return dst, true
}

func (l memoryLayout) AppendRow(dst []byte, values []row.Value) []byte {
	return row.AppendObject(dst, l.table.Table, values)
}

func (m *memory) Connect(context.Context, destination.Environment, destination.Source, int, time.Duration) (keyed.Store, error) {
	return &memoryStore{memory: m}, nil
}

type memoryStore struct {
	*memory
	owner []byte
}

var errTripped = errors.New("the call was made to fail")

// call has an effect, as the tripwire decides.
func (s *memoryStore) call(what string, effect func() error) (err error) {
	deliver := func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		err = effect()
	}
	verdict := s.meet([]byte(what), deliver)
	if verdict == passes || verdict == failsAfter {
		deliver()
	}
	if verdict != passes {
		return errTripped
	}
	return err
}

func (s *memoryStore) fenced(what string, effect func()) error {
	owner := s.owner
	return s.call(what, func() error {
		if !bytes.Equal(s.entries[keyed.OwnerEntry], owner) {
			return errors.New("it has another owner")
		}
		effect()
		return nil
	})
}

func (s *memoryStore) Load(context.Context) (entries map[string][]byte, err error) {
	err = s.call("loading", func() error {
		entries = maps.Clone(s.entries)
		maps.DeleteFunc(entries, func(name string, _ []byte) bool { return s.fault == forgetsTables && strings.HasPrefix(name, "table/") })
		return nil
	})
	return entries, err
}

func (s *memoryStore) Claim(_ context.Context, was, next []byte) error {
	s.owner = was
	defer func() { s.owner = next }()
	return s.fenced("claiming", func() { s.entries[keyed.OwnerEntry] = next })
}

func (s *memoryStore) Save(_ context.Context, entries []keyed.Entry) (err error) {
	for i := 0; i < len(entries) && err == nil; i++ {
		entry := entries[i]
		// Letters for digits make each table's entry a kind of call.
		name := strings.Map(func(r rune) rune { return 'a' + r%26 }, entry.Name)
		err = s.fenced(fmt.Sprint("saving ", name, " ", len(entries) > 1, "ly ", entry.Value == nil, "ly"), func() {
			if s.entries[entry.Name] = entry.Value; entry.Value == nil {
				delete(s.entries, entry.Name)
			}
			if place, found := strings.CutPrefix(entry.Name, "sweeps/"); found && entry.Value != nil && s.fault == sweepsNewRows {
				maps.DeleteFunc(s.rows, func(_ string, op keyed.Op) bool { return op.Place == place })
			}
		})
	}
	return err
}

func (s *memoryStore) Publish(_ context.Context, watermark uint64, _ destination.Version) error {
	return s.fenced(fmt.Sprint("publishing ", watermark == 0, "ly"), func() { s.watermark = watermark })
}

func (s *memoryStore) Apply(_ context.Context, given []keyed.Op) (refusals []keyed.Refusal, _ error) {
	var ops []keyed.Op
	for i, op := range given {
		if len(op.Row) < len(refusedNote) {
			op.Key, op.Row, op.StoreKey = bytes.Clone(op.Key), bytes.Clone(op.Row), bytes.Clone(op.StoreKey)
			ops = append(ops, op)
		} else if s.fault != hidesRefusals {
			refusals = append(refusals, keyed.Refusal{Op: i, Reason: errors.New("it is too long")})
		}
	}
	what := fmt.Sprintf("applying table_%s %tly ", given[0].Place, given[0].Row == nil)
	for _, op := range ops {
		what += string(op.Row)
	}
	err := s.call(what, func() error {
		for _, op := range ops {
			if _, isTakenForDone := s.failedOps.Load(op.Version); isTakenForDone {
				continue
			}
			stored := s.rows[string(op.Key)]
			isSwept := slices.ContainsFunc(s.swept, func(sweep keyed.Sweep) bool { return sweep.Place == op.Place && sweep.Voids(op.StoreKey, op.Version) })
			if s.fault == takesLateOps || !isSwept && op.Supersedes(stored.Version, stored.Row != nil) {
				s.rows[string(op.Key)] = op
			}
		}
		return nil
	})
	if err != nil && s.fault == hidesFailures {
		for _, op := range ops {
			s.failedOps.Store(op.Version, true)
		}
	}
	return refusals, err
}

func (s *memoryStore) Sweep(_ context.Context, sweeps []keyed.Sweep) (err error) {
	for i := 0; i < len(sweeps) && err == nil; i++ {
		sweep := sweeps[i]
		err = s.call("sweeping table_"+sweep.Place, func() error {
			s.swept = append(s.swept, sweep)
			maps.DeleteFunc(s.rows, func(_ string, op keyed.Op) bool {
				switch {
				case op.Place != sweep.Place:
					return false
				case s.fault == sweepsWholePlaces:
					return op.Version.Below(sweep.Below)
				case s.fault == ignoresEpochs:
					op.Version.Epoch = sweep.Below.Epoch
				}
				return sweep.Voids(op.StoreKey, op.Version)
			})
			return nil
		})
	}
	return err
}

func (*memoryStore) Aside(place, suffix string) string { return place + suffix }

// Move may fail after any row.
func (s *memoryStore) Move(_ context.Context, from, to string, version destination.Version, _ keyed.Pacer) (err error) {
	for found := true; found && err == nil; {
		err = s.fenced("moving table_"+from, func() {
			found = false
			for key, op := range s.rows {
				if found = op.Place == from; found {
					delete(s.rows, key)
					op.Place, op.Key, op.Version = to, append([]byte(to), op.Key[len(from):]...), version
					s.rows[string(op.Key)] = op
					return
				}
			}
		})
	}
	return err
}

func (*memoryStore) Close() {}
