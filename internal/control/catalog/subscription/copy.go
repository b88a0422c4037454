package subscription

import (
	"slices"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/internal/fail"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A copy that is rebuilt may have strays: rows of keys that are not followed. Only its owner knows whether those can be
// another subscription's, so the spec says. journal/whose-copy.md has the reasons.

// Copy says whose rows a consumer's copy holds.
type Copy = fairfeedv1.SubscriptionSpec_Copy

// CopyUnsaid is the setting of a spec that does not say.
const CopyUnsaid = fairfeedv1.SubscriptionSpec_COPY_UNSPECIFIED

// ErrSinksCopy refuses that setting for a sink.
var ErrSinksCopy = fail.Invalid("copy is for consumers, and a sink knows its own rows; leave it out")

// CheckCopy refuses a number that names no kind of copy.
func CheckCopy(kind Copy) error {
	if _, known := fairfeedv1.SubscriptionSpec_Copy_name[int32(kind)]; !known {
		return fail.Invalid("copy %d is not OWN or SHARED", kind)
	}
	return nil
}

// RebuildLeavesStrays reports whether the parts must delete strays after a rebuild. Reassigned does that for a single part that has not said.
func (s *Shape) RebuildLeavesStrays(head *catalogv1.Head) bool {
	return hasDestination(head) || head.Spec.Copy != CopyUnsaid || len(s.Parts) > 1 && len(s.Editions.EverCleared().Subtract(s.Ranges)) > 0
}

// CheckCopyIsKnown fails if there are strays that no event can safely delete.
func CheckCopyIsKnown(name string, head *catalogv1.Head) error {
	if !head.HasStrays || hasDestination(head) || head.Spec.Copy != CopyUnsaid || head.Spec.Parts == 1 {
		return nil
	}
	return fail.Refused("the copy of subscription %q may have keys that it does not follow, which a rebuild must remove; "+
		"if the copy has no other subscription's rows, first run: fairfeed subscription update %[1]s --copy own; otherwise give --copy shared", name)
}

// CheckCopyIsKnown fails if s was rebuilt by an import, and its consumers must wait until someone says whose rows their copy has.
func (s *Subscription) CheckCopyIsKnown() error { return CheckCopyIsKnown(s.Name, s.Head) }

// consumersStrays returns the keys that a part's consumer must clear, and those of which it must clear only e's rows.
func (e Standing) consumersStrays(part uint32) (all, own keys.Set) {
	spec := e.Head.Spec
	if !e.Head.HasStrays || spec.Sink != "" || spec.Copy == CopyUnsaid || e.Progress[part].Acknowledged() {
		return nil, nil
	}
	strays := keys.Set{keys.Everything}.Subtract(e.Ranges)
	if spec.Copy == fairfeedv1.SubscriptionSpec_SHARED {
		return nil, strays
	}
	return strays, nil
}

// CopyGoesByName reports whether s's consumers have said that they find their tables by name.
func (s *Subscription) CopyGoesByName() bool { return s.Head.GetSpec().GetCopyByName() && !s.IsSink() }

// ErrPartsByName is needed since a part is told only of the ids among its keys, and a table with another id may have none there.
var ErrPartsByName = fail.Invalid("a copy by name must have one part, since a part's clears go by id; for more, match the tables by id")

// HasStrays reports whether some part may have yet to delete its Strays.
func (e Standing) HasStrays() bool {
	return e.Head.HasStrays && slices.ContainsFunc(e.Progress, func(p PartProgress) bool { return !p.Acknowledged() })
}
