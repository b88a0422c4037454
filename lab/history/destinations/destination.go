// Package destinations receives what sinks deliver, as docs/sinks.md tells a reader to, and records it.
package destinations

import (
	"context"
	"encoding/json"
	"errors"
	"math"
	"slices"
	"strings"
	"sync"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// Destination is one sink's reader. It must be closed.
type Destination struct {
	// URI is what to give as the subscription's sink.
	URI string
	// BackUp is set for a folder and a table. The sink must not run during the restore, which may be repeated if it fails.
	BackUp func(context.Context) (restore func(context.Context) error, _ error)

	partitions int
	stop       func()
	// mayBeUnused says that the sink left before it was seen to acknowledge anything.
	mayBeUnused bool
	// left says that the sink has moved to another.
	left bool

	mu         sync.Mutex
	deliveries []record.Delivery
	reads      []record.Read
	// watermarks holds the highest of each lane, with its epoch.
	watermarks map[lane]record.Version
	// malformed is the first thing that did not have the documented form.
	malformed error
}

// lane is what one part writes to one partition.
type lane struct{ part, partition int }

func newDestination() *Destination {
	return &Destination{partitions: 1, watermarks: map[lane]record.Version{}}
}

func (d *Destination) add(delivery record.Delivery) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delivery.At = record.Now()
	d.deliveries = append(d.deliveries, delivery)
	in, reached := lane{delivery.Part, delivery.Partition}, record.Version{Epoch: delivery.Epoch, TS: delivery.Watermark}
	if delivery.Watermark != 0 && d.watermarks[in].Below(reached) {
		d.watermarks[in] = reached
	}
}

func (d *Destination) reject(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.malformed == nil {
		d.malformed = err
	}
}

// Watermark returns the one that a part has reached in every partition. Those from before an epoch count as 0.
func (d *Destination) Watermark(part int, epoch uint64) uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	lowest := uint64(math.MaxUint64)
	for partition := range d.partitions {
		reached := d.watermarks[lane{part, partition}]
		if reached.Epoch < epoch {
			return 0
		}
		lowest = min(lowest, reached.TS)
	}
	return lowest
}

// Close fills in the reader's half of a sink's record, and returns an error if some of it was malformed.
func (d *Destination) Close(sink *record.Sink) error {
	d.left, d.mayBeUnused = sink.Left, sink.Left && !sink.Acknowledged
	d.stop()
	d.mu.Lock()
	defer d.mu.Unlock()
	sink.Partitions, sink.Deliveries, sink.Reads = d.partitions, d.deliveries, d.reads
	return d.malformed
}

// notice is the fields that requests, Kafka's notices and markers have in common.
type notice struct {
	Part, Parts         uint32
	Generation, Session uint64
	Epoch, Watermark    uint64 `json:",string"`
	Clear               []clearedRange
	// ClearOwn counts as a clear, since nothing else writes to the copy.
	ClearOwn []clearedRange `json:"clear_own"`
}

type clearedRange struct {
	record.Range
	Hashed   bool
	BeforeTS uint64 `json:"before_ts,string"`
}

func (n notice) delivery() record.Delivery {
	d := record.Delivery{Epoch: n.Epoch, Part: int(n.Part), Parts: int(n.Parts), Generation: n.Generation, Session: n.Session, Watermark: n.Watermark}
	for _, clear := range slices.Concat(n.Clear, n.ClearOwn) {
		keys := record.Share{Whole: record.Ranges{clear.Range}, Part: n.Part, Parts: n.Parts}
		if clear.Hashed {
			keys.Whole, keys.Hashed = nil, keys.Whole
		}
		d.Clears = append(d.Clears, record.Cleared{Keys: keys, BeforeTS: clear.BeforeTS})
	}
	return d
}

// rawRow reads a row in the raw encoding.
type rawRow struct{ record.Row }

func (r *rawRow) UnmarshalJSON(text []byte) error {
	var fields struct {
		Op         string
		CommitTS   uint64 `json:"commit_ts,string"`
		Key, Value []byte
		Previous   []byte `json:"previous_value"`
	}
	if err := json.Unmarshal(text, &fields); err != nil {
		return err
	}
	var err error
	r.Row, err = rowOf(fields.Op, fields.CommitTS, fields.Key, fields.Value, fields.Previous)
	return err
}

func rowOf(op string, ts uint64, key, value, previous []byte) (record.Row, error) {
	row := record.Row{Key: string(key), TS: ts, Op: record.Op(strings.ToUpper(op)), Value: record.ValueOf(value), Previous: record.ValueOf(previous)}
	if row.Op == record.Delete && value != nil {
		return row, errors.New("a delete has a value that is not null: " + row.String())
	}
	return row, nil
}
