package iceberg

import (
	"context"
	"encoding/json"
	"fmt"
	"path"
	"regexp"
	"slices"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

const (
	// The state is a stored format, which docs/internals/sinks.md describes.
	stateFormat = 1
	// ownNamespace has the chain of states, and a table whose snapshots have the subscription's watermarks.
	ownNamespace = "fairfeed"
)

type state struct {
	Format         int    `json:"format"`
	StoreID        uint64 `json:"store_id,string"`
	Subscription   string `json:"subscription"`
	SubscriptionID uint64 `json:"subscription_id,string"`

	Position []byte `json:"position"`
	ResumeTS uint64 `json:"resume_ts,string"`
	// Watermark is 0 unless every table is whole, but for what the subscription was asked to skip.
	Watermark uint64 `json:"watermark,string"`
	// AheadTS is how far the tables had come before a seek. Nothing is shown until the stream is there too.
	AheadTS uint64 `json:"ahead_ts,string"`
	// Sequence is the last of Iceberg's sequence numbers that any table's file has got.
	Sequence int64    `json:"sequence"`
	Tables   []*entry `json:"tables"`
}

// entry is what is stored of a table.
type entry struct {
	name
	// IDs are the physical ids of its rows. A table that is to be dropped has none.
	IDs []int64 `json:"ids"`
	// Head has all that was committed. Compacted, unless zero, is an earlier state with no equality deletes.
	Head      version `json:"head"`
	Compacted version `json:"compacted,omitzero"`
	// Published is the id of the snapshot that the catalog is known to have shown last, or 0 if any may be replaced.
	Published int64 `json:"published,string"`
	// Lacking says that all its rows must come again. It stays until a stream owes them.
	Lacking bool `json:"lacking,omitempty"`
	// Narrowed says that its last whole snapshot has what new rules withhold, so that it is shown as it loads, or dropped, at once.
	Narrowed bool `json:"narrowed,omitempty"`
}

// version is a manifest list, and the snapshot that it may become.
type version struct {
	ID       int64  `json:"id,string"`
	List     string `json:"list"`
	Sequence int64  `json:"sequence"`
	ResumeTS uint64 `json:"resume_ts,string"`
	// Watermark is 0 unless the table is exactly the source's as of then.
	Watermark uint64 `json:"watermark,string"`
}

// name is a table's in the catalog, and its folder.
type name struct {
	Namespace string `json:"namespace"`
	Table     string `json:"table"`
}

var unsafeInNames = regexp.MustCompile(`[^\pL\pN_$-]|^` + ownNamespace + `$`)

// nameOf escapes what a path or a catalog might take for something else, much as MySQL does in its files' names.
func nameOf(database, table string) name {
	escape := func(text string) string {
		return unsafeInNames.ReplaceAllStringFunc(text, func(unsafe string) string {
			runes := []rune(unsafe)
			return fmt.Sprintf("@%04x%s", runes[0], string(runes[1:]))
		})
	}
	return name{escape(database), escape(table)}
}

func (n name) String() string { return n.Namespace + "." + n.Table }

func (n name) path(inside ...string) string {
	return path.Join(n.Namespace, n.Table, path.Join(inside...))
}

func (s *state) holdings() destination.Holdings {
	return destination.Holdings{Positions: map[int][]byte{0: s.Position}, Together: true}
}

func (l *lake) states() chain { return chain{l.place, ownNamespace, "state-", ".json"} }

// loadState fails for that of another store, whose tables may have the same names and ids.
func (l *lake) loadState(ctx context.Context, storeID uint64) (s state, number uint64, _ error) {
	number, data, err := l.states().last(ctx)
	switch {
	case err != nil || number == 0:
		return s, 0, err
	case json.Unmarshal(data, &s) != nil || s.Format != stateFormat || slices.Contains(s.Tables, nil):
		return s, 0, destination.Permanentf("%s is damaged, or of a later release; if you delete all those states, the sink reloads", l.states().name(number))
	case s.StoreID != storeID:
		return s, 0, destination.Permanentf("it has the tables of another store, whose cluster id is %d; choose another place for this sink", s.StoreID)
	}
	return s, number, nil
}
