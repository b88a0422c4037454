package ownership

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/backend"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/convert"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A restore of PD takes the registry back, and outdated stamps then match again. So each process rewrites a key of its own there,
// and keeps the number of those writes in its data directory, with the claims that it has seen. Nobody else can make that number up.

const (
	countersPrefix = "/claimed-by-fairfeed-witnesses/"
	// The claims are spread over several notes, so that news of one is a small write.
	localNotes = 64
	// checksumBytes is the length of that field, with its tag.
	checksumBytes = 5

	rollbackMessage = "PD's etcd was restored from a backup, or lost, so every copy gets its rows again"
)

// Notebook keeps a process's local copy of the registry in a few notes, outside every etcd. Any may be lost, or be old.
type Notebook interface {
	// Notes returns them all.
	Notes(ctx context.Context) ([][]byte, error)
	// PutNote adds or replaces one.
	PutNote(ctx context.Context, name string, note []byte) error
	// PutTag replaces one tiny note, even if the disk is full.
	PutTag(ctx context.Context, note []byte) error
}

type localCopy struct {
	id    string
	count int64
	seen  [localNotes]map[string]*catalogv1.Claim
	// unsaved says which notes have changed. news says that some claim has, since count last rose.
	unsaved       [localNotes]bool
	news, failing bool
}

func (w *localCopy) key() string { return countersPrefix + w.id }

func noteOf(key string) uint32 { return crc32.ChecksumIEEE([]byte(key)) % localNotes }

func (w *localCopy) forget(key string) {
	if note := noteOf(key); w.seen[note][key].GetReleased() {
		delete(w.seen[note], key)
		w.unsaved[note] = true
	}
}

func (w *localCopy) see(key string, claim *catalogv1.Claim) {
	note := noteOf(key)
	if w.seen[note] == nil {
		w.seen[note] = map[string]*catalogv1.Claim{}
	}
	last := w.seen[note][key]
	onlyBeats := strings.HasPrefix(key, PullersDir) && last.GetCatalogId() == claim.CatalogId && last.GetReleased() == claim.Released
	if !onlyBeats && !proto.Equal(last, claim) {
		w.unsaved[note], w.news = true, true
	}
	w.seen[note][key] = claim
}

func sealed(note *catalogv1.Sighting) []byte {
	body := convert.Bytes(&catalogv1.Testimony{Ledger: note})
	return append(convert.Bytes(&catalogv1.Testimony{Checksum: crc32.ChecksumIEEE(body)}), body...)
}

// readLocalCopy returns the notes, of whichever release. It does without those that it cannot read: a puller must start with a bad disk too.
func (o *Owner) readLocalCopy(ctx context.Context) (all []*catalogv1.Testimony) {
	w := &o.registry.local
	w.id = rand.Text()
	if o.config.Notebook == nil {
		return nil
	}
	notes, err := o.config.Notebook.Notes(ctx)
	if err != nil {
		o.config.Logger.Warn("cannot read what was last seen of the ledger", "error", err)
	}
	for _, note := range notes {
		seen := new(catalogv1.Testimony)
		if proto.Unmarshal(note, seen) != nil || seen.Checksum != 0 && seen.Checksum != crc32.ChecksumIEEE(note[checksumBytes:]) {
			o.config.Logger.Warn("ignoring a damaged note in the data directory")
			continue
		}
		if all = append(all, seen); seen.Ledger.GetClusterId() == o.pd.Store.ClusterID() {
			if seen.Ledger.Count > w.count {
				w.id, w.count = seen.Ledger.WitnessId, seen.Ledger.Count
			}
			for key, claim := range seen.Ledger.Claims {
				w.see(key, claim)
			}
		}
	}
	// Notes with no checksum are written again.
	if !slices.ContainsFunc(all, func(seen *catalogv1.Testimony) bool { return seen.Ledger != nil && seen.Checksum == 0 }) {
		clear(w.unsaved[:])
	}
	return all
}

// saveLocalCopy must come before anything is served on the mirror's word. A disk that fails counts as lost, and stops nothing.
func (o *Owner) saveLocalCopy(ctx context.Context) error {
	w := &o.registry.local
	if !w.news {
		return nil
	}
	resp, err := o.registry.etcd.Txn(ctx, backend.Conditions(clientv3.Compare(clientv3.Version(w.key()), ">", w.count-1)), clientv3.OpPut(w.key(), ""), clientv3.OpGet(w.key()))
	if err != nil {
		return err
	}
	if !resp.Succeeded {
		return backend.Unreachable(ctx, RegistryName, errRegistryMoved)
	}
	w.count, w.news = backend.FirstKV(resp, 1).Version, false
	if o.config.Notebook == nil {
		return nil
	}
	var saving errgroup.Group // Side by side, they share the disk's syncs.
	saving.Go(func() error {  // The count alone shows a restore.
		return o.config.Notebook.PutTag(ctx, sealed(&catalogv1.Sighting{ClusterId: o.pd.Store.ClusterID(), WitnessId: w.id, Count: w.count}))
	})
	for i, unsaved := range w.unsaved {
		if unsaved {
			saving.Go(func() error {
				note := &catalogv1.Sighting{ClusterId: o.pd.Store.ClusterID(), WitnessId: w.id, Count: w.count, Claims: w.seen[i]}
				err := o.config.Notebook.PutNote(ctx, fmt.Sprintf("ledger-%02x", i), sealed(note))
				w.unsaved[i] = err != nil
				return err
			})
		}
	}
	err = saving.Wait()
	if err != nil && !w.failing {
		o.config.Logger.Warn("cannot write to the data directory, so a restore of PD may go unnoticed here", "error", err)
	}
	w.failing = err != nil
	return nil
}

// repairRegistry gives a registry that went back what this process has seen. Others may have seen more, so it also
// records a rollback, after which no earlier stamp proves anything. One is enough, unless this process has more to tell.
func (o *Owner) repairRegistry(ctx context.Context) (err error) {
	reg, seen := o.registry, map[string]*catalogv1.Claim{}
	for _, note := range reg.local.seen {
		maps.Copy(seen, note)
	}
	delete(seen, checkedKey) // Terms come twice too.
	defer func() {
		if err != nil { // The next try needs it all again.
			for key, claim := range seen {
				reg.local.see(key, claim)
			}
		}
	}()
	if err := reg.reload(ctx); err != nil {
		return err
	}
	isNews := reg.rollbackTS() <= seen[RollbackKey].GetStamp()
	for key, claim := range seen {
		isNews = isNews || strings.HasPrefix(key, NamesDir) && !proto.Equal(merged(reg.get(key).Claim, claim), reg.get(key).Claim)
	}
	if isNews {
		o.config.Logger.Warn(rollbackMessage)
		seen[RollbackKey] = &catalogv1.Claim{Stamp: reg.now}
		for key, claim := range seen { // Whoever was listed may have been so until now.
			if last := merged(reg.get(key).Claim, claim); strings.HasPrefix(key, PullersDir) && !last.Released {
				seen[key] = &catalogv1.Claim{CatalogId: last.CatalogId, Stamp: reg.now}
			}
		}
	}
	if err := reg.merge(ctx, seen); err != nil {
		return err
	}
	reg.local.id, reg.local.count, reg.local.news = rand.Text(), 0, true
	for i, note := range reg.local.seen {
		reg.local.unsaved[i] = note != nil
	}
	return o.saveLocalCopy(ctx)
}

// register lets a catalog show a rollback too. It precedes the first heartbeat, so a registry that lacks a catalog which has
// beaten was lost, though no data directory may be left to say so. A rollback since that heartbeat has told of it already.
func (o *Owner) register(ctx context.Context, found sighting) error {
	reg, id := o.registry, FirstID(found.meta)
	for key := registeredDir + backend.Sortable(id); reg.get(key).revision == 0; {
		own, rollback, now := reg.get(key), reg.get(RollbackKey), &catalogv1.Claim{Stamp: reg.now}
		ops := []clientv3.Op{own.put(now)}
		if found.beat > backend.Sortable(max(id, rollback.GetStamp())) {
			ops = append(ops, rollback.put(now))
		}
		// The mirror is older than found, so a peer may have just registered it and beaten.
		if err := reg.commit(ctx, backend.Conditions(own.unchanged(), rollback.unchanged()), ops...); err != nil {
			return err
		}
		if len(ops) > 1 && reg.rollbackTS() == reg.now {
			o.config.Logger.Warn(rollbackMessage)
		}
	}
	return nil
}

// merge adds what claims know to the registry. The rollback sorts last, so that whoever acts on it has the rest.
func (reg *registry) merge(ctx context.Context, claims map[string]*catalogv1.Claim) error {
	for rest := slices.Sorted(maps.Keys(claims)); len(rest) > 0; {
		var batch writeBatch
		looked := 0
		for ; looked < len(rest) && !batch.isFull(); looked++ {
			r := reg.get(rest[looked])
			if next := merged(r.Claim, claims[r.key]); !proto.Equal(next, r.Claim) {
				batch.add(r, r.put(next))
			}
		}
		if len(batch.ops) == 0 {
			rest = rest[looked:]
		} else if err := reg.commit(ctx, batch.when, batch.ops...); err != nil {
			return err
		}
	}
	return nil
}

// merged returns the later of two states of a record, with the replays and the terms of both.
func merged(stored, seen *catalogv1.Claim) *catalogv1.Claim {
	next := proto.CloneOf(seen)
	if stored.GetStamp() > seen.Stamp || stored.GetStamp() == seen.Stamp && !seen.Released {
		next = proto.CloneOf(stored)
	}
	next.RowsStamp, next.Replays = max(stored.GetRowsStamp(), seen.RowsStamp), fewReplays(slices.Concat(stored.GetReplays(), seen.Replays))
	next.Restarts = fewReplays(slices.Concat(stored.GetRestarts(), seen.Restarts))
	next.LossStamp, next.Terms = max(stored.GetLossStamp(), seen.LossStamp), subscription.MergeTerms(stored.GetTerms(), seen.Terms)
	return next
}

// MaxReplays bounds a claim. Only a record that is older than so many has more replayed than it needs.
const MaxReplays = 16

// fewReplays sorts replays, and merges the oldest and those of one stamp.
func fewReplays(all []*catalogv1.Replay) (few []*catalogv1.Replay) {
	slices.SortFunc(all, func(a, b *catalogv1.Replay) int { return cmp.Compare(b.Stamp, a.Stamp) })
	for _, next := range all {
		if last := len(few) - 1; last < 0 || len(few) < MaxReplays && few[last].Stamp != next.Stamp {
			few = append(few, next)
		} else {
			cleared := subscription.Covering(keys.SetFromProto(few[last].Cleared).Union(keys.SetFromProto(next.Cleared)))
			few[last] = &catalogv1.Replay{Stamp: few[last].Stamp, FromTs: subscription.Earlier(few[last].FromTs, next.FromTs), Cleared: cleared.Proto()}
		}
	}
	return few
}
