package security

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"github.com/fairfeed/fairfeed/internal/base/textfile"
)

type reloader interface {
	fmt.Stringer
	// reload reports whether the files differ from the last time that they were read.
	reload() (changed bool, err error)
	// stale reports whether the last reload failed.
	stale() bool
}

// watched is the last good value parsed from some files. It compares their
// contents, since times and notifications miss a swapped symbolic link.
type watched[T any] struct {
	paths []string
	parse func(contents [][]byte) (T, error)
	// salvage, if set, returns what is in force when the files are wrong or unreadable. By default that is the last good value.
	salvage func(contents [][]byte, previous T) T

	current atomic.Pointer[loaded[T]]
	failed  atomic.Bool

	// Only reload touches these.
	contents [][]byte
	wasRead  bool
	parseErr error
}

// loaded is one reading of the files.
type loaded[T any] struct {
	value    T
	replaced chan struct{}
}

func watch[T any](g *Guard, parse func([][]byte) (T, error), paths ...string) *watched[T] {
	w := &watched[T]{paths: paths, parse: parse}
	g.reloaders = append(g.reloaders, w)
	return w
}

func (w *watched[T]) get() T { return w.current.Load().value }

func (w *watched[T]) stale() bool { return w.failed.Load() }

func (w *watched[T]) String() string { return strings.Join(w.paths, " and ") }

func (w *watched[T]) reload() (changed bool, err error) {
	defer func() { w.failed.Store(err != nil) }()
	contents := make([][]byte, len(w.paths))
	for i := 0; i < len(w.paths) && err == nil; i++ {
		contents[i], err = textfile.Read(w.paths[i])
	}
	if errno, _ := errors.AsType[syscall.Errno](err); err != nil && (w.salvage == nil || errno.Temporary()) { // Such as EMFILE, which says nothing of the file.
		return false, err
	}
	if slices.EqualFunc(contents, w.contents, bytes.Equal) && (err == nil) == w.wasRead {
		return false, w.parseErr
	}
	var value T
	if w.contents, w.wasRead = contents, err == nil; w.wasRead {
		if value, err = w.parse(contents); err != nil {
			err = fmt.Errorf("%s: %w", w, err)
		}
	}
	if w.parseErr = err; err != nil {
		if w.salvage == nil || w.current.Load() == nil {
			return true, w.parseErr
		}
		value = w.salvage(contents, w.get())
	}
	if old := w.current.Swap(&loaded[T]{value, make(chan struct{})}); old != nil {
		close(old.replaced)
	}
	return true, w.parseErr
}
