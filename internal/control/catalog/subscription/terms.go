package subscription

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
)

// A sink's URI and a consumer's --copy say what may be deleted from a copy, or written over. They are the copy's terms.
// Terms raise no epoch, so the ownership registry keeps the latest, and a restore or an import goes on under those.
// journal/restores.md has the reasons.

// maxTerms keeps a claim small. An export may lead back to a destination that the sink has left.
const maxTerms = 4

// TermsOf returns a head's.
func TermsOf(head *catalogv1.Head) *catalogv1.Terms {
	return &catalogv1.Terms{SinceTs: max(head.Id, head.SinkReceipts.GetMovedAt()), UnixMs: TermsTime(head), Sink: head.Spec.Sink, Copy: head.Spec.Copy}
}

// TermsTime returns when a head's terms last changed, or 1 if they never have.
func TermsTime(head *catalogv1.Head) int64 {
	times := SettingTimes(head)
	if set := max(times[SinkSetting], times[copySetting]); head.TermsUnixMs == 0 || set > head.TermsKnownUnixMs {
		return max(set, head.TermsUnixMs+1)
	}
	return head.TermsUnixMs
}

// DateTerms says when a head's terms last changed, as of its last update. With 0, the settings' own times do.
func DateTerms(head *catalogv1.Head, unixMs int64) {
	head.TermsUnixMs, head.TermsKnownUnixMs = unixMs, head.UpdateUnixMs
}

// SetTerms dates a head's terms only if they change, since a restart of a sink says nothing of them. NoteUpdate must come first.
func SetTerms(head *catalogv1.Head, sink string, kind Copy) {
	if head.Spec.Sink != sink || head.Spec.Copy != kind {
		head.Spec.Sink, head.Spec.Copy = sink, kind
		DateTerms(head, max(head.UpdateUnixMs, TermsTime(head)+1))
	}
}

// LaterTerms returns the terms among known that have replaced a head's, or nil. They may remove its sink, but add none.
func LaterTerms(head *catalogv1.Head, known []*catalogv1.Terms) *catalogv1.Terms {
	own := TermsOf(head)
	for _, terms := range known {
		if terms.SinceTs == own.SinceTs && terms.UnixMs > own.UnixMs && (terms.Sink == "" || own.Sink != "") {
			return terms
		}
	}
	return nil
}

// HasMovedSince reports whether a name's claim shows that the sink went to another destination after the state that a head has at an epoch.
func HasMovedSince(head *catalogv1.Head, epoch uint64, claim *catalogv1.Claim) bool {
	terms := claim.GetTerms()
	return claim.GetSubscriptionId() == head.Id && head.Spec.Sink != "" && len(terms) > 0 && terms[0].SinceTs > epoch && terms[0].Sink != head.Spec.Sink
}

// WithTermsOf returns known with a head's terms, and whether that is news.
func WithTermsOf(head *catalogv1.Head, known []*catalogv1.Terms) (_ []*catalogv1.Terms, isNews bool) {
	own := TermsOf(head)
	hadTerms := slices.ContainsFunc(known, func(terms *catalogv1.Terms) bool { return terms.SinceTs == own.SinceTs })
	if own.Sink == "" && own.Copy == CopyUnsaid && !hadTerms {
		return known, false
	}
	merged := MergeTerms([]*catalogv1.Terms{own}, known)
	return merged, !slices.EqualFunc(merged, known, func(a, b *catalogv1.Terms) bool { return proto.Equal(a, b) })
}

// MergeTerms returns the latest terms of each copy. Of two that are as late, it keeps those of first.
func MergeTerms(first, second []*catalogv1.Terms) []*catalogv1.Terms {
	all := slices.Concat(first, second)
	slices.SortStableFunc(all, func(a, b *catalogv1.Terms) int {
		return cmp.Or(cmp.Compare(b.SinceTs, a.SinceTs), cmp.Compare(b.UnixMs, a.UnixMs))
	})
	all = slices.CompactFunc(all, func(a, b *catalogv1.Terms) bool { return a.SinceTs == b.SinceTs })
	return all[:min(len(all), maxTerms)]
}
