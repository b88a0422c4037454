package files

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

// counter is a part whose store has one change for each number. It takes over afresh after every failure.
type counter struct {
	fixture
	w            *writer
	session      uint64
	now, written int
	// acked is the number of the last marker that was acknowledged.
	acked   uint64
	ceiling uint64
	// forgotten holds until the next acknowledgement.
	forgotten bool
	// reserve, unless nil, is the part's Reserve.
	reserve func(context.Context, uint64) (func(context.Context, uint64), error)
}

func number(position []byte) int {
	n, _ := strconv.Atoi(string(position))
	return n
}

// step commits a change in the store, and tries to add a marker with all that is owed.
func (c *counter) step() (err error) {
	if c.now++; c.w == nil {
		if err := c.takeOver(); err != nil {
			return err
		}
	}
	var changes []string
	for n := c.written + 1; n <= c.now; n++ {
		changes = append(changes, fmt.Sprint("k=", n))
	}
	if err = c.w.Write(sinktest.Changes(changes...)); err == nil {
		err = c.w.Flush(at(strconv.Itoa(c.now)))
	}
	if err != nil {
		c.stop()
		return err
	}
	c.written, c.acked, c.forgotten = c.now, c.w.Sequence(), false
	return nil
}

func (c *counter) takeOver() error {
	c.session++
	part := sinktest.Part(c.session)
	part.AckedSequence, part.Ceiling, part.Forgotten = c.acked, c.ceiling, c.forgotten
	if c.reserve != nil {
		part.Reserve = c.reserve
	}
	opened, err := c.sink.Open(c.Context(), c.env, part)
	if err != nil {
		return err
	}
	c.w = opened.(*writer)
	if c.written = number(c.w.Last().Position); c.written == 0 && c.acked > 0 {
		c.stop()
		return fs.ErrNotExist
	}
	return nil
}

func (c *counter) stop() {
	if c.w != nil {
		c.w.Close()
	}
	c.w = nil
}

func (c *counter) expectEachChangeOnce() {
	markers, _ := filepath.Glob(c.path("part-0/*/*.json"))
	seen := 0
	for i, path := range markers {
		var m marker
		data, err := os.ReadFile(path)
		if must(c, err, json.Unmarshal(data, &m)); m.Sequence != uint64(i+1) {
			c.Fatalf("marker %d follows marker %d", m.Sequence, i)
		}
		for _, file := range m.Files {
			data, err := os.ReadFile(c.path(file.Path))
			must(c, err)
			for line := range strings.Lines(string(data)) {
				if seen++; !strings.Contains(line, fmt.Sprintf(`"value":"%d"`, seen)) {
					c.Fatalf("marker %d has %s in the place of change %d", m.Sequence, line, seen)
				}
			}
		}
	}
	if seen != c.now {
		c.Fatalf("the markers list %d changes of %d", seen, c.now)
	}
}

func filesOf(t *testing.T, folder string) (names []string) {
	must(t, fs.WalkDir(os.DirFS(folder), ".", func(name string, entry fs.DirEntry, err error) error {
		if err == nil && !entry.IsDir() {
			names = append(names, name)
		}
		return err
	}))
	return names
}

// Even seeds restore in the order of the names. The part writes now and then, and sometimes outruns the restore.
func TestASinkThatRunsWhileItsPlaceIsRestoredEndsWithEachChangeOnce(t *testing.T) {
	runWhileRestored(t, func(*counter) {})
}

func TestASinkWhoseAcknowledgementsAreLostTooRemovesNothingThatARestoreBrings(t *testing.T) {
	runWhileRestored(t, func(c *counter) {
		c.stop()
		c.acked, c.ceiling, c.forgotten = 1, 12, true
	})
}

func runWhileRestored(t *testing.T, atLoss func(*counter)) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, backup, random := &counter{fixture: newFixture(t, "")}, t.TempDir(), rand.New(rand.NewPCG(seed, 0))
			defer c.stop()
			for range 5 {
				must(t, c.step())
			}
			must(t, os.CopyFS(backup, os.DirFS(c.path(""))), c.step(), c.step(), os.RemoveAll(c.path("")))
			atLoss(c)
			names := slices.DeleteFunc(filesOf(t, backup), func(name string) bool { return name == nameFile })
			if seed%2 == 1 {
				random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
			}
			for _, name := range append([]string{nameFile}, names...) {
				must(t, os.MkdirAll(filepath.Dir(c.path(name)), folderMode), os.Rename(filepath.Join(backup, name), c.path(name)))
				for range []int{0, 0, 1, 5}[random.IntN(4)] {
					if _ = c.step(); random.IntN(8) == 0 {
						c.stop()
					}
				}
			}
			_ = c.step() // It may only now find that its markers were replaced.
			must(t, c.step())
			c.expectEachChangeOnce()
		})
	}
}

// racing is a place that lets something happen just before each change to a marker, which fails if that does.
type racing struct {
	place
	before func(name string) error
}

func (p racing) race(name string, change func() error) error {
	if markerName.MatchString(filepath.Base(name)) {
		if err := p.before(name); err != nil {
			return err
		}
	}
	return change()
}

func (p racing) Create(ctx context.Context, name string, data []byte) error {
	return p.race(name, func() error { return p.place.Create(ctx, name, data) })
}

func (p racing) Remove(ctx context.Context, name string) error {
	return p.race(name, func() error { return p.place.Remove(ctx, name) })
}

// Here the restore also goes on between any look at a marker and its change, and writers die while they fill the lost numbers.
func TestASinkRemovesNoMarkerThatARestoreBringsAtAnyMoment(t *testing.T) {
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c, backup, random := &counter{fixture: newFixture(t, "")}, t.TempDir(), rand.New(rand.NewPCG(seed, 0))
			defer c.stop()
			for range 6 {
				must(t, c.step())
			}
			must(t, os.CopyFS(backup, os.DirFS(c.path(""))), c.step(), c.step(), os.RemoveAll(c.path("")))
			c.stop()
			names := filesOf(t, backup)
			if seed%2 == 1 {
				random.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
			}
			var mu sync.Mutex
			bring := func(count int) {
				for ; count > 0 && len(names) > 0; count, names = count-1, names[1:] {
					must(t, os.MkdirAll(filepath.Dir(c.path(names[0])), folderMode), os.Rename(filepath.Join(backup, names[0]), c.path(names[0])))
				}
			}
			connect := c.sink.connect
			c.sink.connect = func(env destination.Environment) (place, error) {
				folder, err := connect(env)
				return racing{folder, func(name string) error {
					mu.Lock()
					defer mu.Unlock()
					switch luck := random.IntN(8); {
					case luck == 0 && len(names) > 0:
						return context.Canceled
					case luck == 1:
						bring(slices.Index(names, name) + 1)
					}
					return nil
				}}, err
			}
			for len(names) > 0 {
				if bring(1); !slices.Contains(names, nameFile) && !slices.Contains(names, ownerFile) {
					for range random.IntN(3) {
						_ = c.step()
					}
				}
			}
			_ = c.step()
			must(t, c.step())
			c.expectEachChangeOnce()
		})
	}
}

func TestAFillerStaysThoughARestoreHasReplacedItsPredecessor(t *testing.T) {
	c, backup := &counter{fixture: newFixture(t, "")}, t.TempDir()
	defer c.stop()
	must(t, c.step(), c.step(), c.step(), c.step(), c.step())
	c.stop()
	waiting := map[uint64]bool{2: true, 3: true, 4: true, 5: true}
	for sequence := range waiting {
		must(t, os.Rename(c.path(chain{}.name(sequence)), filepath.Join(backup, fmt.Sprint(sequence))))
	}
	bring := func(sequences ...uint64) {
		for _, sequence := range sequences {
			if waiting[sequence] {
				must(t, os.Rename(filepath.Join(backup, fmt.Sprint(sequence)), c.path(chain{}.name(sequence))))
			}
			delete(waiting, sequence)
		}
	}
	must(t, c.takeOver())
	c.w.chain.place = racing{c.w.chain.place, func(name string) error {
		if third := name == (chain{}).name(3); third && waiting[2] {
			bring(2, 5)
		} else if third {
			bring(3)
		}
		return nil
	}}
	sinktest.Fails(t, c.step(), "")
	bring(3, 4)
	must(t, c.step())
	c.expectEachChangeOnce()
}

func TestASinkWaitsWhileARestoreHasSkippedItsFillers(t *testing.T) {
	// The second fill ends just where the older intents are removed.
	for _, found := range []uint64{2, intentsPerRemoval - 3} {
		c, backup := &counter{fixture: newFixture(t, "")}, t.TempDir()
		for range found + 5 {
			must(t, c.step())
		}
		c.stop()
		aside := func(sequence uint64) string { return filepath.Join(backup, fmt.Sprint(sequence)) }
		bring := func(from, to uint64) {
			for sequence := from; sequence <= to; sequence++ {
				must(t, os.Rename(aside(sequence), c.path(chain{}.name(sequence))))
			}
		}
		for sequence := found + 1; sequence <= found+5; sequence++ {
			must(t, os.Rename(c.path(chain{}.name(sequence)), aside(sequence)))
		}
		must(t, c.takeOver())
		c.w.chain.place = racing{c.w.chain.place, func(name string) error {
			if name == (chain{}).name(found+3) {
				bring(found+3, found+5)
			}
			return nil
		}}
		sinktest.Fails(t, c.step(), "another writer")
		sinktest.Fails(t, c.step(), "overwrites existing files")
		bring(found+1, found+2)
		must(t, c.step())
		c.stop()
		c.expectEachChangeOnce()
	}
}

// The dead writer's marker follows number last. A successor fills that number only if the acknowledgements had kept up.
func TestADeadWritersLateMarkerGoesThoughTheChainIsBehind(t *testing.T) {
	const last = mostUnacknowledged + 4
	for _, late := range []struct {
		acked       uint64
		stepsBefore int
		refusal     error
		// diesFilling has a successor add one filler and die, which leaves the chain behind.
		diesFilling bool
	}{
		{acked: last}, {acked: last, stepsBefore: 1, refusal: fs.ErrExist}, {acked: last, stepsBefore: 2, refusal: fs.ErrExist}, {acked: last, diesFilling: true},
		{acked: 2}, {acked: 2, stepsBefore: 1}, {acked: 2, stepsBefore: 2},
	} {
		c := &counter{fixture: newFixture(t, "")}
		must(t, c.step())
		restore := c.backUp()
		for range last - 1 {
			must(t, c.step())
		}
		c.w.chain.place = intercepted{c.w.chain.place, func(create func() error) error {
			dead := c.w
			c.w, c.acked = nil, late.acked
			restore()
			if late.diesFilling {
				must(t, c.takeOver())
				c.w.chain.place = intercepted{c.w.chain.place, func(create func() error) error { return errors.Join(create(), context.Canceled) }}
				sinktest.Fails(t, c.step(), "canceled")
			}
			for range late.stepsBefore {
				must(t, c.step())
			}
			if err := create(); !errors.Is(err, late.refusal) {
				t.Fatalf("%+v: the marker's creation gave %v", late, err)
			}
			dead.offered = false
			dead.Close()
			return context.Canceled
		}}
		sinktest.Fails(t, c.step(), "canceled")
		must(t, c.step())
		c.stop()
		c.expectEachChangeOnce()
	}
}

func TestACeilingDoesNotMakeALateMarkerPassForABackups(t *testing.T) {
	landLateMarkerUnderCeiling(t, false)
	landLateMarkerUnderCeiling(t, true)
}

func landLateMarkerUnderCeiling(t *testing.T, forgotten bool) {
	c := &counter{fixture: newFixture(t, "")}
	defer c.stop()
	must(t, c.step(), c.step())
	dead := c.w
	dead.chain.place = intercepted{dead.chain.place, func(create func() error) error {
		c.w, c.ceiling, c.forgotten = nil, 10, forgotten
		must(t, c.step())
		for sequence := range uint64(3) {
			must(t, os.Remove(c.path(dead.chain.name(sequence+1))))
		}
		must(t, create())
		dead.offered = false
		return context.Canceled
	}}
	must(t, dead.Write(sinktest.Changes("k=3")))
	sinktest.Fails(t, dead.Flush(at("3")), "canceled")
	dead.Close()
	must(t, c.step())
	if _, err := os.Stat(c.path(dead.chain.name(3))); !errors.Is(err, fs.ErrNotExist) || c.acked != 12 {
		t.Errorf("the chain ends at %d, and a look for the late marker gave %v", c.acked, err)
	}
}

// loseMarkers restores the place to its first marker, once the part has added some that were acknowledged and some that were not.
func (c *counter) loseMarkers(acked, unacked uint64) (passed uint64) {
	must(c, c.step())
	restore := c.backUp()
	for range acked + unacked {
		must(c, c.step())
	}
	c.stop()
	restore()
	passed, c.acked = c.acked, 1+acked
	return passed
}

// checkNothingIsListed lets the part catch up, and fails if a reader who has passed a number would miss that.
func (c *counter) checkNothingIsListed(passed uint64) error {
	defer c.stop()
	must(c, c.step())
	if c.expectEachChangeOnce(); c.acked <= passed {
		return fmt.Errorf("marker %d lists the changes since the backup, and a reader has passed %d", c.acked, passed)
	}
	return nil
}

func TestARestoreFillsTheNumbersThatWereYetToBeAcknowledged(t *testing.T) {
	for deaths := range 5 {
		c := &counter{fixture: newFixture(t, "")}
		passed := c.loseMarkers(2, 12)
		for range deaths {
			must(t, c.takeOver())
			c.w.chain.place = intercepted{c.w.chain.place, func(create func() error) error { return errors.Join(create(), context.Canceled) }}
			sinktest.Fails(t, c.step(), "canceled")
		}
		if err := c.checkNothingIsListed(passed); err != nil {
			t.Errorf("after %d writers have died with one filler each: %v", deaths, err)
		}
	}
}

// keepReservations makes each the next owner's ceiling. A writer that is killed releases none.
func (c *counter) keepReservations(killed bool) {
	c.reserve = func(_ context.Context, through uint64) (func(context.Context, uint64), error) {
		c.ceiling = through
		return func(_ context.Context, used uint64) {
			if !killed {
				c.ceiling = used
			}
		}, nil
	}
}

func TestARestoreThatLosesOnlyUnacknowledgedMarkersFillsTheirNumbers(t *testing.T) {
	for _, lost := range []struct{ acked, unacked uint64 }{{0, 2}, {0, 40}, {2, 40}} {
		for _, killed := range []bool{true, false} {
			c := &counter{fixture: newFixture(t, "")}
			c.keepReservations(killed)
			passed := c.loseMarkers(lost.acked, lost.unacked)
			must(t, c.takeOver())
			c.w.chain.place = intercepted{c.w.chain.place, func(create func() error) error { return errors.Join(create(), context.Canceled) }}
			sinktest.Fails(t, c.step(), "canceled")
			if err := c.checkNothingIsListed(passed); err != nil {
				t.Errorf("%+v, killed: %t: %v", lost, killed, err)
			}
		}
	}
}

func TestAWriterThatEndsKeepsJustTheNumbersThatItHasOffered(t *testing.T) {
	c := &counter{fixture: newFixture(t, "")}
	c.keepReservations(false)
	must(t, c.step(), c.step())
	c.stop()
	if must(t, c.step()); c.acked != 3 {
		t.Errorf("the successor's marker is number %d", c.acked)
	}
	c.w.chain.place = intercepted{c.w.chain.place, func(create func() error) error { return errors.Join(create(), context.Canceled) }}
	if sinktest.Fails(t, c.step(), "canceled"); c.ceiling != 4 {
		t.Errorf("marker 4 has landed unanswered, and the ceiling is %d", c.ceiling)
	}
}

func TestNoMarkerIsAddedUnderANumberThatCannotBeReserved(t *testing.T) {
	c := &counter{fixture: newFixture(t, "")}
	c.reserve = func(context.Context, uint64) (func(context.Context, uint64), error) {
		return nil, errors.New("no etcd")
	}
	sinktest.Fails(t, c.step(), "no etcd")
	if _, err := os.Stat(c.path(chain{}.name(1))); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a look for the marker gave %v", err)
	}
}

// Whatever a writer does in the first place, it does in the second. There it would destroy what the restore has just brought.
func TestACrashAndALateMarkerLeaveJustWhatARestoreUnderWayMay(t *testing.T) {
	contents := func(c *counter) map[string]string {
		all := map[string]string{}
		for _, name := range filesOf(t, c.path("")) {
			data, err := os.ReadFile(c.path(name))
			must(t, err)
			all[name] = string(data)
		}
		return all
	}
	c := &counter{fixture: newFixture(t, "")}
	defer c.stop()
	must(t, c.step())
	olderBackup, crashed := contents(c), map[string]string{}
	c.w.chain.place = intercepted{c.w.chain.place, func(create func() error) error {
		crashed = contents(c)
		return create()
	}}
	must(t, c.step())
	landedLate, backup := maps.Clone(olderBackup), contents(c)
	landedLate[c.w.chain.name(2)] = backup[c.w.chain.name(2)]
	for _, place := range []map[string]string{crashed, landedLate} {
		for name, data := range place {
			if stored, found := backup[name]; !found || stored != data {
				t.Errorf("%s tells the place from a part of the backup", name)
			}
		}
		if len(place) <= len(olderBackup) || len(place) >= len(backup) {
			t.Errorf("the place has %d files, between backups of %d and %d", len(place), len(olderBackup), len(backup))
		}
	}
}

func TestACrashsUnlistedFilesGoThoughAcknowledgementsWereLost(t *testing.T) {
	c := &counter{fixture: newFixture(t, "")}
	defer c.stop()
	must(t, c.step(), c.step())
	unlisted := c.path(fmt.Sprintf("%s-%d-00000.ndjson", c.w.chain.stem(c.acked+1), c.session))
	c.stop()
	must(t, os.WriteFile(unlisted, nil, 0o600))
	c.ceiling, c.forgotten = 10, true
	for range 3 {
		must(t, c.step())
		c.stop()
	}
	var wrong error
	if _, err := os.Stat(unlisted); err == nil {
		wrong = errors.New("three writers have left it")
	}
	testtool.KnownIssue(t, "unlisted-files-outlast-lost-etcd", wrong)
}

func TestALateMarkerAboveARestoredChainGoesThoughAcknowledgementsWereLost(t *testing.T) {
	c := &counter{fixture: newFixture(t, "")}
	defer c.stop()
	must(t, c.step())
	restore := c.backUp()
	must(t, c.step(), c.step(), c.step())
	late := c.path(c.w.chain.name(c.acked))
	body, err := os.ReadFile(late)
	c.stop()
	restore()
	must(t, err, os.WriteFile(late, body, 0o600))
	c.acked, c.ceiling, c.forgotten = 1, 10, true
	wrong := c.step()
	if wrong != nil {
		sinktest.Fails(t, wrong, "delete that marker")
		must(t, os.Remove(late), c.step())
	}
	testtool.KnownIssue(t, "late-marker-waits-after-lost-etcd", wrong)
}
