package kafka

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/singleflight"

	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

// Every part reads the same records for a clear, and those of one process have one link. So they keep abreast, and share each fetch.

const (
	// convoyFetches is how far behind a part may be, and still be waited for.
	convoyFetches = 8
	convoyPoll    = 2 * time.Millisecond
)

var (
	// convoy has the last fetchPoint of each *reader that is reading a partition to its end.
	convoy        sync.Map
	sharedFetches singleflight.Group
)

// fetchPoint has the subscription, since another's user may not be allowed to read the topic.
type fetchPoint struct {
	subscription uint64
	topicID      string
	partition    int32
	offset       int64
}

// joinConvoy leaves out a topic with no id, whose name may have passed to another.
func (r *reader) joinConvoy() { r.inConvoy = r.topic.hasID() && r.isolation == readCommitted }

func (r *reader) leaveConvoy() {
	convoy.Delete(r)
	r.inConvoy, r.trail = false, nil
}

// fetchAbreast may return an answer that is older than the call. That can only lack the latest records, which the next one has.
func (r *reader) fetchAbreast(partition int32, offset int64) (none kmsg.FetchResponseTopicPartition, _ error) {
	ctx, point := r.w.ctx, fetchPoint{r.w.part.ID, r.topic.topicID.String(), partition, offset}
	request, leader, err := r.prepareFetch(partition, offset)
	if err != nil {
		return none, err
	}
	if !r.inConvoy {
		return r.fetch(leader, request)
	}
	for convoy.Store(r, point); r.isFollowed(point) && wait.Sleep(ctx, convoyPoll); {
		r.renewDeadline()
	}
	r.trail = append(r.trail[max(0, len(r.trail)+1-convoyFetches):], point)

	// Only the deadline of the reader that asks is running, since the bytes arrive there.
	r.w.deadline.Stop()
	asked := false
	select {
	case result := <-sharedFetches.DoChan(fmt.Sprint(point), func() (any, error) {
		asked = true
		r.renewDeadline()
		var answer kmsg.FetchResponseTopicPartition
		err := contain.Run(func() (err error) {
			answer, err = r.fetch(leader, request)
			return err
		})
		return answer, err
	}):
		if r.renewDeadline(); result.Err != nil && !asked {
			return r.fetch(leader, request) // The other part may only have been stopped.
		}
		return result.Val.(kmsg.FetchResponseTopicPartition), result.Err
	case <-ctx.Done():
		return none, context.Cause(ctx)
	}
}

// isFollowed reports whether another reader is about to come to point.
func (r *reader) isFollowed(point fetchPoint) bool {
	for _, value := range convoy.Range {
		if other := value.(fetchPoint); other.offset < point.offset && slices.Contains(r.trail, other) {
			return true
		}
	}
	return false
}
