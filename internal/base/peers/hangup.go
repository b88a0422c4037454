package peers

import (
	"context"
	"errors"
)

// HungUp reports whether the caller has ended the call that ctx belongs to. Whatever in this process ends one must give a cause.
func HungUp(ctx context.Context) bool {
	return ctx.Err() != nil && errors.Is(context.Cause(ctx), ctx.Err())
}
