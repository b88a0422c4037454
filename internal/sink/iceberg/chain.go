package iceberg

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/fairfeed/fairfeed/internal/sink/files"
)

// keptLinks spares a reader who has just learnt the last number.
const keptLinks = 10

var errDisplaced = errors.New("another writer has committed meanwhile")

// chain is numbered files, of which the last counts. Of the writers who have read one link, one adds the next.
type chain struct {
	place                  files.Place
	folder, prefix, suffix string
}

func (c chain) name(number uint64) string {
	return path.Join(c.folder, fmt.Sprint(c.prefix, number, c.suffix))
}

// numbers ascend.
func (c chain) numbers(ctx context.Context) (numbers []uint64, _ error) {
	names, err := c.place.List(ctx, c.folder, c.prefix)
	for _, name := range names {
		digits, isLink := strings.CutSuffix(strings.TrimPrefix(name, c.prefix), c.suffix)
		if number, err := strconv.ParseUint(digits, 10, 64); isLink && err == nil {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	return numbers, err
}

// last returns 0 if there is none.
func (c chain) last(ctx context.Context) (number uint64, data []byte, _ error) {
	numbers, err := c.numbers(ctx)
	if err != nil || len(numbers) == 0 {
		return 0, nil, err
	}
	number = numbers[len(numbers)-1]
	data, err = c.place.Read(ctx, c.name(number))
	return number, data, err
}

func lastOf(numbers []uint64) uint64 {
	if len(numbers) == 0 {
		return 0
	}
	return numbers[len(numbers)-1]
}

// add removes old links. So a writer who has slept may find its number free again, and must also find it the last.
// It returns the number of the link before, or 0.
func (c chain) add(ctx context.Context, number uint64, data []byte) (previous uint64, _ error) {
	if err := c.place.Create(ctx, c.name(number), data); errors.Is(err, fs.ErrExist) {
		// The file may be that of this very call, whose first reply was lost.
		if found, err := c.place.Read(ctx, c.name(number)); err != nil || !bytes.Equal(found, data) {
			return 0, errDisplaced
		}
	} else if err != nil {
		return 0, err
	}
	numbers, err := c.numbers(ctx)
	if err != nil || lastOf(numbers) != number {
		return 0, cmp.Or(err, errDisplaced)
	}
	return lastOf(numbers[:len(numbers)-1]), c.remove(ctx, numbers[:max(len(numbers)-keptLinks, 0)])
}

func (c chain) remove(ctx context.Context, numbers []uint64) error {
	for _, number := range numbers {
		if err := c.place.Remove(ctx, c.name(number)); err != nil {
			return err
		}
	}
	return nil
}
