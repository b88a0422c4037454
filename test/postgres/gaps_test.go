package postgres

import (
	"fmt"
	"strings"
	"testing"

	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// lenient returns a part that goes on without refused rows, and has the keys within territory.
func lenient(part destination.Part, territory keys.Range) destination.Part {
	sinktest.PassRefused(&part)
	part.Scope = func() destination.Scope {
		return destination.Scope{Territory: keys.Share{Ranges: keys.Set{territory}}, Followed: keys.Set{keys.Everything}}
	}
	return part
}

func (db *database) expectLeftOut(want ...string) {
	db.Helper()
	db.expect("SELECT coalesce(encode(key, 'escape'), 'others') FROM orders_fairfeed, unnest(left_out) AS key ORDER BY key", want...)
}

func TestATableHasNoWatermarkWhileItLacksAKey(t *testing.T) {
	db := newDatabase(t)
	w := db.open(asText, lenient(sinktest.Part(1), keys.Everything))
	sinktest.Must(t, commit(w, 1, "a=1"), commit(w, 2, "a=\x00", "b=\x00", "c=\x00", "z=\x00"))
	db.expectWatermarks("0")
	db.expect("SELECT partial_watermark::text FROM orders_fairfeed", "2")

	w = db.open(asText, lenient(sinktest.Part(2), keys.Everything))
	sinktest.Must(t, commit(w, 3, "a=2", "b", "c=\x00"))
	db.expectLeftOut("c", "z")
	db.expectWatermarks("0")

	first := db.open(asText, lenient(partOf(0, 2, 3), keys.Range{End: "m"}))
	second := db.open(asText, lenient(partOf(1, 2, 3), keys.Range{Start: "m", End: keys.Infinity}))
	sinktest.Must(t, commit(first, 4, "c=1"), commit(second, 4))
	db.expectWatermarks("4", "0")
	sinktest.Must(t, second.Clear(keys.Share{Ranges: keys.Set{keys.Prefix([]byte("z"))}}, 0), commit(second, 5))
	db.expectWatermarks("4", "5")
	db.expectLeftOut()
}

func TestKeysThatAreTooManyToListAreMissingUntilAllAreCleared(t *testing.T) {
	db := newDatabase(t)
	var puts, deletes []string
	for i := range 20 {
		key := fmt.Sprint(i, strings.Repeat("k", 100<<10))
		puts, deletes = append(puts, key+"=\x00"), append(deletes, key)
	}
	sinktest.Must(t, commit(db.open(asText, lenient(sinktest.Part(1), keys.Everything)), 1, puts...))
	w := db.open(asText, sinktest.Part(2))
	sinktest.Must(t, w.Clear(keys.Share{Ranges: keys.Set{{End: "m"}}}, 0), commit(w, 2, deletes...))
	db.expectLeftOut("others")
	db.expectWatermarks("0")
	sinktest.Must(t, w.Clear(everyKey, 0), commit(w, 3))
	db.expectWatermarks("3")
}

func TestATableThatIsAheadOfItsStreamHasNoWatermark(t *testing.T) {
	db := newDatabase(t)
	sinktest.Must(t, commit(db.open(asText, sinktest.Part(1)), 30, "a=written at 30"))
	seekBack := func(generation uint64) destination.Writer {
		part := sinktest.Part(generation)
		part.Generation = generation
		return db.open(asText, part)
	}
	sinktest.Must(t, commit(seekBack(2), 10))
	w := seekBack(3)
	sinktest.Must(t, commit(w, 20))
	db.expectWatermarks("0")
	sinktest.Must(t, commit(w, 30, "a=written at 30"))
	db.expectWatermarks("30")

	w = seekBack(4)
	sinktest.Must(t, w.Clear(everyKey, 0), commit(w, 10))
	db.expectWatermarks("10")
}
