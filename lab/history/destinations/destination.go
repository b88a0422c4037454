// Package destinations receives what sinks deliver, as docs/sinks.md tells a reader to, and records it.
package destinations

import (
	"encoding/json"
	"errors"
	"strings"
	"sync"

	"github.com/fairfeed/fairfeed/lab/history/record"
)

// Destination is one sink's reader. It must be closed.
type Destination struct {
	// URI is what to give as the subscription's sink.
	URI  string
	stop func()

	mu         sync.Mutex
	deliveries []record.Delivery
	// watermarks holds the last delivery of each part that had one.
	watermarks map[int]record.Delivery
	// malformed is the first thing that did not have the documented form.
	malformed error
}

func newDestination() *Destination { return &Destination{watermarks: map[int]record.Delivery{}} }

func (d *Destination) add(delivery record.Delivery) {
	d.mu.Lock()
	defer d.mu.Unlock()
	delivery.At = record.Now()
	d.deliveries = append(d.deliveries, delivery)
	if delivery.Watermark != 0 && delivery.Session >= d.watermarks[delivery.Part].Session {
		d.watermarks[delivery.Part] = delivery
	}
}

func (d *Destination) reject(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.malformed == nil {
		d.malformed = err
	}
}

// Watermark returns a part's latest, or 0 if that is from before the generation.
func (d *Destination) Watermark(part int, generation uint64) uint64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.watermarks[part].Generation < generation {
		return 0
	}
	return d.watermarks[part].Watermark
}

// Close returns all that was delivered, and an error if some of it was malformed.
func (d *Destination) Close() ([]record.Delivery, error) {
	d.stop()
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.deliveries, d.malformed
}

// notice is the fields that requests, Kafka's notices and markers have in common.
type notice struct {
	Part, Parts         uint32
	Generation, Session uint64
	Watermark           uint64 `json:",string"`
	Clear               []struct {
		record.Range
		Hashed bool
	}
}

func (n notice) delivery() record.Delivery {
	d := record.Delivery{Part: int(n.Part), Generation: n.Generation, Session: n.Session, Watermark: n.Watermark}
	if len(n.Clear) > 0 {
		d.Clear = &record.Share{Part: n.Part, Parts: n.Parts}
	}
	for _, keys := range n.Clear {
		if keys.Hashed {
			d.Clear.Hashed = append(d.Clear.Hashed, keys.Range)
		} else {
			d.Clear.Whole = append(d.Clear.Whole, keys.Range)
		}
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
