package position

import (
	"errors"
	"slices"
	"strings"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
)

// WaitingForTurn is what a heartbeat says after a takeover.
const WaitingForTurn = "the previous consumer to stop"

// EndingOf returns why reader's session is over, given that it is.
func EndingOf(reader *pullerv1.Reader, fence *pullerv1.Fence) pullerv1.Ending {
	switch {
	case reader.SubscriptionId != fence.SubscriptionId || WasTakenOverEarlier(reader, fence):
	case reader.Generation < fence.Generation || reader.Session < fence.ImportedSession || reader.Division > fence.Divided:
		return pullerv1.Ending_ENDING_MOVED
	case reader.Division < fence.Divided:
		return pullerv1.Ending_ENDING_DIVIDED
	}
	return pullerv1.Ending_ENDING_TAKEN_OVER
}

// WasTakenOverEarlier reports whether reader had a successor by the time of a seek, an import or a change of parts.
func WasTakenOverEarlier(reader *pullerv1.Reader, fence *pullerv1.Fence) bool {
	return slices.ContainsFunc(fence.Ended, func(ended *pullerv1.EndedSessions) bool {
		ofThatTime := ended.GetGeneration() == 0 || reader.Generation == ended.Generation && reader.Division == ended.Divided
		return ofThatTime && reader.Session > ended.GetImportedSession() && reader.Session < SessionIn(ended, int(reader.Part))
	})
}

// SessionIn returns a part's session, or 0 if ended has none.
func SessionIn(ended *pullerv1.EndedSessions, part int) uint64 {
	if part >= len(ended.GetOffsets()) || ended.Offsets[part] == 0 {
		return 0
	}
	return ended.Base + ended.Offsets[part]
}

// Ended is the error for a reader whose session is over. Its consumer must stop after a takeover, and only then.
func Ended(reader *pullerv1.Reader, ending pullerv1.Ending) error {
	switch ending {
	case pullerv1.Ending_ENDING_MOVED:
		return status.Errorf(codes.Aborted, "a seek or an import has moved subscription %q; subscribe again", reader.Name)
	case pullerv1.Ending_ENDING_DIVIDED:
		return status.Errorf(codes.Aborted, "subscription %q has been given other parts; subscribe again, to each of them", reader.Name)
	case pullerv1.Ending_ENDING_DELETED:
		return NotFound(reader.Name)
	default:
		return status.Errorf(codes.Aborted, "another consumer has taken over part %d of subscription %q", reader.Part, reader.Name)
	}
}

// NotFound is the error for a name that no subscription has.
func NotFound(name string) error {
	return status.Errorf(codes.NotFound, "no subscription is named %q", name)
}

// changed is the error for a reader that does not know its subscription's last change in place.
var changed = status.New(codes.FailedPrecondition, "the subscription's keys have changed; subscribe again from the last position")

// Changed returns the error that ends a stream's legs after a change in place.
func Changed() error { return changed.Err() }

// IsChanged reports whether err is that of Changed, which a new plan cures.
func IsChanged(err error) bool { return errors.Is(err, changed.Err()) }

// NotCovered is the error for a consumer whose token is for other subscriptions.
func NotCovered(name string) error {
	return status.Errorf(codes.PermissionDenied, "%s%.200q", notCovered, name)
}

const notCovered = "the token does not cover subscription "

// Spares reports whether err is that of NotCovered, for another subscription than name.
func Spares(err error, name string) bool {
	return strings.HasPrefix(status.Convert(err).Message(), notCovered) && !errors.Is(err, NotCovered(name))
}
