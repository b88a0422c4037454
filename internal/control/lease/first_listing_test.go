package lease

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestAStartingPullerWaitsToBeListed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := new(Service)
		time.AfterFunc(time.Second, func() { s.listedUntil.Store(new(time.Now().Add(Grace))) })
		s.AwaitFirstListing(t.Context())
		if err := s.CheckListed(); err != nil {
			t.Error(err)
		}
	})
}
