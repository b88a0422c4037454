package webhook

import (
	"bytes"
	"strconv"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// batch is one request. Its id stays the same through retries, so that a receiver can drop repeats.
type batch struct {
	id   string
	body []byte
	// rows counts the rows in the body, and takenBytes is how much of the lane's memory they took.
	rows, takenBytes int
	// items counts the ranges of a clear, or the tables of a schema.
	items     int
	hasTables bool
	// more says that the last row's transaction goes on in the next batch.
	more bool
	// doubt is the last failure after which the receiver may have taken it all the same.
	doubt error
}

// divisible reports whether smaller batches could say the same.
func (b *batch) divisible() bool { return b.rows > 1 || b.items > 1 }

// closingBytes is room for the end of a body, and orderBytes for what transactions add to that.
const (
	closingBytes = len(`],"length":100000}`)
	orderBytes   = len(`,"sequence":1000000000000,"more":false`)
)

// bounds says where a batch ends: before it would pass maxRows or maxBytes, and once it has reached enoughBytes.
// With transactions, it then goes back to the end of the last whole one, if it has any.
type bounds struct {
	maxRows, maxBytes, enoughBytes int
	transactions, omitPrevious     bool
	// keptBytes at the end of the rows are not for this batch.
	keptBytes int
}

// newBatch encodes as many of the first of rows as within allows, but at least one if there is any.
// It ends before a row that cannot be encoded, and fails if that is the first.
func newBatch(notice encoding.Notice, encoder encoding.JSONEncoder, rows []byte, within bounds) (*batch, error) {
	// The memory of a sent body cannot be used again, since net/http may still be reading it.
	b := &batch{id: newMessageID(), body: make([]byte, 0, min(2*len(rows), within.enoughBytes)+1024)}
	b.body = append(append(b.body, bytes.TrimSuffix(notice.JSON(), []byte("}"))...), `,"payload":[`...)
	encoder.SetTime(time.Now())
	c := change.Change{OmitPrevious: within.omitPrevious}
	var whole batch
	for b.takenBytes < len(rows)-within.keptBytes && (b.rows == 0 || b.rows < within.maxRows && len(b.body)+closingBytes < within.enoughBytes) {
		size, longer := change.Next(rows[b.takenBytes:], &c), b.body
		if b.rows > 0 {
			longer = append(longer, ',')
		}
		longer, err := encoder.AppendJSON(longer, &c)
		if b.rows > 0 && (err != nil || len(longer)+closingBytes > within.maxBytes) {
			break
		}
		if err != nil {
			return nil, err
		}
		b.body, b.rows, b.takenBytes = longer, b.rows+1, b.takenBytes+size
		if b.more = within.transactions && continues(&c, rows[b.takenBytes:]); !b.more {
			whole = *b
		}
	}
	if whole.rows > 0 {
		*b = whole
	}
	b.body = append(strconv.AppendInt(append(b.body, `],"length":`...), int64(b.rows), 10), '}')
	return b, nil
}

func emptyBatch(notice encoding.Notice) *batch {
	b, _ := newBatch(notice, new(encoding.Encoder), nil, bounds{}) // Only a row can fail.
	b.items, b.hasTables = notice.Items(), notice.Schema != nil && notice.Items() > 0
	return b
}
