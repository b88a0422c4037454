package catalog

import (
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// What one subscription's consumers may write through one puller.
const (
	shareBytesPerSecond = 256
	shareBurstBytes     = 512 << 10
	// seekBytes is charged for a seek beside what it stores, since it also counts shards and restarts a scan.
	seekBytes = 4 << 10
)

// share keeps one subscription's consumers from using up what all must write with.
type share struct{ takeovers, seeks allowance }

func newShare() *share {
	s := new(share)
	for _, a := range []*allowance{&s.takeovers, &s.seeks} {
		a.balance = shareBurstBytes
		a.limit(shareBytesPerSecond, shareBurstBytes)
	}
	return s
}

// admitTakeover keeps the second half of the budget for heads for subscriptions that are within their share.
func (c *Catalog) admitTakeover(sub *Subscription) error {
	share := c.entry(sub.Name).share
	if share == nil {
		return nil
	}
	if share.takeovers.debt() == 0 {
		share.takeovers.charge(writeCost(sub.Name, sub.head))
	} else if c.budget.heads.isLow() {
		return status.Errorf(codes.Unavailable, "the consumers of %q have taken over so often that the rest of the budget for writes to etcd is kept for others; try again", sub.Name)
	}
	return nil
}

// AdmitConsumerSeek must come before a seek that a consumer asks for. Each stores all of sub's ranges again.
func (c *Catalog) AdmitConsumerSeek(sub *Subscription) error {
	share := c.entry(sub.Name).share
	if share == nil {
		return nil
	}
	if debt := share.seeks.debt(); debt > 0 {
		return status.Errorf(codes.ResourceExhausted, "subscription %q has been sought too often for a consumer's token; try again in %s, or with an administrator's",
			sub.Name, share.seeks.timeToEarn(debt).Truncate(time.Second)+time.Second)
	}
	share.seeks.charge(seekBytes)
	return nil
}

// chargeShape counts the chunks of a subscription that is stored again.
func (c *Catalog) chargeShape(name string, bytes int) {
	if share := c.entry(name).share; share != nil {
		share.seeks.charge(bytes)
	}
}
