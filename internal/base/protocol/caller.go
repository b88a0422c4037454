package protocol

import (
	"context"

	"google.golang.org/grpc/metadata"

	"github.com/fairfeed/fairfeed/internal/base/version"
)

// CallerIsEarlier reports whether a call comes from one of fairfeed's own programs, of an earlier protocol.
func CallerIsEarlier(ctx context.Context) bool {
	named := metadata.ValueFromIncomingContext(ctx, header)
	return len(named) > 0 && numberIn(named) < version.Protocol
}
