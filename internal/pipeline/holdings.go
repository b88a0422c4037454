package pipeline

import (
	"runtime/debug"
	"sync"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// A stream's own maps and sets of keys take idBytes for each table or partition.
// Its rules take up to ruleGrowth times their stored size, once they are parsed and bound.
const idBytes, ruleGrowth = 400, 64

// One part in reserveShare of the heap is kept for the schema changes of running streams.
const reserveShare = 16

// definitions counts those of all the process's streams, since they share one copy.
var definitions = newDefinitionRoom(debug.SetMemoryLimit(-1))

// SetHeapBytes replaces GOMEMLIMIT as the memory of which the streams' definitions may take three quarters.
func SetHeapBytes(heapBytes int64) {
	definitions.mu.Lock()
	defer definitions.mu.Unlock()
	definitions.heapBytes = heapBytes
}

// CheckRoom fails if the process could not merge so many streams even with no others, each with so many physical ids and bytes of rules.
func CheckRoom(streams, ids, ruleBytes int) error {
	definitions.mu.Lock()
	defer definitions.mu.Unlock()
	return definitions.checkLocked(int64(streams * (ids*idBytes + ruleBytes*ruleGrowth)))
}

type definitionRoom struct {
	mu              sync.Mutex
	heapBytes, used int64
	// streams counts those that have a table.
	streams int64
	// holders counts the streams that have each definition.
	holders map[*fairfeedv1.Table]int
}

func newDefinitionRoom(heapBytes int64) *definitionRoom {
	return &definitionRoom{heapBytes: heapBytes, holders: make(map[*fairfeedv1.Table]int)}
}

func (r *definitionRoom) checkLocked(bytes int64) error {
	if limit := r.heapBytes / 4 * 3; bytes > limit {
		return status.Errorf(codes.ResourceExhausted, "the tables and rules of this process's streams need more than the %s that its --memory-limit or GOMEMLIMIT leaves them; "+
			"raise it, or use fewer tables or parts", humanize.IBytes(uint64(limit)))
	}
	return nil
}

// holdings is what one stream has in a room. It is safe for concurrent use. Call release when done, also after an error.
type holdings struct {
	room *definitionRoom
	// These are under room.mu. tables is by id.
	tables    map[int64]heldTable
	ruleBytes int64
	// grownBytes is what schema changes have added to its tables while the room was full.
	grownBytes int64
}

type heldTable struct {
	table                 *fairfeedv1.Table
	sharedBytes, ownBytes int64
}

func (r *definitionRoom) open() *holdings {
	return &holdings{room: r, tables: make(map[int64]heldTable)}
}

// keep takes a shared definition in place of any other of its id. It can fail only if that takes more memory.
// Streams that are running share a reserve equally, so that one which fills the room ends no other.
func (h *holdings) keep(table *fairfeedv1.Table, running bool) error {
	if table == nil {
		return nil
	}
	next, r := heldTable{table, schema.Weigh(table, nil), idBytes * int64(max(len(table.GetPartitioning().GetPartitions()), 1))}, h.room
	r.mu.Lock()
	defer r.mu.Unlock()
	before := r.used
	if h.dropLocked(table.Id); len(h.tables) == 0 {
		r.streams++
	}
	h.tables[table.Id], r.used = next, r.used+next.ownBytes
	if r.holders[table]++; r.holders[table] == 1 {
		r.used += next.sharedBytes
	}
	if r.used <= before {
		return nil
	}
	err := r.checkLocked(r.used)
	if h.grownBytes += r.used - before; err == nil {
		h.grownBytes = 0
	} else if running && h.grownBytes <= r.heapBytes/reserveShare/r.streams {
		return nil
	}
	return err
}

func (h *holdings) keepRules(storedBytes int) error {
	bytes := int64(storedBytes) * ruleGrowth
	h.room.mu.Lock()
	defer h.room.mu.Unlock()
	h.ruleBytes, h.room.used = h.ruleBytes+bytes, h.room.used+bytes
	return h.room.checkLocked(h.room.used)
}

func (h *holdings) drop(id int64) {
	h.room.mu.Lock()
	defer h.room.mu.Unlock()
	h.dropLocked(id)
}

func (h *holdings) dropLocked(id int64) {
	held, r := h.tables[id], h.room
	if held.table == nil {
		return
	}
	if delete(h.tables, id); len(h.tables) == 0 {
		r.streams--
	}
	r.used -= held.ownBytes
	if r.holders[held.table]--; r.holders[held.table] == 0 {
		delete(r.holders, held.table)
		r.used -= held.sharedBytes
	}
}

func (h *holdings) release() {
	h.room.mu.Lock()
	defer h.room.mu.Unlock()
	for id := range h.tables {
		h.dropLocked(id)
	}
	h.room.used, h.ruleBytes = h.room.used-h.ruleBytes, 0
}

// counting keeps up with the tables that send is told of.
func (h *holdings) counting(send func(*fairfeedv1.SubscribeResponse) error) func(*fairfeedv1.SubscribeResponse) error {
	return func(event *fairfeedv1.SubscribeResponse) error {
		tables := event.GetTables().GetTables()
		for _, c := range event.GetSchemaChange().GetTables() {
			if tables = append(tables, c.After); c.Before.GetId() != c.After.GetId() {
				h.drop(c.Before.GetId())
			}
		}
		for _, table := range tables {
			if err := h.keep(table, event.GetTables() == nil); err != nil {
				return err
			}
		}
		return send(event)
	}
}
