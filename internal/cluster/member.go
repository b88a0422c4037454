// Package cluster keeps the list of pullers and the layout of slices.
package cluster

import (
	"context"
	"errors"
	"log/slog"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/peers"
)

// Config says how to join a cluster.
type Config struct {
	Etcd *clientv3.Client
	// Self is the address at which others reach this puller.
	Self    string
	Version string
	Store   any
	Peers   *peers.Pool
	Logger  *slog.Logger
}

// Member is this puller's place in the cluster.
type Member struct{}

// Join registers this puller and loads the first view.
func Join(context.Context, Config) (*Member, error) { return nil, errors.ErrUnsupported }

// Run keeps the membership and the view until ctx ends.
func (m *Member) Run(context.Context) error { return errors.ErrUnsupported }

// View returns the cached view.
func (m *Member) View() *View { return nil }

// Changed returns a channel that is closed at the next change. Take it before View.
func (m *Member) Changed() <-chan struct{} { return nil }

// Drain hands this puller's slices over and waits until their new pullers are fresh.
func (m *Member) Drain(context.Context) error { return errors.ErrUnsupported }
