package catalog

import (
	"cmp"
	"context"
	"fmt"
	"time"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
)

// Identify returns reader's subscription, or why reader is not one of its consumers or peeks. The reader may
// be of an earlier edition. It asks etcd only if the reader knows of something that the cache does not.
func (c *Catalog) Identify(ctx context.Context, reader *pullerv1.Reader) (*Subscription, error) {
	sub, err := c.Get(ctx, reader.GetName())
	if err == nil && sub.MayPrecede(reader) {
		sub, err = c.Refresh(ctx, reader.Name)
	}
	if err != nil {
		return nil, err
	}
	return sub, cmp.Or(c.Owner.CheckServed(ctx, sub), sub.CheckReader(reader))
}

// OtherSessionError means that a part's consumer is not the one that a takeover named.
type OtherSessionError struct{ Current uint64 }

func (e *OtherSessionError) Error() string {
	return fmt.Sprintf("the current session is %d", e.Current)
}

// TakeOver fences a part's consumer, which must be session unless that is nil. The
// result holds the caller's own new session, even if yet another has taken over since.
func (c *Catalog) TakeOver(ctx context.Context, name string, part uint32, session *uint64) (*Subscription, error) {
	sub, err := c.TakeOverSink(ctx, name, part, func(sub *Subscription) error {
		if session != nil && *session != sub.Parts[part].Session {
			return &OtherSessionError{Current: sub.Parts[part].Session}
		}
		return sub.AdmitConsumer()
	})
	if err == nil {
		c.Owner.RecordTakeover(ctx, sub, part)
	}
	return sub, err
}

// TakeOverSink is TakeOver for a process that runs the sink. It changes nothing if check, which sees the current subscription, fails.
func (c *Catalog) TakeOverSink(ctx context.Context, name string, part uint32, check func(*Subscription) error) (*Subscription, error) {
	return c.Modify(ctx, name, func(sub *Subscription, head *catalogv1.Head) error {
		if err := sub.CheckPart(part); err != nil {
			return err
		}
		if err := cmp.Or(c.Owner.AdmitTakeover(ctx, sub), check(sub)); err != nil {
			return err
		}
		head.Sessions[part] = subscription.NextSession(head.Sessions[part], sub.ID)
		head.OpenUnixMs = cmp.Or(head.OpenUnixMs, time.Now().UnixMilli())
		return c.admitTakeover(sub)
	})
}

// Renew gives reader's consumer the next session, which fences the acknowledgements that it has on their way.
// A repeat changes nothing, whether its first try went unanswered or it arrives late.
func (c *Catalog) Renew(ctx context.Context, reader *pullerv1.Reader) (*Subscription, error) {
	return c.Modify(ctx, reader.Name, func(sub *Subscription, head *catalogv1.Head) error {
		if sub.SessionOf(reader.Part, reader.Session) != reader.Session {
			return nil
		}
		if err := sub.CheckReader(reader); err != nil {
			return err
		}
		if head.RenewedFrom == nil {
			head.RenewedFrom = map[uint32]uint64{}
		}
		head.RenewedFrom[reader.Part] = reader.Session
		head.Sessions[reader.Part]++
		return c.admitTakeover(sub)
	})
}
