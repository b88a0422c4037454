package budget

import "context"

// SmallBytes of a message need no claim: flow control bounds how many a stream has of those.
const SmallBytes = 32 << 10

// Claim is memory for one message at a time, which is taken before that is copied or received. It belongs to one goroutine.
// A call whose claims keep others waiting while it makes no progress is ended.
type Claim interface {
	// Cover makes it enough for a message of so many bytes, unless that would mean waiting.
	Cover(bytes int) bool
	// Ask gives up what it has, and waits in line for so many bytes. The channel is closed once they are covered.
	Ask(bytes int) <-chan struct{}
	// Moved notes progress with the message that the call's own connection does not show.
	Moved()
	// Release gives up what it has, or has asked for.
	Release()
}

// Await returns once claim covers a message of so many bytes, part of which has just arrived.
func Await(ctx context.Context, claim Claim, bytes int) error {
	if claim.Cover(bytes) {
		claim.Moved()
		return nil
	}
	select {
	case <-claim.Ask(bytes):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

type claimsKey struct{}

// WithClaims returns a context for which NewClaim calls newClaim.
func WithClaims(ctx context.Context, newClaim func() Claim) context.Context {
	return context.WithValue(ctx, claimsKey{}, newClaim)
}

// NewClaim returns an empty claim for the call that ctx belongs to. Outside a call, it covers anything.
func NewClaim(ctx context.Context) Claim {
	if newClaim, ok := ctx.Value(claimsKey{}).(func() Claim); ok {
		return newClaim()
	}
	return unlimited{}
}

type unlimited struct{}

func (unlimited) Cover(int) bool { return true }
func (unlimited) Moved()         {}
func (unlimited) Release()       {}

func (unlimited) Ask(int) <-chan struct{} {
	granted := make(chan struct{})
	close(granted)
	return granted
}
