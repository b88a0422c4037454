package tikv

import (
	"context"
	"errors"

	"golang.org/x/sync/errgroup"
)

// ErrValueMissing means that the store no longer has a version of which it has told.
var ErrValueMissing = errors.New("the store lacks the value of a commit")

// Version is a change of some key, less its values.
type Version struct {
	StartTS, CommitTS uint64
	// ValueBytes is -1 for a delete.
	ValueBytes int32
}

// Version returns that of a committed row.
func (r *Row) Version() Version {
	if r.Delete {
		return Version{r.StartTS, r.CommitTS, -1}
	}
	return Version{r.StartTS, r.CommitTS, int32(len(r.Value))}
}

// GetVersions visits consecutive versions of the one key in the request's span, oldest first, with their values. It needs no raw reads.
func (s *Store) GetVersions(ctx context.Context, request HistoryRequest, versions []Version, visit func(*Row)) error {
	if len(versions) == 0 {
		return nil
	}
	key := []byte(request.Span.Start)
	// The first is the value that the first version replaced.
	values := make([][]byte, 1+len(versions))
	reading, ctx := errgroup.WithContext(ctx)
	reading.SetLimit(maxValuesPerGet)
	get := func(i int, below uint64) {
		reading.Go(func() error {
			pairs, err := s.getBelow(ctx, request.Route, [][]byte{key}, below)
			if len(pairs) > 0 {
				values[i] = pairs[0].Value
			} else if err == nil && i > 0 {
				return ErrValueMissing
			}
			return err
		})
		request.Heard() // a get starts only when an earlier one has ended
	}
	get(0, versions[0].CommitTS)
	for i, v := range versions {
		if v.ValueBytes >= 0 {
			get(i+1, v.CommitTS+1)
		}
	}
	if err := reading.Wait(); err != nil {
		return err
	}
	for i, v := range versions {
		visit(&Row{Kind: Committed, Delete: v.ValueBytes < 0, StartTS: v.StartTS, CommitTS: v.CommitTS, Key: key, Value: values[i+1], OldValue: values[i]})
	}
	return nil
}
