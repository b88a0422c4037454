package files

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

const (
	// markerVersion 2 added the epoch. A writer of version 1 stops at it, since its rows would lose to older ones.
	markerVersion = 2
	// markersPerFolder keeps the search for the last marker short, however long the chain is.
	markersPerFolder = 1000
	chainPrefix      = "part-"
	concurrentReads  = 16
)

var (
	folderName = regexp.MustCompile(`^\d{9}$`)
	markerName = regexp.MustCompile(`^\d{12}\.json$`)
)

// marker is a stored format, which docs/file-format.md describes.
type marker struct {
	Version  int    `json:"version"`
	Sequence uint64 `json:"sequence"`
	encoding.Notice
	SubscriptionID uint64    `json:"subscription_id,string"`
	Time           time.Time `json:"time"`
	ResumeTS       uint64    `json:"resume_ts,string"`
	Files          []listed  `json:"files"`
	Position       []byte    `json:"position"`
	// Takeovers is empty only if the writer was of a release that left no intents.
	Takeovers []takeover `json:"takeovers"`
	coverage
	Schema *markerSchema `json:"schema,omitempty"`
}

// allFiles has those with definitions too.
func (m marker) allFiles() []listed {
	if m.Schema == nil {
		return m.Files
	}
	return slices.Concat(m.Schema.Files, m.Files)
}

func (m marker) isEmpty() bool {
	return len(m.Files)+len(m.Clear)+len(m.LeftOut) == 0 && m.Schema == nil
}

type listed struct {
	// Path is relative to the sink's directory or prefix.
	Path  string `json:"path"`
	Rows  int64  `json:"rows"`
	Bytes int64  `json:"bytes"`
	// PhysicalID is that of the partition, or of the table if it has none.
	PhysicalID int64 `json:"physical_id,omitempty,string"`
}

// chain is one part's markers. Each lies beside its files, whose names begin with its number.
type chain struct {
	place place
	part  int
	// ofTables says that its rows lie in their tables' folders instead, under the same paths.
	ofTables bool
	// restoredBefore is the last session to have found the chain behind, or 0. Only the chain's own writer reads it.
	restoredBefore uint64
}

// stray is a marker that does not continue its chain. Unless it is void, it has landed after a restore.
type stray struct {
	marker
	void bool
}

func (c chain) root() string { return chainPrefix + strconv.Itoa(c.part) }

// stem is what the paths of a marker and of its files begin with.
func (c chain) stem(sequence uint64) string {
	return fmt.Sprintf("%s/%09d/%012d", c.root(), sequence/markersPerFolder, sequence)
}

func (c chain) name(sequence uint64) string { return c.stem(sequence) + ".json" }

// last returns the newest marker that continues the chain, or a zero one, and any above it.
// It refuses another subscription's. A predecessor's, of which checkOwner is the judge, has no position.
func (c chain) last(ctx context.Context, source destination.Source) (_ marker, strays []stray, _ error) {
	for below := ""; ; {
		name, err := c.lastName(ctx, below)
		if err != nil || name == "" {
			return marker{}, strays, err
		}
		m, err := c.read(ctx, name)
		if (owner{m.Subscription, m.SubscriptionID}).precedes(source) {
			m.Position, m.ResumeTS, m.Watermark = nil, 0, 0
		} else if err == nil && m.SubscriptionID != source.ID {
			if err = anothersPlace(m.Subscription); m.Subscription == source.Name {
				err = fmt.Errorf("%w. That one is the later, so to go on here, resume it with --claim, or delete this one and create it again", err)
			}
		}
		if err != nil {
			return m, strays, err
		}
		var late bool
		void, err := c.isVoid(ctx, m)
		if !void && err == nil {
			late, err = c.followsRestore(ctx, m, below)
		}
		if !void && !late || err != nil {
			return m, strays, err
		}
		below, strays = name, append(strays, stray{m, void})
	}
}

// holdings returns the position of every chain in a place. It refuses another subscription's.
func holdings(ctx context.Context, p place, source destination.Source) (destination.Holdings, error) {
	held := destination.Holdings{Positions: map[int][]byte{}}
	ends, err := lastMarkers(ctx, p, source, 0)
	for part, last := range ends {
		held.Positions[part] = last.Position
	}
	return held, err
}

// lastMarkers returns the end of each chain from firstPart on.
func lastMarkers(ctx context.Context, p place, source destination.Source, firstPart int) (map[int]marker, error) {
	names, err := p.List(ctx, "", chainPrefix)
	if err != nil {
		return nil, err
	}
	var (
		reading contain.Group
		mu      sync.Mutex
		ends    = map[int]marker{}
	)
	reading.SetLimit(concurrentReads)
	for _, name := range names {
		number, err := strconv.Atoi(strings.TrimPrefix(name, chainPrefix))
		if err != nil || number < firstPart {
			continue
		}
		reading.Go(func() error {
			last, _, err := chain{place: p, part: number}.last(ctx, source)
			mu.Lock()
			defer mu.Unlock()
			if last.Sequence > 0 {
				ends[number] = last
			}
			return err
		})
	}
	err = reading.Wait()
	return ends, err
}

// lastName returns the path of the newest marker, or "". Unless below is "", that is the newest of those before it.
func (c chain) lastName(ctx context.Context, below string) (string, error) {
	folders, err := c.place.List(ctx, c.root(), "")
	if err != nil {
		return "", err
	}
	for _, folder := range slices.Backward(folders) {
		if !folderName.MatchString(folder) {
			continue
		}
		names, err := c.place.List(ctx, path.Join(c.root(), folder), "")
		if err != nil {
			return "", err
		}
		for _, name := range slices.Backward(names) {
			if found := path.Join(c.root(), folder, name); markerName.MatchString(name) && (below == "" || found < below) {
				return found, nil
			}
		}
	}
	return "", nil
}

func (c chain) read(ctx context.Context, name string) (m marker, _ error) {
	data, err := c.place.Read(ctx, name)
	if err != nil {
		return m, err
	}
	err = json.Unmarshal(data, &m)
	switch {
	case m.Version > markerVersion:
		return m, destination.Permanentf("marker %s has version %d, and this fairfeed reads versions up to %d", name, m.Version, markerVersion)
	case err != nil || name != c.name(m.Sequence):
		return m, fmt.Errorf("marker %s is damaged, or a restore has yet to finish it", name)
	}
	return m, nil
}

// add fails with fs.ErrExist if another writer has got there first.
func (c chain) add(ctx context.Context, m marker) error {
	data, err := json.Marshal(m)
	if err != nil {
		return err
	}
	err = c.place.Create(ctx, c.name(m.Sequence), append(data, '\n'))
	if errors.Is(err, fs.ErrExist) {
		// A request whose reply was lost is sent again, and meets its own marker.
		if own, err := c.has(ctx, m); own || err != nil {
			return err
		}
	}
	return err
}

// sweep removes the files that were written for a marker, which must exist, by writers that did not add it.
func (c chain) sweep(ctx context.Context, sequence uint64) error {
	winner, err := c.read(ctx, c.name(sequence))
	if err != nil {
		return err
	}
	keep := map[string]bool{c.name(sequence): true}
	for _, file := range winner.allFiles() {
		keep[file.Path] = true
	}
	var tables []string
	if c.ofTables {
		if tables, err = tableFolders(ctx, c.place); err != nil {
			return err
		}
	}
	paths, err := c.paths(ctx, sequence, append(tables, ""))
	for _, name := range paths {
		if err == nil && !keep[name] && !c.mayBeRestored(name, sequence) {
			err = c.place.Remove(ctx, name)
		}
	}
	return err
}

// paths returns, in order, those that begin with a marker's number in some tables' folders. The folder "" is the chain's own.
func (c chain) paths(ctx context.Context, sequence uint64, tables []string) ([]string, error) {
	var listing contain.Group
	listing.SetLimit(concurrentReads)
	found := make([][]string, len(tables))
	for i, table := range tables {
		listing.Go(func() error {
			folder, prefix := path.Split(path.Join(table, c.stem(sequence)))
			names, err := c.place.List(ctx, folder, prefix)
			for _, name := range names {
				found[i] = append(found[i], folder+name)
			}
			return err
		})
	}
	err := listing.Wait()
	return slices.Sorted(slices.Values(slices.Concat(found...))), err
}
