package destinations

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/lab/history/chance"
	"github.com/fairfeed/fairfeed/lab/history/record"
)

// OpenFiles follows each part's chain of markers while it is written, in a folder of the pullers' --sink-dir.
func OpenFiles(sinkDir, folder string, mostParts int) *Destination {
	f := &files{Destination: newDestination(), root: os.DirFS(filepath.Join(sinkDir, folder)), chains: make([]chain, mostParts)}
	ctx, cancel := context.WithCancel(context.Background())
	var following sync.WaitGroup
	following.Go(func() {
		for chance.Sleep(ctx, 200*time.Millisecond) {
			f.follow()
		}
	})
	f.URI = "file:" + folder + "?flush-interval=500ms&file-size=1MiB&idle-interval=500ms"
	f.BackUp = func(context.Context) (func(context.Context) error, error) {
		// A file never changes, so its name will do. Markers come first, so that each has its files.
		kept := slices.Concat(f.find("part-*/*/*.json"), f.find("part-*/*/*.ndjson"))
		return func(context.Context) (err error) {
			for _, path := range f.find("part-*/*/*") {
				if !slices.Contains(kept, path) {
					err = errors.Join(err, os.Remove(filepath.Join(sinkDir, folder, path)))
				}
			}
			return err
		}, nil
	}
	f.stop = func() {
		cancel()
		following.Wait()
		f.checkChains()
	}
	return f.Destination
}

type files struct {
	*Destination
	root   fs.FS
	chains []chain
}

// chain is how far one part's markers have been read.
type chain struct {
	markers      int
	highestEpoch uint64
}

func (f *files) find(pattern string) []string {
	paths, _ := fs.Glob(f.root, pattern) // it fails only for a bad pattern
	return paths
}

// follow reads until no chain has more, and records the earlier epochs first.
// A new part's watermark rests on what the old parts wrote, so it must not overtake their markers merely by being read first.
func (f *files) follow() {
	byEpoch := map[uint64][]record.Delivery{}
	for more := true; more; {
		more = false
		for part := range f.chains {
			c := &f.chains[part]
			next := f.find(fmt.Sprintf("part-%d/*/%012d.json", part, c.markers+1))
			if len(next) == 0 {
				continue
			}
			delivery, err := f.readMarker(next[0])
			if err != nil {
				f.reject(fmt.Errorf("%s: %w", next[0], err))
			}
			c.markers, c.highestEpoch, more = c.markers+1, max(c.highestEpoch, delivery.Epoch), true
			byEpoch[c.highestEpoch] = append(byEpoch[c.highestEpoch], delivery)
		}
	}
	for _, epoch := range slices.Sorted(maps.Keys(byEpoch)) {
		for _, delivery := range byEpoch[epoch] {
			f.add(delivery)
		}
	}
}

// checkChains looks for markers beyond a gap. It lists them first, since the sink is still writing.
func (f *files) checkChains() {
	listed := len(f.find("part-*/*/*.json"))
	f.follow()
	if reached := len(f.deliveries); reached < listed {
		f.reject(fmt.Errorf("the chains reach only %d of %d markers", reached, listed))
	}
}

func (f *files) readMarker(path string) (record.Delivery, error) {
	var marker struct {
		notice
		ResumeTS uint64 `json:"resume_ts,string"`
		Files    []struct {
			Path        string
			Rows, Bytes int
		}
	}
	text, err := fs.ReadFile(f.root, path)
	if err == nil {
		err = json.Unmarshal(text, &marker)
	}
	delivery := marker.delivery()
	delivery.ResumeTS = marker.ResumeTS
	if err != nil {
		return delivery, err
	}
	for _, file := range marker.Files {
		rows, size, err := f.readRows(file.Path)
		if err != nil {
			return delivery, err
		}
		if len(rows) != file.Rows || size != file.Bytes {
			return delivery, fmt.Errorf("it lists %+v, which has %d rows in %d bytes", file, len(rows), size)
		}
		delivery.Rows = append(delivery.Rows, rows...)
	}
	return delivery, nil
}

func (f *files) readRows(path string) (rows []record.Row, size int, _ error) {
	text, err := fs.ReadFile(f.root, path)
	if err != nil {
		return nil, 0, err
	}
	for line := range bytes.Lines(text) {
		var row rawRow
		if err := json.Unmarshal(line, &row); err != nil {
			return nil, 0, err
		}
		rows = append(rows, row.Row)
	}
	return rows, len(text), nil
}
