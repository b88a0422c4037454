package verify

import (
	"cmp"
	"maps"
	"math"
	"slices"
	"sort"
	"strconv"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// change is a committed write, known by its key and timestamp.
type change struct {
	key string
	ts  uint64
}

type version struct {
	ts    uint64
	value record.Value
}

func (v version) op() record.Op {
	if v.value == "" {
		return record.Delete
	}
	return record.Put
}

// changesAbove returns the end of changes, which ascend by timestamp.
func changesAbove(changes []change, ts uint64) []change {
	return changes[sort.Search(len(changes), func(i int) bool { return changes[i].ts > ts }):]
}

// truth is the store's past, as its writers were told it.
type truth struct {
	// versions ascend. The first is the key's state before the run, at timestamp 0.
	versions map[string][]version
	// changes ascend by timestamp.
	changes []change
	// keys numbers every account, and every key that ever had a value or was written.
	keys     []string
	numbers  map[string]int
	accounts map[string]bool
	sql      *sql
	// mayBeStale has the changes whose previous value the last release could read too early, with their transactions' starts.
	mayBeStale map[change]uint64
}

func newTruth(h *record.History, result *Result) *truth {
	t := &truth{versions: map[string][]version{}, numbers: map[string]int{}, accounts: map[string]bool{}, sql: newSQL(h, result), mayBeStale: map[change]uint64{}}
	for _, key := range h.Accounts {
		t.accounts[key], t.versions[key] = true, []version{{}} // one that is never written still counts towards the whole bank
	}
	for key, value := range h.Initial {
		t.versions[key] = []version{{0, value}}
	}
	byCommit := func(a, b record.Transaction) int { return cmp.Compare(a.CommitTS, b.CommitTS) }
	for _, txn := range slices.SortedFunc(slices.Values(h.Transactions), byCommit) {
		if txn.CommitTS == 0 {
			result.Counts.Aborted++
			continue
		}
		result.Counts.Committed++
		t.commit(txn, result)
		for _, key := range txn.Unlocked {
			if txn.StartTS < h.UpgradedTS {
				t.mayBeStale[change{key, txn.CommitTS}] = txn.StartTS
			}
		}
	}
	result.Counts.Changes = len(t.changes)
	t.keys = slices.Sorted(maps.Keys(t.versions))
	for i, key := range t.keys {
		t.numbers[key] = i
	}
	for _, key := range slices.Concat(t.keys, slices.Sorted(maps.Keys(h.Final))) {
		if want := t.at(key, math.MaxUint64).value; h.Final[key] != want {
			result.add(Store, "the store", "it ends with %q = %q, but its writers were told %q", key, h.Final[key], want)
			break
		}
	}
	return t
}

func (t *truth) commit(txn record.Transaction, result *Result) {
	minted := 0
	for _, key := range slices.Sorted(maps.Keys(txn.Writes)) {
		if t.versions[key] == nil {
			t.versions[key] = []version{{}}
		}
		before := t.at(key, txn.CommitTS)
		if before.ts > txn.StartTS && !slices.Contains(txn.Unlocked, key) {
			result.add(Store, "the store", "two transactions overlapped on %q, committing at %d and %d", key, before.ts, txn.CommitTS)
		}
		if t.accounts[key] {
			minted += balance(txn.Writes[key]) - balance(before.value)
		}
		t.versions[key] = append(t.versions[key], version{txn.CommitTS, txn.Writes[key]})
		t.changes = append(t.changes, change{key, txn.CommitTS})
	}
	if minted != 0 {
		result.add(Store, "the store", "the transfer at %d changed the total by %d", txn.CommitTS, minted)
	}
}

// at returns a key's last version at or below ts.
func (t *truth) at(key string, ts uint64) version {
	versions := t.versions[key]
	if n := sort.Search(len(versions), func(i int) bool { return versions[i].ts > ts }); n > 0 {
		return versions[n-1]
	}
	return version{}
}

// previous returns the previous value that a change must carry.
func (t *truth) previous(asked bool, row record.Row) record.Value {
	if !asked {
		return ""
	}
	if startTS := t.mayBeStale[change{row.Key, row.TS}]; startTS != 0 && slices.ContainsFunc(t.versions[row.Key], func(v version) bool {
		return v.value == row.Previous && v.ts < row.TS && v.ts >= t.at(row.Key, startTS).ts
	}) {
		return row.Previous
	}
	return t.at(row.Key, row.TS-1).value
}

// balance is 0 for a closed account, and for a garbled one, which Genuine reports.
func balance(v record.Value) int {
	n, _ := strconv.Atoi(string(v))
	return n
}
