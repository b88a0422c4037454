package files

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

const (
	// markersPerLook is how many are read at a time. A writer that has no other sign of a restore reads only the last so many.
	markersPerLook = 64
	// longestBackup is how long the copying of a live place may take.
	longestBackup = 24 * time.Hour
)

// checkTablesFiles fails if a marker lacks its files, and an older one has its own. Readers delete the oldest first, so the
// place is then a backup that copied the tables' folders before the markers. Intents lie beside the markers, and cannot show that.
// It removes nothing, since a restore may yet bring those files.
func (w *writer) checkTablesFiles() error {
	search := damageSearch{chain: w.chain, lackingIn: map[string]uint64{}}
	for end := w.found.Sequence; end > 0; end -= min(end, markersPerLook) {
		markers, err := w.inspect(end-min(end, markersPerLook)+1, end)
		if err != nil {
			return err
		}
		for _, m := range slices.Backward(markers) {
			search.add(m)
		}
		if !w.mayBeBehind() || markers[0].Sequence == 0 || w.found.Time.Sub(markers[0].Time) > longestBackup {
			break
		}
	}
	if search.damaged == 0 {
		return nil
	}
	return fmt.Errorf("%s lacks its files, as while a backup is being restored, or if that was taken of a running sink; "+
		"if the restore is over, delete that marker and the part's later ones", w.chain.name(search.damaged))
}

// damageSearch takes a chain's markers, the newest first.
type damageSearch struct {
	chain chain
	// cleared has the keys that later markers clear. No copy needs their files, so their tables' folders may have been deleted.
	cleared keys.Set
	// lacking is the oldest marker without a file that a copy needs. lackingIn has the oldest without any file, by table's folder.
	lacking   uint64
	lackingIn map[string]uint64
	// damaged is the oldest marker whose missing files are newer than some that are there, or 0.
	damaged uint64
}

func (s *damageSearch) add(m inspected) {
	var kept, lost []string
	for _, file := range m.Files {
		folder, _, _ := strings.Cut(file.Path, s.chain.stem(m.Sequence))
		if !m.missing[file.Path] {
			kept = append(kept, folder)
		} else if lost = append(lost, folder); !s.cleared.Overlaps(row.Range(file.PhysicalID)) {
			s.lacking = m.Sequence
		}
	}
	if len(kept) > 0 && s.lacking != m.Sequence {
		s.blame(s.lacking)
	}
	for _, folder := range kept {
		s.blame(s.lackingIn[folder])
	}
	for _, folder := range lost {
		s.lackingIn[folder] = m.Sequence
	}
	var ranges []keys.Range
	for _, r := range m.Clear {
		ranges = append(ranges, keys.NewRange(r.Start, r.End))
	}
	if len(ranges) > 0 {
		s.cleared = s.cleared.Union(keys.NewSet(ranges...))
	}
}

func (s *damageSearch) blame(sequence uint64) {
	if sequence > 0 && (s.damaged == 0 || sequence < s.damaged) {
		s.damaged = sequence
	}
}

// inspected is zero for a marker that has been deleted.
type inspected struct {
	marker
	missing map[string]bool
}

func (w *writer) inspect(first, last uint64) ([]inspected, error) {
	var reading contain.Group
	reading.SetLimit(concurrentReads)
	all := make([]inspected, last-first+1)
	for i := range all {
		reading.Go(func() error {
			m, err := w.chain.read(w.ctx, w.chain.name(first+uint64(i)))
			all[i].marker = m
			return ignoreMissing(err)
		})
	}
	if err := reading.Wait(); err != nil {
		return nil, err
	}
	// Many markers share each folder, so it is listed once.
	listings := map[string]*[]string{}
	for _, m := range all {
		for _, file := range m.Files {
			if folder, names := path.Dir(file.Path), new([]string); listings[folder] == nil {
				listings[folder] = names
				reading.Go(func() (err error) {
					*names, err = w.chain.place.List(w.ctx, folder, "")
					return err
				})
			}
		}
	}
	err := reading.Wait()
	for i, m := range all {
		all[i].missing = map[string]bool{}
		for _, file := range m.Files {
			if _, found := slices.BinarySearch(*listings[path.Dir(file.Path)], path.Base(file.Path)); !found {
				all[i].missing[file.Path] = true
			}
		}
	}
	return all, err
}
