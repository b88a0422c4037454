package leg

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

type sharedLeg struct {
	cancel   context.CancelFunc
	credit   atomic.Int64
	credited wait.Signal
}

// ReadShared sends one message a tick, whatever the number of legs.
// It is an experiment: it escapes the memory guard, and a revoked token ends it only by its first leg.
func (s *Service) ReadShared(stream pullerv1.Puller_ReadSharedServer) error {
	ctx, cancel := context.WithCancel(stream.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer cancel()
	var mu sync.Mutex
	var pending []*pullerv1.LegMessage
	arrived := wait.NewSignal()
	post := func(message *pullerv1.LegMessage) {
		mu.Lock()
		pending = append(pending, message)
		mu.Unlock()
		arrived.Raise()
	}
	running.Go(func() {
		for arrived.Wait(ctx) {
			mu.Lock()
			batch := &pullerv1.LegMessages{Messages: pending}
			pending = nil
			mu.Unlock()
			if stream.Send(batch) != nil {
				return
			}
			time.Sleep(5 * time.Millisecond)
		}
	})
	legs := make(map[uint64]*sharedLeg)
	for {
		command, err := stream.Recv()
		if err != nil {
			return err
		}
		switch id, l := command.Id, legs[command.Id]; {
		case command.Open != nil:
			ctx, cancel := context.WithCancel(ctx)
			l := &sharedLeg{cancel: cancel, credited: wait.NewSignal()}
			l.credit.Store(int64(command.Credit))
			legs[id] = l
			running.Go(func() {
				end := status.Convert(s.Serve(ctx, command.Open, func(response *pullerv1.ReadResponse) error {
					for l.credit.Load() <= 0 {
						if !l.credited.Wait(ctx) {
							return ctx.Err()
						}
					}
					l.credit.Add(-int64(len(response.Changes) + 256))
					post(&pullerv1.LegMessage{Id: id, Response: response})
					return nil
				}))
				post(&pullerv1.LegMessage{Id: id, Code: uint32(end.Code()), Error: end.Message()})
			})
		case l == nil:
		case command.Close:
			l.cancel()
			delete(legs, id)
		default:
			l.credit.Add(int64(command.Credit))
			l.credited.Raise()
		}
	}
}
