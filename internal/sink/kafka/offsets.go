package kafka

import (
	"encoding/binary"
	"slices"

	"github.com/fairfeed/fairfeed/internal/base/scratch"
)

const buckets = 256

// offsets sorts those of one range in bounded memory. On disk they are in runs, with a piece for each bucket of the range.
type offsets struct {
	disk     *scratch.Disk
	most     int
	from, to int64
	held     []int64
	file     *scratch.File
	runs     [][]scratch.Extent
}

// add reports false if there is no room for more.
func (o *offsets) add(offset int64) bool {
	if o.held = append(o.held, offset); len(o.held) < o.most {
		return true
	}
	if o.file == nil && o.disk != nil {
		o.file, _ = o.disk.Create()
	}
	if o.file == nil {
		return false
	}
	var data []byte
	var ends []int
	for _, some := range o.inBuckets() {
		for _, offset := range some {
			data = binary.LittleEndian.AppendUint64(data, uint64(offset))
		}
		ends = append(ends, len(data))
	}
	run, err := o.file.AppendPieces(data, ends)
	if err == nil {
		o.runs, o.held = append(o.runs, run), o.held[:0]
	}
	return err == nil
}

func (o *offsets) inBuckets() (all [buckets][]int64) {
	width := (o.to-o.from)/buckets + 1
	for _, offset := range o.held {
		bucket := max(offset-o.from, 0) / width
		all[bucket] = append(all[bucket], offset)
	}
	return all
}

// each visits all the offsets in order, some at a time.
func (o *offsets) each(visit func([]int64) error) (err error) {
	var some []int64
	var piece []byte
	for bucket, held := range o.inBuckets() {
		some = append(some, held...)
		for _, run := range o.runs {
			if piece, err = o.file.Read(piece[:0], run[bucket]); err != nil {
				return err
			}
			for offset := range slices.Chunk(piece, 8) {
				some = append(some, int64(binary.LittleEndian.Uint64(offset)))
			}
		}
		if len(some) >= o.most || bucket == buckets-1 {
			slices.Sort(some)
			if err := visit(some); err != nil {
				return err
			}
			some = some[:0]
		}
	}
	return nil
}

func (o *offsets) close() {
	if o != nil && o.file != nil {
		o.file.Remove()
	}
}
