package test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func awaitWatermark(t *testing.T, stream *client.Stream) client.Event {
	for {
		event, err := stream.Next(t.Context())
		if check(t, err); event.Watermark != 0 {
			return event
		}
	}
}

func TestASpareOfAnyInterfaceTakesThePartThatComesFree(t *testing.T) {
	testtool.Find(t, "curl")
	sh := newShell(t)
	sh.ok(`fairfeed subscription create spares --prefix spares/ --start now --parts 3`)
	var last *client.Stream
	var stored client.Event
	taken := make(map[uint32]bool)
	for range 3 {
		stream, err := connect(t).Subscribe(t.Context(), "spares", client.Options{AnyPart: true})
		check(t, err)
		defer stream.Close()
		last, stored, taken[stream.Part()] = stream, awaitWatermark(t, stream), true
	}
	if len(taken) != 3 {
		t.Fatalf("three workers took %v", taken)
	}

	leave := last.Close
	succeed := func(script, sign string) {
		spare := sh.start(script)
		spare.await("a part to become free")
		leave()
		spare.await(fmt.Sprint(sign, last.Part()))
		spare.await("watermark") // It has its lease by then.
		leave = spare.killGroup
	}
	_, gateway := startGateway(sh, demo.server, "")
	for _, address := range []string{demo.server, gateway} {
		succeed(`curl -sN -d '{"any_part": true}' `+address+`/v1/subscriptions/spares/events | sed -u 's/": /":/g'`, `"part":`)
	}
	succeed(`exec fairfeed consume spares --ack --part any --watermarks 2>&1`, "Reading part ")
	leave()

	stream, err := connect(t).Subscribe(t.Context(), "spares", client.Options{AnyPart: true, LoadPart: func(_ context.Context, part uint32) ([]byte, uint64, error) {
		return map[uint32][]byte{last.Part(): stored.Position}[part], 0, nil
	}})
	check(t, err)
	defer stream.Close()
	if opened, err := stream.Next(t.Context()); opened.TS != stored.TS {
		t.Errorf("it began at %d (error: %v), and had stored %d", opened.TS, err, stored.TS)
	}
	sh.fails(`fairfeed consume spares --part any`, "goes with --ack")
	sh.prints(`curl -s "$FAIRFEED_SERVER/v1/subscriptions/spares/events?any_part=true"`, "no peek")
}

func TestCopiesOfThePythonConsumerShareTheParts(t *testing.T) {
	sh, tail := newPythonShell(t)
	sh.ok(`fairfeed subscription create workers --prefix workers/ --start now --parts 3`)
	var workers []*job
	for range 5 {
		workers = append(workers, sh.start(tail+`workers "$FAIRFEED_SERVER"`))
	}
	for _, round := range []string{"a", "b", "c"} {
		sh.ok(`for i in $(seq 0 9); do put workers/` + round + `$i x; done`)
		reader := -1
		for i := range 10 {
			key := fmt.Sprint("workers/", round, i)
			workers[0].until("some worker prints "+key, func() bool {
				reader = slices.IndexFunc(workers, func(w *job) bool { return strings.Contains(w.stdout.String(), key) })
				return reader >= 0
			})
		}
		workers[reader].Kill()
		workers = slices.Delete(workers, reader, reader+1)
	}
}

func TestAPositionOfOtherPartsIsRefusedWithTheWayOut(t *testing.T) {
	sh := newLab(t).shell(t)
	api, err := client.New(client.Config{Addrs: []string{strings.TrimSpace(sh.ok(`echo "$FAIRFEED_SERVER"`))}})
	check(t, err)
	defer api.Close()
	positionOf := func(options client.Options) client.Options {
		stream, err := api.Subscribe(t.Context(), "kept", options)
		check(t, err)
		defer stream.Close()
		options.Position = awaitWatermark(t, stream).Position
		return options
	}
	refused := func(options client.Options) {
		if _, err := api.Subscribe(t.Context(), "kept", options); !strings.Contains(fmt.Sprint(err), "without a position") {
			t.Errorf("with peek %t, got %v", options.Peek, err)
		}
		positionOf(client.Options{Peek: options.Peek})
	}
	sh.ok(`fairfeed subscription create kept --prefix kept/; fairfeed subscription export saved.json`)
	peek := positionOf(client.Options{Peek: true})
	sh.ok(`fairfeed subscription change kept --parts 2 --force`)
	refused(peek)
	consumer := positionOf(client.Options{})
	sh.ok(`fairfeed subscription delete kept --force; fairfeed subscription import saved.json`)
	refused(consumer)
}

func TestWorkersOfAnyPartOutlastChangesOfPartsAndSeeks(t *testing.T) {
	sh := newShell(t)
	sh.ok(`fairfeed subscription create pool --prefix pool/ --start now --parts 16`)
	defer sh.ok(`fairfeed subscription delete pool --force`)
	var workers []*job
	for range 4 {
		workers = append(workers, sh.start(`exec fairfeed consume pool --ack --part any 2>&1`))
		workers[len(workers)-1].await("Reading part")
	}
	sh.ok(`for parts in 15 2; do fairfeed subscription change pool --parts $parts --changes-only --force; done`)
	for round, request := range []string{"describe pool", "seek pool --to now --force"} {
		sh.ok(fmt.Sprintf(`fairfeed subscription %s; for i in $(seq 0 9); do put pool/%d$i x; done`, request, round))
		for i := range 10 {
			key := fmt.Sprintf("pool/%d%d", round, i)
			workers[0].until("some worker prints "+key, func() bool {
				return slices.ContainsFunc(workers, func(w *job) bool { return strings.Contains(w.stdout.String(), key) })
			})
		}
	}
	for _, worker := range workers {
		if strings.Contains(worker.stdout.String(), "error:") {
			t.Error(worker)
		}
	}
}

func TestASearchForAnyPartOutlastsAChangeToFewer(t *testing.T) {
	sh, api := newShell(t), connect(t)
	sh.ok(`fairfeed subscription create fewer --prefix fewer/ --start now --parts 16`)
	defer sh.ok(`fairfeed subscription delete fewer --force`)
	var searching sync.WaitGroup
	defer searching.Wait()
	var changed atomic.Bool
	defer changed.Store(true)
	found := make(chan bool, 1)
	for range 3 {
		searching.Go(func() {
			for !changed.Load() {
				if stream, err := api.Subscribe(t.Context(), "fewer", client.Options{AnyPart: true}); err == nil {
					stream.Close()
				} else if status.Code(err) != codes.Aborted { // A worker asks again after that.
					t.Error(err)
				}
				select {
				case found <- true:
				default:
				}
			}
		})
	}
	<-found
	sh.ok(`fairfeed subscription change fewer --parts 3 --changes-only --force`)
}
