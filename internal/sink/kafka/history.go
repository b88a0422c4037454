package kafka

import (
	"encoding/binary"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/tally"
)

// tallyBytes bounds the histories in memory.
const tallyBytes = 4 << 20

// nature is what a clear needs to know of one record.
type nature uint8

const (
	// isRow is unset for a delete.
	isRow nature = 1 << iota
	// isOwned says that the record is the clear's to undo, and isForeign that it is another subscription's.
	isOwned
	isForeign
	// isOfEpoch says that the subscription wrote it in the clear's own epoch.
	isOfEpoch
	// isRival says that it is among the rivals.
	isRival
)

func (n nature) has(all nature) bool { return n&all == all }

// history sums up one key's records in a partition. Some readers go by the last, and some by the one of the highest version.
type history struct {
	last, highest nature
	version       destination.Version
	// keyBytes is the last record's header of that name. Only tables' rows have its offset.
	keyBytes string
	offset   int64
}

func (h history) Then(later history) history {
	if later.version.Below(h.version) {
		later.highest, later.version = h.highest, h.version
	}
	return later
}

func (h history) Size() int { return len(h.keyBytes) }

func (h history) Append(data []byte) []byte {
	for _, number := range []uint64{uint64(h.last), uint64(h.highest), h.version.Epoch, h.version.CommitTS, uint64(h.offset)} {
		data = binary.AppendUvarint(data, number)
	}
	return tally.AppendText(data, h.keyBytes)
}

func (history) Read(r *tally.Reader) history {
	return history{last: nature(r.Number()), highest: nature(r.Number()), version: destination.Version{Epoch: r.Number(), CommitTS: r.Number()}, offset: int64(r.Number()), keyBytes: r.Text()}
}
