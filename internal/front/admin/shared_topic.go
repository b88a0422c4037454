package admin

import (
	"cmp"
	"context"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

const (
	// handoverPatience ends before the command line gives up.
	handoverPatience = 10 * time.Second
	handoverPoll     = 200 * time.Millisecond
)

// newKeys are keys that a subscription's sink is about to deliver for the first time to the place that uri leads to.
type newKeys struct {
	name, uri, place string
	keys             keys.Set
}

func isTopic(uri string) bool {
	scheme, _, _ := strings.Cut(uri, ":")
	return strings.EqualFold(scheme, "kafka")
}

// checkTopicHasRoom gives each key of a topic one owner, since a topic's readers and its compaction go by the key alone.
// It waits a while for a former owner's deletes, which would otherwise land on the new owner's rows.
func (s *Service) checkTopicHasRoom(ctx context.Context, wanted newKeys) error {
	if !isTopic(wanted.uri) {
		return nil
	}
	for began := time.Now(); ; {
		former, err := s.formerOwner(ctx, wanted)
		if err != nil || former == "" {
			return err
		}
		if time.Since(began) > handoverPatience || !wait.Sleep(ctx, handoverPoll) {
			return status.Errorf(codes.FailedPrecondition,
				"the sink of subscription %q has yet to delete its rows of these keys from the topic; see that it is delivering, and try again once it has caught up", former)
		}
	}
}

// formerOwner names a subscription that has yet to clear some of the keys. It fails if one follows them.
func (s *Service) formerOwner(ctx context.Context, wanted newKeys) (name string, _ error) {
	for _, cached := range s.cfg.Catalog.All() {
		uri, _ := cached.Sink()
		if cached.Name == wanted.name || !isTopic(uri) || cmp.Or(cached.SinkIdentity().GetPlace(), wanted.place) != wanted.place {
			continue
		}
		other, err := s.cfg.Catalog.Refresh(ctx, cached.Name)
		if status.Code(err) == codes.NotFound {
			continue
		}
		if err != nil {
			return "", err
		}
		followed, uncleared := other.Ranges.Intersect(wanted.keys), s.cfg.Catalog.Uncleared(other).Intersect(wanted.keys)
		switch {
		case len(followed)+len(uncleared) == 0 || s.topicOf(ctx, other) != wanted.place:
		case len(followed) > 0:
			return "", status.Errorf(codes.FailedPrecondition,
				"subscription %q delivers the keys from %.80q to that topic, and each would delete the other's rows; choose another topic, or remove the keys from it first",
				other.Name, followed[0].Start)
		default:
			name = other.Name
		}
	}
	return name, nil
}

// topicOf returns the place of sub's topic. A sink that has yet to open it is known by its URI while the brokers are down.
func (s *Service) topicOf(ctx context.Context, sub *catalog.Subscription) string {
	spec := sub.Options()
	if !isTopic(spec.Sink) {
		return ""
	}
	if known := sub.SinkIdentity(); known != nil {
		return known.Place
	}
	ctx, cancel := context.WithTimeout(ctx, handoverPatience/4)
	defer cancel()
	found, _ := s.cfg.Sinks.Check(ctx, spec, sub.ID)
	return cmp.Or(found.GetPlace(), spec.Sink)
}
