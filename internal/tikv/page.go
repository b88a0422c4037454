package tikv

import (
	"fmt"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/fairfeed/fairfeed/internal/base/bufpool"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// Page is the rows from the start of the span up to End.
type Page struct {
	// Changes has so many Rows, encoded as a stream sends them. It is from bufpool, and belongs to the caller.
	Changes []byte
	Rows    int
	End     string
	// Locks, if any, begin at End, and must be resolved before reading on.
	Locks []*Lock
}

// Add appends a row that was read at ts.
func (p *Page) Add(key, value []byte, ts uint64) {
	p.Changes = append(change.BeginRow(p.Changes, key, len(value), ts), value...)
	p.Rows++
}

// The protobuf tags of ScanResponse.pairs, and of a KvPair's key and value.
const (
	tagPair      = 2<<3 | byte(protowire.BytesType)
	tagPairKey   = 2<<3 | byte(protowire.BytesType)
	tagPairValue = 3<<3 | byte(protowire.BytesType)
)

const (
	// An encoded row is at most rowGrowthBytes longer than its pair, which has at least minPairBytes.
	rowGrowthBytes, minPairBytes = 12, 5
	// stitchBytes is usually enough to complete a key that was cut in two.
	stitchBytes = 64
)

// pageDecoder turns a ScanResponse into a Page as its bytes arrive, so that each is copied once.
type pageDecoder struct {
	request *PageRequest
	page    Page
	size    int
	// last is where the last row begins in page.Changes, and valueLeft how much of its value is to come.
	last, valueLeft int
	// held is a pair whose value has not yet begun, or all from the first thing that is no plain pair.
	held []byte
}

// Begin takes the size of the whole response.
func (d *pageDecoder) Begin(size int) {
	if d.size = size; size > 0 {
		d.page.Changes = bufpool.Get(size + min(d.request.MaxRows, size/minPairBytes)*rowGrowthBytes)
	}
}

// Take decodes the next bytes of the response, and keeps no reference to them.
func (d *pageDecoder) Take(data []byte) {
	for len(d.held) > 0 && len(data) > 0 {
		n := min(len(data), len(d.held)+stitchBytes)
		d.held, data = append(d.held, data[:n]...), data[n:]
		if rest := d.takeRows(d.held); len(rest) < len(d.held) {
			d.held = append(d.held[:0], rest...)
		}
	}
	d.held = append(d.held, d.takeRows(data)...)
}

// takeRows returns what it could not decode.
func (d *pageDecoder) takeRows(data []byte) []byte {
	at := min(d.valueLeft, len(data))
	out := append(d.page.Changes, data[:at]...)
	d.valueLeft -= at
	for at < len(data) {
		pairBytes, pair := takeLength(data, at, tagPair)
		keyBytes, key := takeLength(data, pair, tagPairKey)
		keyEnd, end := key+keyBytes, pair+pairBytes
		valueBytes, value := 0, keyEnd
		if keyEnd < end {
			valueBytes, value = takeLength(data, keyEnd, tagPairValue)
		}
		if pair == at || key == pair || value > len(data) || value+valueBytes != end {
			break
		}
		at = min(end, len(data))
		d.last, d.valueLeft = len(out), end-at
		out = append(change.BeginRow(out, data[key:keyEnd], valueBytes, d.request.TS), data[value:at]...)
		d.page.Rows++
	}
	d.page.Changes = out
	return data[at:]
}

// takeLength reads a field's tag and length, if they begin at data[at] and are whole. Otherwise it returns 0 and at.
func takeLength(data []byte, at int, tag byte) (length, end int) {
	number, end := takeVarint(data, at, tag, 0)
	return int(min(number, maxMessageBytes)), end
}

// finish follows the response's last byte.
func (d *pageDecoder) finish() (Page, error) {
	var rest kvrpcpb.ScanResponse
	switch {
	case d.valueLeft > 0 || rest.Unmarshal(d.held) != nil:
		return Page{}, errMalformed
	case rest.RegionError != nil:
		return Page{}, regionError(rest.RegionError)
	case rest.Error != nil: // which voids the pairs
		d.page, rest.Pairs = Page{}, []*kvrpcpb.KvPair{{Error: rest.Error}}
	}
	page := d.page
	for _, pair := range rest.Pairs {
		switch {
		case pair.Error.GetLocked() != nil:
			page.Locks = append(page.Locks, pair.Error.Locked)
		case pair.Error != nil:
			return Page{}, fmt.Errorf("the store refused a snapshot read: %w", keyError(pair.Error))
		case len(page.Locks) == 0:
			d.last = len(page.Changes)
			page.Add(pair.Key, pair.Value, d.request.TS)
		}
	}
	switch {
	case len(page.Locks) == 0 && page.Rows < d.request.MaxRows:
		page.End = d.request.Span.End
	case page.Rows == 0:
		page.End = d.request.Span.Start
	default:
		page.End = keys.Next(string(change.Key(page.Changes[d.last:])))
	}
	return page, nil
}
