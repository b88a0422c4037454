package files

import (
	"fmt"
	"path"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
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
	var lacking, damaged uint64
	for end := w.found.Sequence; end > 0; end -= min(end, markersPerLook) {
		markers, err := w.inspect(end-min(end, markersPerLook)+1, end)
		if err != nil {
			return err
		}
		for _, m := range slices.Backward(markers) {
			switch {
			case len(m.Files) == 0:
			case m.whole:
				damaged = lacking
			default:
				lacking = m.Sequence
			}
		}
		if !w.mayBeBehind() || markers[0].Sequence == 0 || w.found.Time.Sub(markers[0].Time) > longestBackup {
			break
		}
	}
	if damaged == 0 {
		return nil
	}
	return fmt.Errorf("%s lacks its files, as while a backup is being restored, or if that was taken of a running sink; "+
		"if the restore is over, delete that marker and the part's later ones", w.chain.name(damaged))
}

// inspected is zero for a marker that has been deleted.
type inspected struct {
	marker
	whole bool
}

func (w *writer) inspect(first, last uint64) ([]inspected, error) {
	var reading errgroup.Group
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
		all[i].whole = !slices.ContainsFunc(m.Files, func(file listed) bool {
			_, found := slices.BinarySearch(*listings[path.Dir(file.Path)], path.Base(file.Path))
			return !found
		})
	}
	return all, err
}
