package encoding

import (
	"encoding/json"
	"slices"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// Notice is what a sink says besides rows. Every kind of sink writes it with these names.
type Notice struct {
	Subscription string `json:"subscription"`
	Part         int    `json:"part"`
	Parts        int    `json:"parts"`
	Generation   uint64 `json:"generation"`
	// Session is higher for each later owner of the part.
	Session uint64 `json:"session"`
	// Archive lists what the sink skips, if anything. Its readers then drop no rows but those that it names.
	Archive []string `json:"archive,omitempty"`
	// Epoch is the first half of the version of every row and clear that the notice comes with.
	Epoch     uint64 `json:"epoch,omitempty,string"`
	Watermark uint64 `json:"watermark,omitempty,string"`
	// Clear lists the ranges whose rows of a lower version readers must drop.
	Clear []Range `json:"clear,omitempty"`
	// ClearOwn is the same, for just the rows that came from this subscription.
	ClearOwn []Range `json:"clear_own,omitempty"`
	// LeftOut lists changes that were refused, and that the sink has gone on without.
	LeftOut []LeftOut `json:"left_out,omitempty"`
	// Schema is for a webhook. A marker has its own.
	Schema *Schema `json:"schema,omitempty"`
}

// Schema has either every table as of TS, or the changes of tables at TS, as the API has them.
type Schema struct {
	TS      uint64            `json:"ts,string"`
	Tables  []json.RawMessage `json:"tables,omitzero"`
	Changes []json.RawMessage `json:"changes,omitzero"`
	// More says that the list goes on in the next notice.
	More bool `json:"more,omitempty"`
}

// LeftOut names a change. Its key is in base64 whatever the keys' format, which it may not fit.
type LeftOut struct {
	Key      []byte `json:"key"`
	CommitTS uint64 `json:"commit_ts,string"`
	// PhysicalID is set in the markers of tables.
	PhysicalID int64 `json:"physical_id,omitempty,string"`
}

// LeavingOut returns the notice that stands in for c. It shortens a long key, for which c may have been refused.
func (n Notice) LeavingOut(c *change.Change) Notice {
	n.LeftOut = []LeftOut{{Key: change.NamedKey(c.Key), CommitTS: c.CommitTS}}
	return n
}

// Range is in base64 whatever the keys' format, since a bound need not be text. An empty End is unbounded.
type Range struct {
	Start []byte `json:"start"`
	End   []byte `json:"end"`
	// Hashed limits it to the keys whose CRC-32, modulo the notice's Parts, is its Part.
	Hashed bool `json:"hashed,omitempty"`
	// BeforeTS is the second half of the clear's version.
	BeforeTS uint64 `json:"before_ts,string"`
}

// NewNotice returns one that only says whom it is from.
func NewNotice(part destination.Part) Notice {
	return Notice{
		Subscription: part.Name, Part: part.Number, Parts: part.Count, Generation: part.Generation, Session: part.Session,
		Archive: part.Skips.Words(),
	}
}

// Ranges lists the ranges of a clear.
func Ranges(share keys.Share, beforeTS uint64) (ranges []Range) {
	for i, r := range slices.Concat(share.Ranges, share.HashedRanges) {
		ranges = append(ranges, Range{
			Start: []byte(r.Start), End: append([]byte{}, r.EndBytes()...), Hashed: i >= len(share.Ranges), BeforeTS: beforeTS,
		})
	}
	return ranges
}

// Clearing returns the notices of a clear. Each has few ranges, so that a destination's limit on size does not refuse it.
func (n Notice) Clearing(cleared keys.Share, beforeTS uint64) (notices []Notice) {
	const rangesPerNotice = 16
	for some := range slices.Chunk(Ranges(cleared, beforeTS), rangesPerNotice) {
		n.Clear = some
		notices = append(notices, n)
	}
	return notices
}

// Items counts what Halves divides.
func (n Notice) Items() int {
	if n.Schema != nil {
		return len(n.Schema.Tables) + len(n.Schema.Changes)
	}
	return len(n.Clear) + len(n.ClearOwn)
}

// Halves divides a clear or a schema between two notices.
func (n Notice) Halves() [2]Notice {
	first, second := n, n
	first.Clear, second.Clear = n.Clear[:len(n.Clear)/2], n.Clear[len(n.Clear)/2:]
	first.ClearOwn, second.ClearOwn = n.ClearOwn[:len(n.ClearOwn)/2], n.ClearOwn[len(n.ClearOwn)/2:]
	if s := n.Schema; s != nil {
		tables, changes := len(s.Tables)/2, len(s.Changes)/2
		first.Schema = &Schema{s.TS, s.Tables[:tables], s.Changes[:changes], true}
		second.Schema = &Schema{s.TS, s.Tables[tables:], s.Changes[changes:], s.More}
	}
	return [2]Notice{first, second}
}

// JSON returns n as one object.
func (n Notice) JSON() []byte { return marshal(n) }

// Message returns n as a record among the rows. In Debezium's encoding that is an envelope
// whose op is m, with the watermark as its commit timestamp.
func (e *Encoder) Message(n Notice) []byte {
	if !e.Debezium {
		return n.JSON()
	}
	dst := append([]byte(e.envelope.opening), `{"before":null,"after":null,"message":`...)
	return e.appendSource(append(dst, n.JSON()...), n.Watermark, 'm')
}

// ReadMessage undoes Message.
func (e *Encoder) ReadMessage(written []byte) (n Notice, ok bool) {
	type envelope struct {
		Message *Notice `json:"message"`
	}
	var into any = &n
	switch {
	case e.Schemas:
		into = &struct {
			Payload envelope `json:"payload"`
		}{envelope{&n}}
	case e.Debezium:
		into = &envelope{&n}
	}
	ok = json.Unmarshal(written, into) == nil
	return n, ok
}

// MessageKey returns the key of a Kafka record that holds a Message.
func (e *Encoder) MessageKey(name string) []byte {
	if !e.Debezium {
		return []byte(name)
	}
	key := marshal(map[string]string{"message": name})
	if e.Schemas {
		return marshal(map[string]any{"schema": nil, "payload": json.RawMessage(key)})
	}
	return key
}
