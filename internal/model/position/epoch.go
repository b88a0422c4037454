package position

import (
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Programs read the current epoch from this text.
const otherEpoch = "if_epoch is %d, but the current epoch is %d"

// OtherEpoch is the error for a request that was made against another state of its subscription.
func OtherEpoch(named, current uint64) error {
	return status.Errorf(codes.Aborted, otherEpoch, named, current)
}

// CurrentEpoch returns the epoch that an error of OtherEpoch names, and whether err is one.
func CurrentEpoch(err error) (current uint64, found bool) {
	_, mismatch := fmt.Sscanf(status.Convert(err).Message(), otherEpoch, new(uint64), &current)
	return current, status.Code(err) == codes.Aborted && mismatch == nil
}
