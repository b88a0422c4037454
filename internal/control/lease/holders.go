package lease

import (
	"slices"
	"time"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
)

// maxHolders keeps an entry in etcd small.
const maxHolders = 1000

// holders is the consumers that may still be using the leases of a process that has ended. If it is nil, any may be.
type holders []*pullerv1.Reader

func (h holders) areNone() bool { return h != nil && len(h) == 0 }

func (h holders) and(others holders) holders {
	if h == nil || others == nil || len(h)+len(others) > maxHolders {
		return nil
	}
	return append(slices.Clone(h), others...)
}

// obstruct reports whether the consumer that fence gives a part must wait for one of them.
func (h holders) obstruct(fence *pullerv1.Fence, part uint32) bool {
	return h == nil || slices.ContainsFunc(h, func(reader *pullerv1.Reader) bool {
		return reader.GetName() == fence.GetName() && !hasOtherKeys(reader, fence, part) && displaces(fence, reader)
	})
}

func hasOtherKeys(reader *pullerv1.Reader, fence *pullerv1.Fence, part uint32) bool {
	return reader.GetSubscriptionId() == fence.GetSubscriptionId() && reader.GetDivision() == fence.GetDivided() && reader.GetPart() != part
}

// stopGranting returns those that may outlast the puller, such as plain consumers with rows in their buffers.
func (s *Service) stopGranting() holders {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.mu.stopped = true
	left := holders{}
	for _, leases := range s.mu.leases {
		for l := range leases {
			if !l.waiting && (l.lapses.IsZero() || time.Now().Before(l.lapses)) {
				left = append(left, l.reader)
			}
		}
	}
	if time.Now().Before(s.mu.formerLeasesLapse) {
		return left.and(s.registry.former)
	}
	return left.and(holders{})
}
