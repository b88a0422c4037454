package test

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/client"
)

// tally is a database that the parts share. It counts each key's changes, and stores positions by part and epoch.
type tally struct {
	t         *testing.T
	name      string
	latest    map[uint32][]byte
	positions map[[2]uint64][]byte
	applied   map[string]int
}

func (l *tally) stored(context.Context) ([][]byte, error) {
	return slices.Collect(maps.Values(l.positions)), nil
}

// catchUp applies a part's batches up to the present, and acknowledges none.
func (l *tally) catchUp(part uint32, options client.BatchOptions) error {
	ctx, cancel := context.WithTimeout(l.t.Context(), patience)
	defer cancel()
	stream, err := connect(l.t).Subscribe(ctx, l.name, client.Options{Part: part, Position: l.latest[part]})
	check(l.t, err)
	defer stream.Close()
	batches := stream.Batches(options)
	defer batches.Close()
	for {
		batch, err := batches.Next(ctx)
		if err != nil {
			return err
		}
		for c, err := range batch.Changes() {
			check(l.t, err)
			l.applied[string(c.Key)]++
		}
		l.latest[part], l.positions[[2]uint64{uint64(part), batch.Epoch}] = batch.Position, batch.Position
		if batch.Watermark != 0 {
			return nil
		}
	}
}

// One former part has stored more than the other, and only their positions tell how much.
func TestBatchesRepeatNothingAfterAChangeOfPartsWithNoScan(t *testing.T) {
	sh := newShell(t)
	l := &tally{t, "unscanned-move", map[uint32][]byte{}, map[[2]uint64][]byte{}, map[string]int{}}
	write := func(round string) { sh.ok(fmt.Sprintf(`for i in $(seq 8); do put unscanned-move/%s$i x; done`, round)) }
	sh.ok(`fairfeed subscription create unscanned-move --prefix unscanned-move/ --start now --parts 2`)
	write("a")
	check(t, l.catchUp(1, client.BatchOptions{}))
	write("b")
	check(t, l.catchUp(0, client.BatchOptions{}))
	sh.ok(`fairfeed subscription change unscanned-move --parts 3 --changes-only --force`)

	onlyOne := func(context.Context) ([][]byte, error) { return [][]byte{l.latest[0]}, nil }
	for _, options := range []client.BatchOptions{{}, {Positions: onlyOne}} {
		if err := l.catchUp(2, options); status.Code(err) != codes.FailedPrecondition || !strings.Contains(err.Error(), "AllowRepeats") {
			t.Errorf("without every former part's position, the batches end with %v", err)
		}
	}
	for part := range uint32(3) {
		check(t, l.catchUp(part, client.BatchOptions{Positions: l.stored}))
	}
	if times := slices.Sorted(maps.Values(l.applied)); len(times) != 16 || times[15] != 1 {
		t.Errorf("of 16 changes, these were applied: %v", l.applied)
	}
}

func TestARebuildRemovesTheKeysThatAreNotFollowedAsTheCopysOwnerSays(t *testing.T) {
	sh := newShell(t)
	sh.ok(`printf 'name: whose\nprefixes: [whose/]\ncopy: shared\n' | fairfeed subscription create --file -`)
	sh.equals(`fairfeed consume whose --ack --until now --watermarks | cut -f3- | grep clear_own`, "clear_own\t\twhose/\nclear_own\twhose0")
	sh.ok(`fairfeed subscription update whose --copy own; fairfeed subscription seek whose --to now --snapshot --force`)
	sh.equals(`fairfeed subscription describe whose | grep Copy: | tr -s ' '`, "Copy: own")
	sh.equals(`fairfeed consume whose --ack --until now | cut -f3- | grep clear`, "clear")
}
