package position

import (
	"fmt"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// Condition is what a request can say that it was made against. It is the text from which programs read the current value.
type Condition string

// The conditions that requests have fields for.
const (
	IfEpoch    Condition = "if_epoch is %d, but the current epoch is %d"
	IfRevision Condition = "if_revision is %d, but the current revision is %d"
)

// Failed is the error for a request that was made against another state of its subscription.
func (c Condition) Failed(named, current uint64) error {
	return status.Errorf(codes.Aborted, string(c), named, current)
}

// Current returns the value that an error of Failed names, and whether err is one.
func (c Condition) Current(err error) (current uint64, found bool) {
	_, mismatch := fmt.Sscanf(status.Convert(err).Message(), string(c), new(uint64), &current)
	return current, status.Code(err) == codes.Aborted && mismatch == nil
}
