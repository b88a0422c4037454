package ownership

import (
	"context"
	"log/slog"
	"slices"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/control/catalog/catalogtest"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
)

// newMirror returns an Owner with no catalog.
func newMirror(t *testing.T, pd *clientv3.Client, notebook Notebook) *Owner {
	logger := slog.New(slog.DiscardHandler)
	o := New(nil, new(backend.Etcd), backend.NewPD(catalogtest.NewStore(), 0, logger), Config{Registry: pd, Notebook: notebook, Logger: logger})
	o.readLocalCopy(t.Context())
	t.Cleanup(o.registry.dropWatch)
	return o
}

func (o *Owner) inTurn(t *testing.T, do func(*registry) error) {
	t.Helper()
	if err := o.withRegistry(t.Context(), do); err != nil {
		t.Fatal(err)
	}
}

func (o *Owner) takeName(t *testing.T, name string) {
	o.inTurn(t, func(reg *registry) error {
		return reg.commit(t.Context(), nil, reg.get(NamesDir+name).put(&catalogv1.Claim{Stamp: reg.now}))
	})
}

// The watch has the events of a history that a restore has undone, and the registry has come to the same revision by other writes.
func TestAMirrorTakesNothingFromAHistoryThatWasUndone(t *testing.T) {
	pd, backup := catalogtest.Etcd(t), catalogtest.Etcd(t)
	o := newMirror(t, pd, nil)
	o.inTurn(t, func(*registry) error { return nil })
	newMirror(t, pd, nil).takeName(t, "undone")
	newMirror(t, backup, nil).takeName(t, "kept")
	o.registry.etcd.Client = backup
	o.inTurn(t, func(reg *registry) error {
		if reg.get(NamesDir+"undone").isLive() || !reg.get(NamesDir+"kept").isLive() {
			t.Errorf("the mirror has %v", reg.dirs[NamesDir])
		}
		return nil
	})
}

func TestACallerThatGivesUpCostsNoReadOfTheWholeRegistry(t *testing.T) {
	pd := catalogtest.Etcd(t)
	o := newMirror(t, pd, nil)
	o.takeName(t, "first")
	watch := o.registry.watch
	newMirror(t, pd, nil).takeName(t, "second")
	if err := o.registry.awaitEvents(t.Context()); err != nil {
		t.Fatal(err)
	}
	goal := catalogtest.Must(pd.Get(t.Context(), Prefix+latestKey)).Kvs[0]
	goal.ModRevision++
	ctx, giveUp := context.WithCancel(t.Context())
	if giveUp(); o.registry.catchUp(ctx, goal) == nil {
		t.Fatal("it has caught up with a write that was never made")
	}
	o.inTurn(t, func(reg *registry) error {
		if reg.watch != watch || !reg.get(NamesDir+"second").isLive() {
			t.Errorf("it has kept its watch: %t, and has %v", reg.watch == watch, reg.dirs[NamesDir])
		}
		return nil
	})
}

// oneNote is a data directory that cannot be written.
type oneNote []byte

func (n oneNote) Notes(context.Context) ([][]byte, error)       { return [][]byte{n}, nil }
func (n oneNote) PutNote(context.Context, string, []byte) error { return nil }
func (n oneNote) PutTag(context.Context, []byte) error          { return nil }

func TestNoFlippedBitOfANoteIsBelieved(t *testing.T) {
	pd, notebook := catalogtest.Etcd(t), scratch.NewNotebook(t.TempDir())
	o := newMirror(t, pd, notebook)
	o.takeName(t, "orders")
	o.inTurn(t, func(*registry) error { return o.saveLocalCopy(t.Context()) })
	read := func(note []byte) localCopy { return newMirror(t, pd, oneNote(note)).registry.local }
	note := catalogtest.Must(notebook.Notes(t.Context()))[0]
	want := read(note)
	if unsealed := read(note[checksumBytes:]); want.count == 0 || unsealed.count != want.count {
		t.Fatalf("it counts %d writes, and %d with no checksum", want.count, unsealed.count)
	}
	for bit := range 8 * len(note) {
		damaged := slices.Clone(note)
		damaged[bit/8] ^= 1 << (bit % 8)
		if got := read(damaged); got.count != 0 && (got.count != want.count || got.id != want.id) {
			t.Fatalf("with bit %d flipped, it counts %d writes of %q, and not %d of %q", bit, got.count, got.id, want.count, want.id)
		}
	}
}
