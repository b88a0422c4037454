package tikv

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/coreos/go-semver/semver"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// AdvisedRelease is the TiKV to install.
const AdvisedRelease = "8.5.8"

// crashing lists the releases of TiKV, from the first up to the first that is safe, which can panic while a shard is
// followed: over a rollback (tikv/tikv issue 18498, from 8.4.0 to 8.5.3), or in a catch-up (issue 19404). The previews
// of 9.0 were cut before both fixes.
var crashing = [][2]string{{"0.0.0-0", "8.5.6"}, {"9.0.0-0", "9.0.0-beta.2"}}

// ReleaseError refuses to follow nodes that could crash. Its status is FAILED_PRECONDITION.
type ReleaseError struct{ Nodes []Node }

func (e *ReleaseError) Error() string { return e.Problem() + ". " + e.Remedy() }

// Problem names the first of the nodes.
func (e *ReleaseError) Problem() string {
	first, others := e.Nodes[0], ""
	if len(e.Nodes) > 1 {
		others = fmt.Sprintf(", and so can %d more", len(e.Nodes)-1)
	}
	return fmt.Sprintf("storage node %d runs TiKV %q, and can crash once its changes are followed%s", first.ID, first.Release, others)
}

// Remedy names the release to install.
func (e *ReleaseError) Remedy() string {
	var releases []string
	for _, node := range e.Nodes {
		releases = append(releases, node.Release)
	}
	slices.Sort(releases)
	return fmt.Sprintf("Install TiKV %s or later. If your build has the fixes of TiKV's issues 18498 and 19404, add --allow-tikv-release %s",
		AdvisedRelease, strings.Join(slices.Compact(releases), ","))
}

// GRPCStatus lets a caller tell that trying again is of no use.
func (e *ReleaseError) GRPCStatus() *status.Status {
	return status.New(codes.FailedPrecondition, e.Error())
}

// CheckReleases returns a *ReleaseError if any of the nodes must not be followed. Every feed and read of history
// is checked too, since a node may join or be downgraded at any time.
func (s *Store) CheckReleases(nodes ...Node) error {
	var refused []Node
	for _, node := range nodes {
		allowed := slices.ContainsFunc(s.config.AllowedReleases, func(release string) bool { return bare(release) == bare(node.Release) })
		if node.CanCrash() && !allowed {
			refused = append(refused, node)
		}
	}
	if len(refused) > 0 {
		return &ReleaseError{refused}
	}
	return nil
}

// CanCrash reports whether following the node can make it panic.
func (n Node) CanCrash() bool {
	return slices.ContainsFunc(crashing, func(span [2]string) bool { return !n.before(span[0]) && n.before(span[1]) })
}

// HasCostlyCatchUps reports whether a catch-up over the locks of many inserts burns the node's CPU (issue 19565).
func (n Node) HasCostlyCatchUps() bool { return n.before("8.5.7") }

// before reports whether the node's release is older than another. One that cannot be read is older than any.
func (n Node) before(release string) bool {
	own, err := semver.NewVersion(bare(n.Release))
	if err != nil {
		own = new(semver.Version)
	}
	return own.LessThan(*semver.New(release))
}

func bare(release string) string { return strings.TrimPrefix(release, "v") }

// releaseVerdict is what CheckReleases last said of one node.
type releaseVerdict struct{ atomic.Pointer[error] }

func (v *releaseVerdict) check() error { return *v.Load() }

// releaseOf needs a node that has been located.
func (s *Store) releaseOf(node uint64) *releaseVerdict {
	s.mu.Lock()
	defer s.mu.Unlock()
	return &s.mu.nodes[node].release
}
