package change

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// namedKeyBytes keeps an error that names a key to a few lines.
const namedKeyBytes = 128

// NamedKey returns a key as an error shows it, which is also how an operator names it.
// A long key's name is its start and a digest of it all. A name is its own name.
func NamedKey(key []byte) []byte {
	if len(key) <= namedKeyBytes {
		return key
	}
	digest := sha256.Sum256(key)
	ending := fmt.Appendf(nil, "~%x", digest[:16])
	return slices.Concat(key[:namedKeyBytes-len(ending)], ending)
}

const tooLargeReason = "ROW_TOO_LARGE"

// TooLarge returns the error that ends a stream at a row which no stream can carry.
func TooLarge(message string) error {
	detailed, _ := status.New(codes.FailedPrecondition, message).WithDetails(&errdetails.ErrorInfo{Domain: "fairfeed", Reason: tooLargeReason})
	return detailed.Err()
}

// IsTooLarge reports whether err comes from TooLarge, in this process or another.
func IsTooLarge(err error) bool {
	return slices.ContainsFunc(status.Convert(err).Details(), func(detail any) bool {
		info, ok := detail.(*errdetails.ErrorInfo)
		return ok && info.Reason == tooLargeReason
	})
}
