package tikv

import (
	"context"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
)

// A piece ends with a page that is not full, so it should have several.
const maxVersionPieces, minPagesPerPiece = 64, 4

// Parallel lets a read of stored versions take more scan slots than its own. Its keys then come in no order.
type Parallel struct {
	// PageEnds is the keys at which the last such read of the span ended its pages. Each read replaces it.
	PageEnds []string
	// Acquire waits for one more slot.
	Acquire func(context.Context) (release func(), _ error)
}

// bounds cuts the keys from start to end into pieces of about one size.
func (p *Parallel) bounds(start, end string) []string {
	bounds, step := []string{start}, max(len(p.PageEnds)/maxVersionPieces+1, minPagesPerPiece)
	for i := step - 1; i < len(p.PageEnds); i += step {
		if key := p.PageEnds[i]; bounds[len(bounds)-1] < key && key < end {
			bounds = append(bounds, key)
		}
	}
	return append(bounds, end)
}

// readVersionsInParallel is readVersions. The read's own slot takes one piece after another, so it never waits for more.
func (s *Store) readVersionsInParallel(ctx context.Context, read *historyRead, start string) error {
	bounds := read.Parallel.bounds(start, read.Span.End)
	pageEnds, unread := make([][]string, len(bounds)-1), make(chan int, len(bounds))
	for i := range pageEnds {
		unread <- i
	}
	close(unread)

	var visiting sync.Mutex
	wanted := true
	visit := func(row *Row) bool {
		visiting.Lock()
		defer visiting.Unlock()
		wanted = wanted && read.visit(row)
		return wanted
	}
	group, ctx := errgroup.WithContext(ctx)
	readPiece := func(i int) (err error) {
		piece := *read
		piece.Span.End, piece.visit, piece.lastKey = bounds[i+1], visit, slices.Clone(read.lastKey)
		piece.pageEnded = func(key []byte) { pageEnds[i] = append(pageEnds[i], string(key)) }
		return s.readVersions(ctx, piece.HistoryRequest, bounds[i], piece.take)
	}
	inLine, leaveLine := context.WithCancel(ctx)
	defer leaveLine()
	for range len(pageEnds) - 1 {
		group.Go(func() error {
			if release, err := read.Parallel.Acquire(inLine); err == nil {
				defer release()
				if i, ok := <-unread; ok {
					return readPiece(i)
				}
			}
			return nil
		})
	}
	group.Go(func() error {
		for i := range unread {
			if err := readPiece(i); err != nil {
				return err
			}
		}
		leaveLine()
		return nil
	})
	err := group.Wait()
	read.Parallel.PageEnds = slices.Concat(pageEnds...)
	return err
}
