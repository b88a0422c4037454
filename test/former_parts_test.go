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

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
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

// A rescan's clear waits until the replay is over, so it excuses no repeat.
func TestBatchesRepeatNothingIfARescanFollowsAChangeOfParts(t *testing.T) {
	sh := newShell(t)
	l := &tally{t, "rescanned-move", map[uint32][]byte{}, map[[2]uint64][]byte{}, map[string]int{}}
	sh.ok(`fairfeed subscription create rescanned-move --prefix rescanned-move/ --start now --parts 2`)
	sh.ok(`for i in $(seq 8); do put rescanned-move/$i x; done`)
	check(t, l.catchUp(0, client.BatchOptions{}))
	sh.ok(`fairfeed subscription change rescanned-move --parts 1 --changes-only --force`)
	sh.ok(`fairfeed subscription change rescanned-move --rescan-prefix rescanned-move/ --force`)
	check(t, l.catchUp(0, client.BatchOptions{Positions: l.stored, AllowRepeats: true}))
	if times := slices.Sorted(maps.Values(l.applied)); len(times) != 8 || times[0] != 2 || times[7] != 2 {
		t.Errorf("of 8 changes and as many rows, these were applied: %v", l.applied)
	}
}

func TestBatchesRepeatNothingOfRescannedKeysThatStayInTheirPart(t *testing.T) {
	sh := newShell(t)
	l := &tally{t, "rescanned-stay", map[uint32][]byte{}, map[[2]uint64][]byte{}, map[string]int{}}
	sh.ok(`fairfeed subscription create rescanned-stay --prefix rescanned-stay/ --start now --parts 2`)
	export, err := connect(t).ExportSubscriptions(t.Context(), new(fairfeedv1.ExportSubscriptionsRequest))
	check(t, err)
	export.Subscriptions = slices.DeleteFunc(export.Subscriptions, func(sub *fairfeedv1.ExportedSubscription) bool { return sub.Spec.Name != l.name })
	for i, bounds := range [][2]string{{"/", "/m"}, {"/m", "0"}} { // So few keys would be divided by hash, and all would move.
		export.Subscriptions[0].Parts[i].Ranges = []*fairfeedv1.KeyRange{{Start: []byte(l.name + bounds[0]), End: []byte(l.name + bounds[1])}}
	}
	sh.ok(`fairfeed subscription delete rescanned-stay --force`)
	_, err = connect(t).ImportSubscriptions(t.Context(), export)
	check(t, err)

	sh.ok(`put rescanned-stay/a x; put rescanned-stay/z x`)
	check(t, l.catchUp(0, client.BatchOptions{}))
	sh.ok(`fairfeed subscription change rescanned-stay --parts 1 --snapshot --force`)
	sh.ok(`fairfeed subscription change rescanned-stay --rescan-prefix rescanned-stay/ --force`)
	check(t, l.catchUp(0, client.BatchOptions{}))
	if l.applied[l.name+"/a"] != 2 || l.applied[l.name+"/z"] != 2 {
		t.Errorf("of two changes and as many rows, these were applied: %v", l.applied)
	}
}
