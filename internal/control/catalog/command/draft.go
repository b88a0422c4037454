// Package command makes a subscription's next state from its present one. A command writes nothing: it returns a draft,
// which the catalog commits, or shows for a dry run. No draft may drop a backfill or a clear that is pending.
package command

import (
	"context"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/admission"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// Command is a valid request for a subscription's next state.
type Command interface {
	// Plan returns the state that follows before, which is empty for a new name, or nil if that would be the same.
	// It modifies neither before nor the command, and reads nothing but env.
	Plan(ctx context.Context, before subscription.Standing, env Env) (*Draft, error)
}

// Env is all that a command knows of the world beside the state.
type Env struct {
	// Now is a fresh timestamp, which becomes the epoch.
	Now uint64
	// LastShardID is above those of the shards so far.
	LastShardID uint64
	// Safepoint is the store's, and MaxAge the age of the oldest position that a GC hold may stand for.
	Safepoint uint64
	MaxAge    time.Duration
	Count     CountShards
	// Definitions is nil in a process that reads none.
	Definitions subscription.Definitions
}

// CountShards takes the census of a set of keys.
type CountShards func(context.Context, keys.Set) (admission.Census, error)

func (e Env) horizon() subscription.Horizon {
	return subscription.Horizon{Held: tso.Add(e.Now, -e.MaxAge), Safepoint: e.Safepoint}
}

// Draft is a subscription's next state, which is not stored yet. The shape may be large, and is fixed. The head and
// the positions are made again whenever an acknowledgement or a takeover comes first.
type Draft struct {
	Name  string
	Shape *subscription.Shape
	Head  *catalogv1.Head
	// Positions has every part's, unless it is a create.
	Positions subscription.Progress
	// Replaces is the state that it is to replace. That has no Progress if the positions do not follow from it.
	Replaces subscription.Standing
	// NeedsFormat says that the last release would misread it.
	NeedsFormat bool
	// GoesToNamedTime says that its streams need history, or rows, of a time that no stream of it vouches for.
	GoesToNamedTime bool
	// IsUnasked says that a sink has asked for it, and no operator.
	IsUnasked bool

	// Build sets Head and Positions for a state. Fits fails if a later state needs another plan.
	Build, Fits func(subscription.Standing) error
	// Source is set if the positions come from an export, and not from Replaces.
	Source subscription.Standing
	// AlsoOwed is the backfill that neither shows: a seek's for the DDLs and rules that it skips, or an import's refill.
	AlsoOwed keys.Set
	// Ended is what the ownership registry knows of the sessions that an import ends.
	Ended []*pullerv1.EndedSessions
}

// Over builds the draft for a state, and checks the result.
func (d *Draft) Over(before subscription.Standing) error {
	if err := d.Build(before); err != nil {
		return err
	}
	if d.Replaces = before; d.Source.Subscription != nil {
		d.Replaces.Progress = nil
	}
	if subscription.NoteEnded(d.Head, before.Subscription); subscription.KnowsMore(d.Ended, d.Head.Ended) {
		d.Head.Ended = d.Ended
	}
	return d.checkOwed()
}

// Rebase builds the draft again for the present state. It returns ErrConflict if the command must be planned afresh:
// another has come first, perhaps with a later timestamp, so that the epoch would fall. Or more is owed than was staged.
func (d *Draft) Rebase(current subscription.Standing) error {
	last := d.Replaces
	if last.Subscription == nil || current.Subscription == nil {
		return fail.ErrConflict
	}
	if err := d.Fits(current); err != nil {
		return err
	}
	if !current.SameAcceptance(last.Subscription) || current.Lost != last.Lost || last.Progress != nil && wentBack(current.Progress, last.Progress) {
		return fail.ErrConflict
	}
	return d.Over(current)
}

// wentBack reports whether a restored consumer has acknowledged something older than any part had earlier.
func wentBack(now, earlier subscription.Progress) bool {
	return now.OldestEdition() < earlier.OldestEdition() || now.Slowest().TS < earlier.Slowest().TS
}

// OldestTS returns the timestamp above which the draft needs history.
func (d *Draft) OldestTS() uint64 {
	if d.Positions == nil {
		return d.Head.StartTs
	}
	return d.Positions.Slowest().TS
}

// reaccept returns a copy of sub's head for a new epoch.
func reaccept(sub *subscription.Subscription, epoch uint64) *catalogv1.Head {
	head := proto.CloneOf(sub.Head)
	head.AcceptTs, head.OpenUnixMs, head.EmptyChangeTs, head.PlacedTs = epoch, 0, 0, 0
	return head
}

// History is what the ownership registry knows of a name.
type History struct {
	// Claim is its record, or nil. IsOurs says that this catalog made that, and IsTrusted that no rollback has followed.
	Claim             *catalogv1.Claim
	IsOurs, IsTrusted bool
	// EverFollowed covers the keys of which its copy may have rows.
	EverFollowed keys.Set
	// Rivals has the records of the other sinks that have written or cleared its keys at its place since its epoch.
	Rivals []*catalogv1.Claim
	// Ended is as in a Draft.
	Ended []*pullerv1.EndedSessions
}

// checkOwed fails if a seek, a change or an import would leave the copy owed less than before. A request waives the rows of the keys
// that it removes, and a seek the changes that it passes. So a rule that is forgotten elsewhere costs a request, and no rows.
func (d *Draft) checkOwed() error {
	before := d.Source
	if before.Subscription == nil {
		before = d.Replaces
	}
	if before.Subscription == nil {
		return nil
	}
	after := subscription.Standing{Subscription: subscription.New(d.Name, d.Head, d.Shape, 0), Progress: d.Positions}
	_, rulesBefore := before.Shape.Editions.SplitTables(before.Progress.OldestEdition())
	_, rulesAfter := d.Shape.Editions.SplitTables(after.Progress.OldestEdition())
	isSeek := after.Generation != before.Generation
	var dropped string
	switch {
	case len(before.AllOwedRows().Union(d.AlsoOwed).Intersect(after.Ranges).Subtract(after.AllOwedRows())) > 0:
		dropped = "rows"
	case len(before.OwedClears().Clear.Subtract(after.Ranges).Subtract(after.OwedClears().Clear)) > 0:
		dropped = "a clear"
	case !isSeek && len(rulesAfter) < len(rulesBefore) && len(d.AlsoOwed) == 0: // A refill stands for them all.
		dropped = "a change of rules"
	case !isSeek && passesChanges(after, before):
		dropped = "changes"
	default:
		return nil
	}
	return status.Errorf(codes.Internal, "that would drop %s which subscription %q still owes, so nothing was done; this is a bug in fairfeed", dropped, d.Name)
}

// passesChanges reports whether some part is further on than one of earlier's that had its keys.
func passesChanges(e, earlier subscription.Standing) bool {
	if e.Division == earlier.Division {
		return !slices.EqualFunc(e.Progress, earlier.Progress, func(now, then subscription.PartProgress) bool { return now.TS <= then.TS })
	}
	for part, share := range e.Parts {
		if slices.ContainsFunc(earlier.PartsMeeting(share.Ranges), func(source int) bool { return e.Progress[part].TS > earlier.Progress[source].TS }) {
			return true
		}
	}
	return false
}

// CheckEdits fails if a shape has more edits, or larger ones, than the limits allow.
func CheckEdits(s *subscription.Shape, positions subscription.Progress) error {
	if count := s.Editions.Unacknowledged(positions); count > subscription.MaxEdits {
		return fail.OverLimit("changes that are not acknowledged", count, subscription.MaxEdits)
	}
	if size := s.KeyBytes + s.Editions.KeyBytes(); size > subscription.MaxRangeBytes {
		return fail.OverLimit("bytes of range keys, with those of recent changes,", size, subscription.MaxRangeBytes)
	}
	return nil
}
