package tikv

import (
	"context"

	pd "github.com/tikv/pd/client"
)

// placementClient never cancels a request for a timestamp. The library would reuse one that is still in its queue, and give
// the next caller no timestamp, or one from before its call. It ends each request by itself, within its own time limit.
type placementClient struct{ pd.Client }

func (c placementClient) GetTS(ctx context.Context) (int64, int64, error) {
	var physical, logical int64
	answered := make(chan error, 1)
	go func() {
		var err error
		physical, logical, err = c.Client.GetTS(context.WithoutCancel(ctx))
		answered <- err
	}()
	select {
	case err := <-answered:
		return physical, logical, err
	case <-ctx.Done():
		return 0, 0, ctx.Err()
	}
}
