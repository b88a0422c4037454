// Package placement is one process of the stand-in store.
package placement

import (
	"context"
	"errors"

	"github.com/fairfeed/fairfeed/lab/store"
)

// Run serves until ctx ends.
func Run(context.Context, store.Config) error { return errors.New("placement: not built yet") }
