package condition

import (
	"bufio"
	"compress/gzip"
	"embed"
	"encoding/binary"
	"fmt"
	"sort"
	"sync"
)

// weightFiles has what WEIGHT_STRING gives for every character, since each collation keeps to one version of Unicode and no library does.
// A line is a run: its first character, its step, and x before its weights, all in hex. TestEveryCharacterWeighsAsInMySQL writes them.
//
//go:embed weights/*.gz
var weightFiles embed.FS

// run is the characters from first up to the next run. Each has the weights of the one before, with the last higher by step.
type run struct {
	first, step rune
	weights     []byte
}

// weighing returns a function that appends a text's weights in that collation. It reads them when first called.
func weighing(collation string) func(key, text []byte) []byte {
	load := sync.OnceValue(func() []run {
		runs, err := readRuns(collation)
		if err != nil {
			panic(err) // The file is part of the program.
		}
		return runs
	})
	return func(key, text []byte) []byte {
		runs := load()
		for _, r := range string(text) {
			// No more runs than characters precede r, which shortens the search for ASCII.
			in := runs[sort.Search(min(len(runs), int(r)+1), func(i int) bool { return runs[i].first > r })-1]
			if key = append(key, in.weights...); in.step != 0 {
				last := key[len(key)-2:]
				binary.BigEndian.PutUint16(last, binary.BigEndian.Uint16(last)+uint16(in.step*(r-in.first)))
			}
		}
		return key
	}
}

func readRuns(collation string) (runs []run, _ error) {
	file, err := weightFiles.Open("weights/" + collation + ".gz")
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	lines := bufio.NewScanner(text)
	for lines.Scan() {
		var next run
		if n, err := fmt.Sscanf(lines.Text(), "%x %x x%x", &next.first, &next.step, &next.weights); n < 2 { // Some characters have no weight.
			return nil, err
		}
		runs = append(runs, next)
	}
	return runs, lines.Err()
}

// Weigh returns the bytes by which a collation compares text.
func Weigh(collation, value string) []byte {
	key, _ := collations[collation].constant(token{text, value})
	return key
}
