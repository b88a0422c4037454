package catalog

import (
	"cmp"
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// Identify returns reader's subscription, or why reader is not one of its consumers or peeks. The reader may
// be of an earlier edition. It asks etcd only if the reader knows of something that the cache does not.
func (c *Catalog) Identify(ctx context.Context, reader *pullerv1.Reader) (*Subscription, error) {
	sub, err := c.Get(ctx, reader.GetName())
	if err == nil && sub.mayPrecede(reader) {
		sub, err = c.Refresh(ctx, reader.Name)
	}
	if err != nil {
		return nil, err
	}
	return sub, cmp.Or(c.checkServed(ctx, sub), sub.checkReader(reader))
}

// Resumes reports whether a stream of s can begin at a position that its consumer stored. It cannot after a seek, a
// change of parts, or the import of an export that is older than the position's edition.
func (s *Subscription) Resumes(token []byte) bool {
	reader, _, err := position.Decode(token)
	return err == nil && reader.SubscriptionId == s.ID && reader.Generation == s.Generation &&
		reader.Division == s.Division && s.shape.editions.knows(reader.Edition)
}

// VouchedTS returns how far a position at ts is true of all s's keys, given its part's acknowledged one. A position from before an
// import may be of a state that went on without the keys which the export had added. No scan makes up for those that take only changes.
// And its copy may have had part of a replay since, unless it is of a batch or a sink, whose rows are never stored without a position.
func (s *Subscription) VouchedTS(issued *pullerv1.Reader, ofBatch bool, ts, ackedTS uint64) uint64 {
	if issued.SubscriptionId != s.ID || !s.ImportedAfter(issued.Epoch) {
		return ts
	}
	mayBeStale := issued.Session != 0 && !ofBatch && s.head.Spec.Sink == ""
	if mayBeStale && s.head.ReplayedFromTs != 0 && issued.Epoch < s.head.ReplayedStamp {
		ts = min(ts, max(s.head.ReplayedFromTs, ackedTS))
	}
	for _, edit := range s.shape.editions.after(issued.Edition) {
		if len(edit.unscannedAdds) > 0 || len(edit.formerRules.Tables) > 0 && edit.brings != fairfeedv1.Edit_BRINGS_ALL {
			return min(ts, max(edit.edition, ackedTS))
		}
	}
	return ts
}

// ImportedAfter reports whether s was imported after a stream's epoch began. That ends the stream, though its positions stay valid.
func (s *Subscription) ImportedAfter(epoch uint64) bool { return epoch < s.head.GetImportTs() }

// mayPrecede reports whether reader could be of a later revision than s. An import may bring back an earlier generation.
func (s *Subscription) mayPrecede(reader *pullerv1.Reader) bool {
	return s.ID != reader.SubscriptionId || s.Generation != reader.Generation || s.Edition < max(reader.Edition, reader.Division) ||
		int(reader.Part) < len(s.Parts) && s.Parts[reader.Part].Session < reader.Session
}

// checkReader names the widest change that has ended reader, since the narrower ones follow from it, unless a takeover came first.
func (s *Subscription) checkReader(reader *pullerv1.Reader) error {
	switch {
	case s.ID != reader.SubscriptionId:
		return status.Errorf(codes.NotFound, "subscription %q was deleted, and the one that now has its name is another", s.Name)
	case len(s.head.Ended) > 0 && position.WasTakenOverEarlier(reader, s.Fence()), s.HasSuccessor(reader):
		return position.Ended(reader, pullerv1.Ending_ENDING_TAKEN_OVER)
	case s.Generation != reader.Generation:
		return aborted("a seek or an import has moved subscription %q; subscribe again without a position, "+
			"but if your copy was restored from a backup, first seek with a snapshot",
			s.Name)
	case reader.Division > s.Division:
		return aborted("an import has moved subscription %q back to other parts; subscribe again without a position", s.Name)
	case reader.Division < s.Division && reader.Session == 0: // Only a takeover carries a position over to other parts.
		return aborted("subscription %q has been given other parts; subscribe again, to each of them, without a position", s.Name)
	case reader.Division < s.Division:
		return position.Ended(reader, position.EndingOf(reader, s.Fence()))
	}
	if err := s.checkPart(reader.Part); err != nil {
		return err
	}
	if reader.Session != 0 && reader.Session != s.Parts[reader.Part].Session {
		return position.Ended(reader, position.EndingOf(reader, s.Fence()))
	}
	return nil
}

func (s *Subscription) checkPart(part uint32) error {
	if int(part) >= len(s.Parts) {
		return invalid("subscription %q has parts 0 to %d, and no part %d", s.Name, len(s.Parts)-1, part)
	}
	return nil
}
