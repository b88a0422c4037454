// Package position says how far a consumer has come, and encodes that as the
// token that consumers store.
package position

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A token is a version byte, a CRC-32 of the body, and the body: a pullerv1.Token.
const (
	formatVersion = 1
	headerBytes   = 5
	// A token goes without an OwedSince that is larger than this. At worst that outdates an export.
	maxOwedSinceBytes = 8 << 10
)

var errDamaged = errors.New("the position is damaged, or is not a fairfeed position")

// Position names no slice or log offset, so any puller can resume from it.
type Position struct {
	// TS is the timestamp above which changes are still owed.
	TS uint64
	// Unscanned is the keys whose rows as of TS are still owed.
	Unscanned keys.Set
	// OwedSince says when a DDL, an import or new rules brought some of those, as a timestamp or an edition. Every stream
	// from before then comes to owe them too. That tells a position that has gone on from one of a restored copy.
	OwedSince keys.Timeline
	// Rows and Bytes count the snapshot delivered so far.
	Rows, Bytes uint64
	// Widened says that Unscanned also has keys that are not owed. If Cleared too, its stream had cleared those that are.
	Widened, Cleared bool
	// Origin is set if it is Widened and not Cleared, unless an earlier release issued it.
	Origin *Origin
	// sealed has the exact ranges, for a Key to open.
	sealed *pullerv1.Sealed
}

// Origin is a position of some edition, with only the owed keys that may still need a clear.
// A stream that has yet to clear reads no page, so it owes those and what the edits since have asked for.
type Origin struct {
	Edition, TS uint64
	Uncleared   keys.Set
}

// OriginAt returns the origin of a stream that begins at p, which is of that edition. It is nil if that is not known.
func (p Position) OriginAt(edition uint64) *Origin {
	switch {
	case p.Cleared:
		return &Origin{Edition: edition, TS: p.TS}
	case !p.Widened:
		return &Origin{Edition: edition, TS: p.TS, Uncleared: p.Unscanned}
	case p.Origin == nil:
		return nil
	}
	// A change of parts can take a position back behind its origin, and so behind more rescans.
	return &Origin{Edition: p.Origin.Edition, TS: min(p.Origin.TS, p.TS), Uncleared: p.Origin.Uncleared}
}

// WidenedIn returns p as a widened position of plan's stream.
func (p Position) WidenedIn(plan *pullerv1.Plan) Position {
	p.Widened, p.Cleared = true, plan.ReplanTs == 0
	if p.Cleared {
		return p
	}
	if reader, from, err := Decode(plan.Position); err == nil {
		p.Origin = from.OriginAt(reader.Edition)
	}
	return p
}

// Encode returns the token for reader at p.
func Encode(reader *pullerv1.Reader, p Position) ([]byte, error) { return encodeBody(p.body(reader)) }

func (p Position) body(reader *pullerv1.Reader) *pullerv1.Token {
	body := &pullerv1.Token{
		Reader: reader, Ts: p.TS, Unscanned: p.Unscanned.Proto(), SnapshotRows: p.Rows, SnapshotBytes: p.Bytes, Widened: p.Widened, Cleared: p.Cleared, Sealed: p.sealed,
	}
	if since := p.OwedSince.Proto(); proto.Size(since) <= maxOwedSinceBytes {
		body.OwedSince = since
	}
	if origin := p.Origin; origin != nil {
		body.Origin = &pullerv1.Origin{Edition: origin.Edition, Ts: origin.TS, Uncleared: origin.Uncleared.Proto()}
	}
	return body
}

// WithTS returns token as it would be at another timestamp.
func WithTS(token []byte, ts uint64) ([]byte, error) {
	body, err := decodeBody(token)
	if err != nil {
		return nil, err
	}
	body.Ts = ts
	return encodeBody(body)
}

func encodeBody(body *pullerv1.Token) ([]byte, error) {
	token, err := proto.MarshalOptions{}.MarshalAppend(make([]byte, headerBytes, 64), body)
	if err != nil {
		return nil, err
	}
	token[0] = formatVersion
	binary.BigEndian.PutUint32(token[1:], crc32.ChecksumIEEE(token[headerBytes:]))
	return token, nil
}

// Decode reads a token. The caller checks that it belongs to the subscription.
func Decode(token []byte) (*pullerv1.Reader, Position, error) {
	body, err := decodeBody(token)
	if err != nil {
		return nil, Position{}, err
	}
	return body.Reader, fromBody(body), nil
}

func fromBody(body *pullerv1.Token) Position {
	p := Position{
		TS: body.Ts, Unscanned: keys.SetFromProto(body.Unscanned), Rows: body.SnapshotRows, Bytes: body.SnapshotBytes,
		Widened: body.Widened, Cleared: body.Cleared, OwedSince: keys.TimelineFromProto(body.OwedSince), sealed: body.Sealed,
	}
	if origin := body.Origin; origin != nil {
		p.Origin = &Origin{Edition: origin.Edition, TS: origin.Ts, Uncleared: keys.SetFromProto(origin.Uncleared)}
	}
	return p
}

func decodeBody(token []byte) (*pullerv1.Token, error) {
	if len(token) < headerBytes || binary.BigEndian.Uint32(token[1:]) != crc32.ChecksumIEEE(token[headerBytes:]) {
		return nil, errDamaged
	}
	if token[0] != formatVersion {
		return nil, fmt.Errorf("the position has format %d and this fairfeed reads format %d", token[0], formatVersion)
	}
	body := new(pullerv1.Token)
	if err := proto.Unmarshal(token[headerBytes:], body); err != nil || body.Reader == nil {
		return nil, errDamaged
	}
	return body, nil
}

// Owing returns p with more keys to scan since a timestamp or an edition. If it had none, the counts begin again.
func (p Position) Owing(more keys.Set, since uint64) Position {
	if len(p.Unscanned) == 0 && len(more) > 0 {
		p.Rows, p.Bytes = 0, 0
	}
	p.Unscanned = p.Unscanned.Union(more)
	p.OwedSince = p.OwedSince.Only(p.Unscanned.Subtract(more)).Join(keys.Timeline{{Range: keys.Everything, TS: since}}.Only(more))
	return p
}
