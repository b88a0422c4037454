package files

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"time"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

// A marker is one request, so it must fit whatever limit a proxy has. Its clears can go ahead in markers
// of their own, since they may be repeated. Its files cannot, so it ends at an earlier checkpoint.

const (
	unlimitedMarker = math.MaxInt32
	// smallMarkerBytes is a size that is blamed only by an answer that says so.
	smallMarkerBytes = 1 << 10
)

func (w *writer) markersAreLimited() bool { return w.markers.Ceiling() < unlimitedMarker }

func jsonBytes(v any) int {
	data, _ := json.Marshal(v) // Markers hold nothing that can fail.
	return len(data)
}

// Full reports whether the next marker is as large as the place is known to take.
func (w *writer) Full() bool {
	w.checkpoints++
	return w.markersAreLimited() && jsonBytes(w.next) >= w.markers.Ceiling()
}

// shedClears adds markers with the position of the last one, until few enough clears are left for the next.
func (w *writer) shedClears() error {
	for w.markersAreLimited() && len(w.next.Files) == 0 { // Files are named after their marker.
		fitting := rangesWithin(w.next.Clear, w.markers.Ceiling())
		if fitting == len(w.next.Clear) {
			break
		}
		rest, cleared, schema := w.next.Clear[fitting:], w.cleared, w.next.Schema
		w.next.Clear, w.next.Epoch, w.cleared = w.next.Clear[:fitting], w.epoch, nil
		if err := w.describeCoverage(); err != nil {
			return err
		}
		if err := w.addNext(destination.Checkpoint{Position: w.last.Position, ResumeTS: w.last.ResumeTS}); err != nil {
			return err
		}
		w.next.Clear, w.cleared, w.next.Schema = rest, cleared, schema
	}
	return nil
}

// rangesWithin returns how many of the first ranges fit in so many bytes, but at least one if there is any.
func rangesWithin(ranges []encoding.Range, bytes int) int {
	for i, r := range ranges {
		if bytes -= jsonBytes(r); bytes < 0 {
			return max(i, 1)
		}
	}
	return len(ranges)
}

// offerNext stores the next marker, and learns from the outcome how large the later ones may be.
func (w *writer) offerNext() error {
	began := time.Now()
	err := w.chain.add(w.ctx, w.next)
	size := jsonBytes(w.next)
	// One that has overshot the size by its last checkpoint must still lower that.
	blamed, divisible := min(size, w.markers.Ceiling()), len(w.next.Clear) > 1 || w.checkpoints > 1
	switch {
	case err == nil:
		w.markers.Succeeded(size, time.Since(began), timeoutFor(int64(size)))
	case errors.Is(err, errTooLarge) && !divisible:
		return destination.Permanentf("a marker of %d bytes cannot be divided, since it has the files of one checkpoint: %w; raise that limit", size, err)
	case errors.Is(err, errTooLarge):
		w.markers.TooLarge(blamed)
	case size > smallMarkerBytes && !errors.Is(err, fs.ErrExist) && w.ctx.Err() == nil && probe(w.ctx, w.chain.place) == nil:
		w.markers.Failed(blamed)
		return fmt.Errorf("%w: %w", errMayBeTooLarge, err)
	}
	return err
}
