package tables

import (
	"bytes"
	"compress/gzip"
	"encoding/binary"
	"flag"
	"fmt"
	"os"
	"strconv"
	"testing"

	"github.com/fairfeed/fairfeed/internal/tidb/condition"
)

var writeWeights = flag.Bool("write-weights", false, "write the collations' weights anew, from MySQL")

func TestEveryCharacterWeighsAsInMySQL(t *testing.T) {
	t.Parallel()
	s := startFront(t).createDatabase(t, "weights")
	for _, collation := range []string{"utf8mb4_general_ci", "utf8mb4_unicode_ci", "utf8mb4_0900_ai_ci"} {
		var runs weightRuns
		for plane := range 17 {
			if plane > 2 && plane != 14 && !*writeWeights { // These collations know no characters there.
				continue
			}
			for _, cells := range s.query(`WITH RECURSIVE b (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM b WHERE n < 255)
				SELECT c, WEIGHT_STRING(CONVERT(CONVERT(UNHEX(LPAD(HEX(c), 8, '0')) USING utf32) USING utf8mb4) COLLATE `+collation+`)
				FROM (SELECT ? * 65536 + high.n * 256 + low.n AS c FROM b high, b low) every WHERE c NOT BETWEEN 55296 AND 57343 ORDER BY c`, plane) {
				r, want := rune(must(strconv.Atoi(cells[0]))), []byte(cells[1])
				if *writeWeights {
					runs.add(r, want)
				} else if got := condition.Weigh(collation, string(r)+"a"); !bytes.Equal(got[:len(got)-2], want) { // A space at the end would be padding.
					t.Fatalf("in %s, %U weighs %x, and in MySQL %x", collation, r, got, want)
				}
			}
		}
		if *writeWeights {
			check(t, os.WriteFile("../../internal/tidb/condition/weights/"+collation+".gz", runs.compressed(), 0o644))
		}
	}
}

type weightRun struct {
	first, step rune
	weights     []byte
}

type weightRuns []weightRun

func (runs *weightRuns) add(r rune, weights []byte) {
	if len(*runs) > 0 {
		run, last := &(*runs)[len(*runs)-1], len(weights)-2
		if run.step == 0 && bytes.Equal(run.weights, weights) {
			return
		}
		if len(run.weights) == len(weights) && bytes.Equal(run.weights[:last], weights[:last]) {
			rise := rune(binary.BigEndian.Uint16(weights[last:]) - binary.BigEndian.Uint16(run.weights[last:]))
			if r == run.first+1 {
				run.step = rise
			}
			if rise == run.step*(r-run.first) {
				return
			}
		}
	}
	*runs = append(*runs, weightRun{first: r, weights: weights})
}

func (runs *weightRuns) compressed() []byte {
	var file bytes.Buffer
	text := must(gzip.NewWriterLevel(&file, gzip.BestCompression))
	for _, run := range *runs {
		must(fmt.Fprintf(text, "%x %x x%x\n", run.first, run.step, run.weights))
	}
	_ = text.Close() // A buffer takes everything.
	return file.Bytes()
}
