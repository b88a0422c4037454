package tables

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/dustin/go-humanize"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/capture/feed"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/model/tso"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
	"github.com/fairfeed/fairfeed/internal/tidb/view"
)

const messageBytes = 256 << 10

// audience is which tables concern a stream.
type audience struct {
	wanted schema.Wanted
	keys   keys.Set
	// raw says that it follows keys, and not names.
	raw bool
	// byAddress says that its copy finds rows by schema.Address.
	byAddress bool
	// byName says that its copy cannot tell whether it has applied a rename, so that only the rows can set it right.
	byName bool
	// isArchive says that its copy sets a table's rows aside if a column becomes withheld, and so needs the live ones again.
	isArchive bool
	// view is for the caller to set, since it may take long to parse.
	view *view.Rules
}

func (k *known) audience(sub *catalog.Subscription, set keys.Set) audience {
	return audienceOf(sub, k.selection(sub.Tables).scope.Wanted, set)
}

// audienceOf takes what sub's rules pick, if it has any.
func audienceOf(sub *catalog.Subscription, wanted schema.Wanted, set keys.Set) audience {
	if len(sub.Tables) == 0 {
		return audience{wanted: schema.All, keys: set, raw: true}
	}
	return audience{wanted: wanted, keys: set, byAddress: sub.SinkKind().ByAddress, byName: sub.CopyGoesByName(), isArchive: sub.IsArchive()}
}

// effects is the one place that says what a commit does to a copy of tables: which rows go, and which come again.
func (a audience) effects(commit schema.Commit) ([]*fairfeedv1.TableChange, error) {
	effects, err := commit.Effect(a.wanted)
	a.view = a.view.At(commit.TS)
	turns := a.turnsIn(commit, effects)
	for _, effect := range effects {
		before, after := effect.Before, effect.After
		if err != nil || before == nil || after == nil {
			continue
		}
		if a.byName && !schema.NamedAlike(before, after) {
			schema.Replace(effect)
		}
		if a.byAddress {
			commit.SpareUnseen(effect, a.view.Narrowed(before), a.view.Narrowed(after))
		}
		if a.isArchive && (a.withholdsColumn(commit.TS, effect) || a.movesKeylessRows(effect)) {
			effect.Emptied, effect.EmptiedPartitions, effect.Snapshot = true, nil, true
		}
		if a.view.Amend(effect); a.byAddress {
			effect.Before, effect.After = a.view.Narrowed(before), a.view.Narrowed(after)
			schema.SpellOut(effect)
			effect.Before, effect.After = before, after
		}
	}
	for _, turn := range turns {
		before, after := a.view.At(commit.TS-1).Narrowed(turn.Before), a.view.Narrowed(turn.After)
		if a.view.Amend(turn); a.byAddress && a.view.At(commit.TS-1).Sends(turn.Before) && schema.Address(before) != schema.Address(after) {
			turn.Emptied, turn.Snapshot = true, true
		}
	}
	return append(effects, turns...), err
}

// withholdsColumn reports whether the copy loses a column that is not dropped.
func (a audience) withholdsColumn(ts uint64, effect *fairfeedv1.TableChange) bool {
	seen := &fairfeedv1.TableChange{Before: a.view.At(ts - 1).Narrowed(effect.Before), After: a.view.Narrowed(effect.After), DroppedColumns: effect.DroppedColumns}
	return len(schema.Undropped(seen)) > 0
}

// movesKeylessRows reports whether some rows come again under other keys, in a copy that can only set a whole table aside.
func (a audience) movesKeylessRows(effect *fairfeedv1.TableChange) bool {
	return a.byAddress && len(schema.Repartitioned(effect)) > 0 && schema.KeyColumns(a.view.Narrowed(effect.After)) == nil
}

// SendSchemas implements leg.Selector.
func (s *Service) SendSchemas(ctx context.Context, sub *catalog.Subscription, leg *pullerv1.Leg, send func(*pullerv1.ReadResponse) error) error {
	var ahead sync.WaitGroup
	defer ahead.Wait()
	ctx, stop := s.untilNoTables(ctx, sub)
	defer stop()
	send = oneAtATime(send)
	w := &stepWriter{send: send, eventsOnly: sub.SinkKind().EventsOnly, runsDDLs: sub.SinkKind().RunsDDLs}
	rules, err := s.Rules(ctx, sub, max(leg.ProgressTs, leg.Selection.FromTs))
	if err != nil {
		return err
	}
	w.stopped = func(ts uint64, reason string) { s.NoteStop(ctx, sub, leg.Reader, ts, reason) }
	for sent, first := leg.ProgressTs, leg.Selection.FromTs; w.err == nil; {
		var list schema.Commit
		var commits []schema.Commit
		var resolved uint64
		var highestID int64
		var importing importing
		from := max(sent, first)
		err := s.when(ctx, from, max(sent+1, first), func(k *known) {
			set := sub.Parts[leg.Reader.Part].Ranges
			history, scope := k.concerning(sub, set)
			w.audience, commits, resolved = audienceOf(sub, scope.Wanted, set), history.After(from), history.To
			if rules.Narrows() { // The rows of another table may enter its own later.
				commits = k.history.After(from)
			}
			if w.importing == nil {
				importing = k.importing.before(commits)
			}
			commits = withTurns(commits, &k.history, scope.Wanted, rules, from, resolved)
			if sent < first {
				list, highestID = history.List(from, scope), k.highestID
			}
		})
		if cause := context.Cause(ctx); position.IsChanged(cause) {
			return cause
		}
		if err != nil {
			return err
		}
		if w.view = rules; w.importing == nil {
			if err := s.checkOpening(ctx, sub, w, from); err != nil {
				return err
			}
			w.importing = importing
			if a := w.audience; leg.Selection.Unchanged {
				ahead.Go(func() { s.sendUnchanged(ctx, a, leg.Selection.ByTable, pastTurns(rules, send)) })
			}
			// An earlier leg may have heard of an import sooner or later than this one.
			w.ts, w.awaited = sent+1, w.importing.awaited(w.audience, from)
			w.add('A', nil, &pullerv1.SchemaStep{Step: &pullerv1.SchemaStep_Awaited{Awaited: w.awaited}})
		}
		if sent < first {
			if w.addCommit(list); w.raw {
				w.add('L', nil, &pullerv1.SchemaStep{Step: &pullerv1.SchemaStep_LastId{LastId: highestID}})
			}
		}
		for _, commit := range commits {
			stop, err := s.stopAt(ctx, sub, w, commit)
			if err != nil {
				return err
			} else if stop != nil {
				w.addStop(commit.TS, stop)
			}
			w.addCommit(commit)
		}
		w.flush(resolved)
		sent = resolved
	}
	return w.err
}

// ProbeSchemas implements leg.Selector. A puller that has restarted has the definitions' shards long before it has read a large schema.
func (s *Service) ProbeSchemas(leg *pullerv1.Leg, answer *pullerv1.ProbeResponse) {
	if s.hasTiDB() && !s.config.Imports.Knows(s.config.Now()) {
		answer.Unheard++
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	from := max(leg.ProgressTs, leg.Selection.GetFromTs())
	answer.Abreast = slices.ContainsFunc(s.followers, func(f *follower) bool {
		return f.loaded && f.history.From <= from && from <= tso.Add(f.history.To, feed.ResolvedSpread)
	})
	answer.Covers = answer.Abreast
}

// Loading implements leg.Selector. That takes many seconds in a large store, at a puller's start and for a stream that goes further back.
func (s *Service) Loading(leg *pullerv1.Leg) (what string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	from := max(leg.ProgressTs, leg.Selection.GetFromTs())
	for _, f := range s.followers {
		switch {
		case f.history.From > from:
		case f.loaded:
			return ""
		default:
			what = fmt.Sprintf("all of the store's definitions, of which it has %s", humanize.IBytes(f.readBytes.Load()))
		}
	}
	return what
}

// stepWriter makes the messages of a leg of schemas. It does nothing after its first error.
type stepWriter struct {
	audience
	// stopped is told of the first commit that the rules do not let pass.
	stopped func(ts uint64, reason string)
	send    func(*pullerv1.ReadResponse) error
	// eventsOnly says that the readers would take a row that comes again for a new one.
	eventsOnly bool
	// runsDDLs says that they must have it all the same, where no statement could make it.
	runsDDLs  bool
	importing importing
	awaited   string
	ts        uint64
	encoded   []byte
	err       error
}

// stopAt is here and not in the stream, which sees only the tables that it follows.
func (s *Service) stopAt(ctx context.Context, sub *catalog.Subscription, w *stepWriter, commit schema.Commit) (stop, _ error) {
	if w.raw {
		return nil, nil
	}
	if stop = w.view.Check(stepOf(commit)); stop != nil || !commit.Whole {
		return stop, nil
	}
	return s.checkRestored(ctx, sub, w.view, commit.TS-1, commit.TS)
}

// checkOpening keeps a stream that begins during a restore from scanning a withheld table under a backdated name.
func (s *Service) checkOpening(ctx context.Context, sub *catalog.Subscription, w *stepWriter, ts uint64) error {
	if !w.view.Narrows() {
		return nil
	}
	stop, err := s.checkRestored(ctx, sub, w.view, ts, ts)
	if stop == nil {
		return err
	}
	w.stopped(ts, stop.Error())
	return status.Error(codes.FailedPrecondition, stop.Error())
}

func (w *stepWriter) addStop(ts uint64, reason error) {
	w.ts = ts
	w.add('!', nil, &pullerv1.SchemaStep{Step: &pullerv1.SchemaStep_Stop{Stop: strings.ToValidUTF8(reason.Error(), "?")}})
	w.stopped(ts-1, reason.Error())
	w.stopped = func(uint64, string) {}
}

func (w *stepWriter) addCommit(commit schema.Commit) {
	add := w.addTables
	if w.ts = commit.TS; w.raw {
		add = w.addPrefixes
	}
	if err := add(commit); err != nil && w.err == nil {
		w.err = status.Error(codes.FailedPrecondition, err.Error())
	}
	if commit.Whole {
		w.addWhole(commit)
	}
	w.importing.apply(commit)
	if awaited := w.importing.awaited(w.audience, commit.TS); awaited != w.awaited {
		w.awaited = awaited
		w.add('a', nil, &pullerv1.SchemaStep{Step: &pullerv1.SchemaStep_Awaited{Awaited: awaited}})
	}
}

func (w *stepWriter) addTables(commit schema.Commit) error {
	effects, err := w.effects(commit)
	for i := 0; i < len(effects) && err == nil; i++ {
		kind, table := byte('t'), effects[i].After
		derived := !w.runsDDLs || w.derive(commit, effects[i])
		effects[i].OldRows = w.eventsOnly && derived && !commit.Imports(table)  // The stream may yet add a snapshot.
		if table == effects[i].Before && !w.view.At(commit.TS-1).Sends(table) { // A command has added it.
			effects[i].OldRows = false
		}
		if table == nil {
			kind, table = 'x', effects[i].Before
		}
		w.add(kind, binary.BigEndian.AppendUint64(nil, uint64(table.Id)), &pullerv1.SchemaStep{Step: &pullerv1.SchemaStep_Table{Table: effects[i]}})
	}
	return err
}

// derive is schema.Commit.Derive, but for the values and rows that the rules show from this commit on.
func (w *stepWriter) derive(commit schema.Commit, effect *fairfeedv1.TableChange) (hasRows bool) {
	shown := &fairfeedv1.TableChange{Before: effect.Before, After: effect.After}
	w.view.At(commit.TS).Amend(shown)
	hasRows = commit.Derive(effect) && !shown.Snapshot
	// An archive's kept rows may not fit another type or key. They are then set aside, and the live ones with them.
	if w.isArchive && effect.Before != nil && effect.After != nil && (len(effect.Converted) > 0 || !slices.Equal(keyIDs(effect.Before), keyIDs(effect.After))) {
		effect.Emptied, effect.EmptiedPartitions, effect.Snapshot, hasRows = true, nil, true, false
	}
	return hasRows
}

func keyIDs(table *fairfeedv1.Table) (ids []int64) {
	for _, place := range schema.KeyColumns(table) {
		ids = append(ids, table.Columns[place].Id)
	}
	return ids
}

func (w *stepWriter) addPrefixes(commit schema.Commit) error {
	effect, err := commit.KeyEffect(w.keys)
	for _, prefix := range effect.Shown {
		w.add('+', []byte(prefix), &pullerv1.SchemaStep{Step: &pullerv1.SchemaStep_Shown{Shown: []byte(prefix)}})
	}
	for _, prefix := range effect.Hidden {
		w.add('-', []byte(prefix), &pullerv1.SchemaStep{Step: &pullerv1.SchemaStep_Hidden{Hidden: []byte(prefix)}})
	}
	for _, prefix := range effect.Scanned {
		w.add('s', []byte(prefix), &pullerv1.SchemaStep{Step: &pullerv1.SchemaStep_Scanned{Scanned: []byte(prefix)}})
	}
	if effect.LastID != 0 {
		w.add('l', nil, &pullerv1.SchemaStep{Step: &pullerv1.SchemaStep_LastId{LastId: effect.LastID}})
	}
	return err
}

// add gives a step a key that is the same on every puller, so that it counts once if a leg moves in mid-commit.
func (w *stepWriter) add(kind byte, subject []byte, step *pullerv1.SchemaStep) {
	if w.err != nil {
		return
	}
	c := change.Change{CommitTS: w.ts, Op: fairfeedv1.Change_PUT}
	c.Key = append(append(binary.BigEndian.AppendUint64([]byte(schema.Keys.Start), w.ts), kind), subject...)
	c.Value, w.err = proto.Marshal(step)
	if w.encoded = change.Append(w.encoded, &c); len(w.encoded) >= messageBytes {
		w.flush(w.ts - 1)
	}
}

func (w *stepWriter) flush(resolved uint64) {
	if w.err == nil {
		w.encoded, w.err = nil, w.send(&pullerv1.ReadResponse{Changes: w.encoded, ResolvedTs: resolved})
	}
}
