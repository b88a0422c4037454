// Package node is one process of the stand-in store.
package node

import (
	"context"
	"errors"

	"github.com/fairfeed/fairfeed/lab/store"
)

// Run serves until ctx ends.
func Run(context.Context, store.Config) error { return errors.New("node: not built yet") }
