package files

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// contents is what the markers that a reader needs have listed.
type contents struct {
	files   []neededFile
	leftOut map[string]rowVersion
	// clears ascend by version. ranks has, for each way to share keys by hash, the place from 1 of each key's last clear.
	clears []rowVersion
	ranks  map[hashShare]keys.Timeline
}

type neededFile struct {
	Path  string
	epoch uint64
	// columnIDs is by the names that a table's columns had when the file was written.
	columnIDs map[string]int64
}

// hashShare is zero for all keys.
type hashShare struct{ part, parts uint32 }

func readContents(ctx context.Context, p place, ends map[int]marker) (*contents, error) {
	chains, err := readNeededMarkers(ctx, p, ends)
	if err != nil {
		return nil, err
	}
	c := &contents{leftOut: map[string]rowVersion{}, ranks: map[hashShare]keys.Timeline{}}
	cleared := map[rowVersion]map[hashShare][]keys.Range{}
	for _, markers := range chains {
		columnIDs := map[string]map[string]int64{}
		for _, m := range slices.Backward(markers) {
			if err := readColumnIDs(ctx, p, m.Schema, columnIDs); err != nil {
				return nil, err
			}
			for _, file := range m.Files {
				c.files = append(c.files, neededFile{file.Path, m.Epoch, columnIDs[fmt.Sprint(file.PhysicalID)]})
			}
			for _, left := range m.LeftOut {
				if v := (rowVersion{m.Epoch, left.CommitTS}); v.compare(c.leftOut[string(left.Key)]) > 0 {
					c.leftOut[string(left.Key)] = v
				}
			}
			for _, r := range m.Clear {
				v, share := rowVersion{m.Epoch, r.BeforeTS}, hashShare{}
				if r.Hashed {
					share = hashShare{uint32(m.Part), uint32(m.Parts)}
				}
				if cleared[v] == nil {
					cleared[v] = map[hashShare][]keys.Range{}
				}
				cleared[v][share] = append(cleared[v][share], keys.NewRange(r.Start, r.End))
			}
		}
	}
	c.rank(cleared)
	return c, nil
}

func (c *contents) rank(cleared map[rowVersion]map[hashShare][]keys.Range) {
	c.clears = slices.SortedFunc(maps.Keys(cleared), rowVersion.compare)
	for i, v := range c.clears {
		for share, ranges := range cleared[v] {
			var step keys.Timeline
			for _, r := range keys.NewSet(ranges...) {
				step.Add(r, uint64(i+1))
			}
			c.ranks[share] = c.ranks[share].Join(step)
		}
	}
}

var everyKey = keys.Set{keys.Everything}

func (c *contents) voids(key []byte, v rowVersion) bool {
	for share, ranks := range c.ranks {
		if rank := ranks.At(key); rank > 0 && c.clears[rank-1].compare(v) > 0 && (keys.Share{HashedRanges: everyKey, Part: share.part, Parts: share.parts}).Contains(key) {
			return true
		}
	}
	return false
}

// readColumnIDs adds those of a marker's definitions, by physical id.
func readColumnIDs(ctx context.Context, p place, schema *markerSchema, into map[string]map[string]int64) error {
	if schema == nil {
		return nil
	}
	for _, file := range schema.Files {
		lines, err := p.Read(ctx, file.Path)
		if errors.Is(err, fs.ErrNotExist) {
			return errMissing(file.Path)
		} else if err != nil {
			return err
		}
		for line := range bytes.Lines(lines) {
			var d definition
			if err := json.Unmarshal(line, &d); err != nil {
				return fmt.Errorf("%s: %w", file.Path, err)
			}
			ids := map[string]int64{}
			for _, column := range d.Columns {
				ids[column.Name] = column.ID
			}
			for _, id := range d.PhysicalIDs {
				into[id] = ids
			}
		}
	}
	return nil
}

// descent reads a chain from a marker down.
type descent struct {
	chain
	// ahead has those that have been read and not taken, the newest first. It is empty only at the chain's start.
	ahead []marker
	// gap, unless nil, is why the one below those could not be read.
	gap error
}

// readNeededMarkers returns each chain's, the newest first, from the last time that all the parts cleared all their keys. It leaves out empty ones.
func readNeededMarkers(ctx context.Context, p place, ends map[int]marker) (map[int][]marker, error) {
	var descents []*descent
	for part, last := range ends {
		descents = append(descents, &descent{chain: chain{place: p, part: part}, ahead: []marker{last}})
	}
	for needed := map[int][]marker{}; ; {
		descents = slices.DeleteFunc(descents, func(d *descent) bool { return len(d.ahead) == 0 })
		if len(descents) == 0 {
			return needed, nil
		}
		newest := slices.MaxFunc(descents, func(a, b *descent) int { return cmp.Compare(a.ahead[0].Epoch, b.ahead[0].Epoch) }).ahead[0]
		if newest.Epoch == 0 {
			return nil, errors.New("some of its markers are of version 1, whose rows have no epoch; seek the subscription with a snapshot")
		}
		// starts has, by part, how many markers are needed if this epoch is the first.
		starts, gap := map[int]int{}, error(nil)
		for _, d := range descents {
			for len(d.ahead) > 0 && d.ahead[0].Epoch >= newest.Epoch {
				m := d.take(ctx)
				if m.Position, m.Takeovers = nil, nil; !m.isEmpty() {
					needed[d.part] = append(needed[d.part], m)
				}
				if _, found := starts[d.part]; m.ClearsAll && !found {
					starts[d.part] = len(needed[d.part])
				}
			}
			if len(d.ahead) == 0 {
				gap = cmp.Or(gap, d.gap)
			}
		}
		if len(starts) < newest.Parts && gap == nil {
			continue
		}
		if len(starts) < newest.Parts {
			return nil, gap
		}
		for part, count := range starts {
			needed[part] = needed[part][:count]
		}
		return needed, nil
	}
}

func (d *descent) take(ctx context.Context) marker {
	m := d.ahead[0]
	if d.ahead = d.ahead[1:]; len(d.ahead) > 0 || d.gap != nil {
		return m
	}
	count := min(m.Sequence-1, concurrentReads)
	markers, failures := make([]marker, count), make([]error, count)
	var reading sync.WaitGroup
	for i := range count {
		reading.Go(func() {
			name := d.name(m.Sequence - 1 - i)
			failures[i] = contain.Run(func() (err error) {
				markers[i], err = d.read(ctx, name)
				return err
			})
			if errors.Is(failures[i], fs.ErrNotExist) {
				failures[i] = errMissing(name)
			}
		})
	}
	reading.Wait()
	if d.ahead, d.gap = markers, cmp.Or(failures...); d.gap != nil {
		d.ahead = markers[:slices.IndexFunc(failures, func(err error) bool { return err != nil })]
	}
	return m
}
