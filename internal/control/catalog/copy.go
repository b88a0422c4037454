package catalog

import (
	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// A copy that is rebuilt may have strays: rows of keys that are not followed. Only its owner knows whether those can be
// another subscription's, so the spec says. journal/whose-copy.md has the reasons.

const copyUnsaid = fairfeedv1.SubscriptionSpec_COPY_UNSPECIFIED

var errSinksCopy = invalid("copy is for consumers, and a sink knows its own rows; leave it out")

func checkCopy(kind fairfeedv1.SubscriptionSpec_Copy) error {
	if _, known := fairfeedv1.SubscriptionSpec_Copy_name[int32(kind)]; !known {
		return invalid("copy %d is not OWN or SHARED", kind)
	}
	return nil
}

// rebuildLeavesStrays reports whether the parts must delete strays after a rebuild. Reassigned does that for a single part that has not said.
func (s *shape) rebuildLeavesStrays(head *catalogv1.Head) bool {
	return hasDestination(head) || head.Spec.Copy != copyUnsaid || len(s.parts) > 1 && len(s.editions.everCleared().Subtract(s.ranges)) > 0
}

// checkCopyIsKnown fails if there are strays that no event can safely delete.
func checkCopyIsKnown(name string, head *catalogv1.Head) error {
	if !head.HasStrays || hasDestination(head) || head.Spec.Copy != copyUnsaid || head.Spec.Parts == 1 {
		return nil
	}
	return refused("the copy of subscription %q may have keys that it does not follow, which a rebuild must remove; "+
		"if the copy has no other subscription's rows, first run: fairfeed subscription update %[1]s --copy own; otherwise give --copy shared", name)
}

// CheckCopyIsKnown fails if s was rebuilt by an import, and its consumers must wait until someone says whose rows their copy has.
func (s *Subscription) CheckCopyIsKnown() error { return checkCopyIsKnown(s.Name, s.head) }

// consumersStrays returns the keys that a part's consumer must clear, and those of which it must clear only e's rows.
func (e Standing) consumersStrays(part uint32) (all, own keys.Set) {
	spec := e.head.Spec
	if !e.head.HasStrays || spec.Sink != "" || spec.Copy == copyUnsaid || e.Progress[part].Acknowledged() {
		return nil, nil
	}
	strays := keys.Set{keys.Everything}.Subtract(e.Ranges)
	if spec.Copy == fairfeedv1.SubscriptionSpec_SHARED {
		return nil, strays
	}
	return strays, nil
}

// CopyGoesByName reports whether s's consumers have said that they find their tables by name.
func (s *Subscription) CopyGoesByName() bool { return s.head.GetSpec().GetCopyByName() && !s.IsSink() }

// A part is told only of the ids among its keys, and a table that has got another id may have none there.
var errPartsByName = invalid("a copy by name must have one part, since a part's clears go by id; for more, match the tables by id")
