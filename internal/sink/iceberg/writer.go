package iceberg

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"io/fs"
	"iter"
	"maps"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/pipeline/sorter"
	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/files"
)

// So many tables are committed side by side, and so many small windows written.
const concurrentTables = 16

// writer is a destination.TableWriter and a destination.Reloader.
type writer struct {
	*lake
	// ctx ends with the first error of a window.
	ctx  context.Context
	fail context.CancelCauseFunc

	// state is as last stored, under number, but for its Sequence and AheadTS.
	state  state
	number uint64
	epoch  uint64
	tables map[name]*table
	byID   map[int64]*table
	// watermarks has no rows. Each of its snapshots says that all the tables have been published up to a watermark.
	watermarks *table

	piles      *sorter.Piles
	lastPile   int64
	windows    sync.WaitGroup
	windowRoom *semaphore.Weighted
	jobs       sync.WaitGroup
	jobSlots   *semaphore.Weighted
}

type table struct {
	*entry
	// definition is nil before the stream's list, and once the table is to be dropped.
	definition *fairfeedv1.Table
	layout     layout
	columns    []files.Column

	// pile has the changes of its next window. highestKey is the greatest that it has had, and highestBefore that before the pile.
	pile                      int64
	highestKey, highestBefore []byte

	// Its files are those of manifests, and added. Windows hold mu to add theirs.
	manifests []manifest
	mu        sync.Mutex
	added     []*file

	// isChanged says that Head is out of date, isShown that readers are to get it, and isSettled that they do.
	isChanged, isShown, isSettled bool
	// extends says that Head has the rows of the published snapshot, but for what its own files add and delete. Readers of changes
	// go by that. Any other head lists all its files as added, and has no parent, as when a table is replaced.
	extends, isVoided bool
	// inherited is the head that the last owner stored, and may publish until this one has published.
	inherited int64
	// The versions up to the sequence number reshapedAfter have other columns than layout.
	reshapedAfter int64

	job                               *job
	isCompact                         bool
	compactedAt, sweptAt, inspectedAt time.Time
	compactionTook                    time.Duration
}

func (t *table) hasFiles() bool { return len(t.manifests)+len(t.added) > 0 }
func (t *table) lack()          { t.Lacking, t.isShown = true, false }

func (t *table) deleteFiles() int {
	return len(withContent(filesOf(t.manifests), contentKeys))
}

func (w *writer) newTable(e *entry) {
	w.lastPile++
	w.tables[e.name] = &table{entry: e, pile: w.lastPile, inherited: e.Head.ID, compactedAt: time.Now()}
}

func (w *writer) allTables() []*table { return slices.Collect(maps.Values(w.tables)) }

func (w *writer) folderOf(t *table) folder { return folder{w.lake, t.name, w.number + 1} }

// each works on tables side by side. It begins a table's work again while the catalog is busy.
func (w *writer) each(tables []*table, do func(context.Context, *table) error) error {
	group, ctx := errgroup.WithContext(w.ctx)
	group.SetLimit(concurrentTables)
	for _, t := range tables {
		group.Go(func() error {
			return destination.Repeat(ctx, w.part.Report, isBusy, func() error { return contain.Run(func() error { return do(ctx, t) }) })
		})
	}
	return group.Wait()
}

func (c *config) Open(ctx context.Context, env destination.Environment, part destination.Part) (destination.Writer, error) {
	l, err := c.connect(ctx, env, part, part.Identity.Place == "")
	if err != nil {
		return nil, err
	}
	w := &writer{
		lake: l, tables: map[name]*table{}, byID: map[int64]*table{}, piles: sorter.NewPiles(part.Memory, part.Disk),
		watermarks: &table{entry: &entry{name: name{ownNamespace, nameOf("", part.Name).Table}}, isShown: true},
		windowRoom: semaphore.NewWeighted(int64(c.parts) * windowBytes), jobSlots: semaphore.NewWeighted(concurrentJobs),
	}
	part.Pace.Start(int(c.fileBytes), int(c.fileBytes))
	w.ctx, w.fail = context.WithCancelCause(ctx)
	if cmp.Or(part.Identity.Place, l.identity.Place) != l.identity.Place { // The driver will say so. Nothing may be written here.
		return w, nil
	}
	if err := w.claim(env.StoreID); err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// claim fences the former owner, and reads what it has left.
func (w *writer) claim(storeID uint64) (err error) {
	if w.state, w.number, err = w.loadState(w.ctx, storeID); err != nil {
		return err
	}
	if former := w.state; former.SubscriptionID != w.part.ID {
		if w.number > 0 {
			err = w.part.CheckPlaceIsFree(w.ctx, destination.Source{Name: former.Subscription, ID: former.SubscriptionID})
		}
		w.state = state{Format: stateFormat, StoreID: storeID, Subscription: w.part.Name, SubscriptionID: w.part.ID, Sequence: former.Sequence}
		// A successor of another name leaves the tables that it does not follow.
		for i := 0; i < len(former.Tables) && former.Subscription == w.part.Name; i++ {
			w.state.Tables = append(w.state.Tables, &entry{name: former.Tables[i].name, Lacking: true})
		}
	}
	if w.number == 0 && w.part.Identity.Place != "" {
		w.state.Tables, err = w.findOwnTables()
	}
	// A former owner that wakes up has either loaded its successor's state, and fails here, or an older one, and fails next.
	if err = cmp.Or(err, w.part.Confirm(w.ctx)); err != nil {
		return err
	}
	if err := w.store(); err != nil {
		return err
	}
	for _, e := range w.state.Tables {
		w.newTable(e)
	}
	return w.each(w.allTables(), w.load)
}

// findOwnTables is for states that were deleted. It returns the tables that a subscription of this name was the last to publish.
// A copy that somebody has made has the location of its original.
func (w *writer) findOwnTables() (found []*entry, _ error) {
	namespaces, err := w.place.List(w.ctx, "", "")
	if err != nil {
		return nil, err
	}
	for _, namespace := range slices.DeleteFunc(namespaces, func(n string) bool { return n == ownNamespace }) {
		tables, err := w.place.List(w.ctx, namespace, "")
		if err != nil && !errors.Is(err, syscall.ENOTDIR) {
			return nil, err
		}
		for _, table := range tables {
			n := name{namespace, table}
			switch m, err := w.loadOwn(w.ctx, n); {
			case err != nil && !isRefusal(err) && !errors.Is(err, syscall.ENOTDIR):
				return nil, err
			case m != nil && m.snapshot(m.shown()).Summary[subscriptionSummary] == w.part.Name && strings.HasSuffix(m.Location, "/"+n.path()):
				found = append(found, &entry{name: n, Lacking: true})
			}
		}
	}
	return found, nil
}

func (w *writer) load(ctx context.Context, t *table) (err error) {
	if len(t.IDs) == 0 || t.Head.List == "" {
		return nil
	}
	if t.layout, t.manifests, err = w.readVersion(ctx, t.Head); errors.Is(err, fs.ErrNotExist) {
		w.noteLost(t, err)
		t.isChanged = true
		return nil
	} else if err != nil {
		return err
	}
	for _, f := range withContent(filesOf(t.manifests), contentData) {
		t.noteKey((*f.Upper)[0].Value)
	}
	t.compactedAt = time.Time{} // Owners that each last under the interval would otherwise never compact.
	// The stream may be about to end a table that the catalog refuses. If not, the table's publication fails.
	if _, err = w.inspect(ctx, t); destination.IsPermanent(err) || t.Published == 0 && isRefusal(err) {
		return nil
	}
	return err
}

func (t *table) noteKey(key []byte) {
	if bytes.Compare(key, t.highestKey) > 0 {
		t.highestKey = append(t.highestKey[:0], key...)
	}
}

func (w *writer) store() error {
	_, err := w.states().add(w.ctx, w.number+1, toJSON(&w.state))
	w.number++
	return err
}

func (w *writer) Identity() destination.Identity      { return w.identity }
func (w *writer) Held() (destination.Holdings, error) { return w.state.holdings(), nil }
func (w *writer) Begin(epoch uint64)                  { w.epoch = epoch }

// IdleInterval is 0, since every checkpoint is stored.
func (*writer) IdleInterval() time.Duration { return 0 }

func (w *writer) Last() destination.Checkpoint {
	return destination.Checkpoint{Position: w.state.Position, ResumeTS: w.state.ResumeTS, Watermark: w.state.Watermark}
}

// Reload implements destination.Reloader. No state is stored until the reload is arranged, so the next owner would find the same.
func (w *writer) Reload() {
	w.state.Position = nil
	for _, t := range w.tables {
		t.lack()
	}
}

// Clear is for keys.
func (*writer) Clear(keys.Share, uint64) error {
	return destination.Permanentf("this sink takes only tables")
}

func (w *writer) Write(changes iter.Seq[change.Change]) error {
	var c change.Change
	for c = range changes {
		t := w.byID[addressed.IDOf(c.Key)]
		if t == nil {
			return destination.Permanentf("key hex:%.128x is in none of the stream's tables", c.Key)
		}
		if !w.piles.Has(t.pile) {
			t.highestBefore = bytes.Clone(t.highestKey)
		}
		t.noteKey(c.Key)
		c.PreviousValue, c.PreviousEmpty = nil, false
		size, diskErr := w.piles.Add(t.pile, &c)
		if size >= windowBytes {
			w.endWindow(t)
		}
		if diskErr != nil { // Smaller files will do.
			if err := w.endWindows(); err != nil {
				return err
			}
		}
	}
	return context.Cause(w.ctx)
}

// endWindow has a table's changes written in the background.
func (w *writer) endWindow(t *table) {
	pile := w.piles.Take(t.pile)
	if pile == nil {
		return
	}
	weight := min(max(int64(pile.Bytes)+int64(columnBytes*len(t.columns)), int64(w.parts)*windowBytes/concurrentTables), windowBytes)
	if w.windowRoom.Acquire(w.ctx, weight) != nil {
		pile.Release()
		return
	}
	w.state.Sequence++
	next := window{w.folderOf(t), t.definition, t.layout, t.columns, w.state.Sequence, t.highestBefore}
	w.windows.Go(func() {
		defer w.windowRoom.Release(weight)
		defer pile.Release()
		if err := contain.Run(func() error {
			written, err := next.write(w.ctx, pile.ByKey(w.part.Disk))
			t.mu.Lock()
			defer t.mu.Unlock()
			t.added = append(t.added, written...)
			return err
		}); err != nil {
			w.fail(err)
		}
	})
}

func (w *writer) awaitWindows() error {
	w.windows.Wait()
	return context.Cause(w.ctx)
}

func (w *writer) endWindows() error {
	for _, t := range w.tables {
		w.endWindow(t)
	}
	return w.awaitWindows()
}

func (w *writer) Close() {
	w.fail(nil)
	w.windows.Wait()
	w.jobs.Wait()
	w.piles.Drop()
	w.close()
}
