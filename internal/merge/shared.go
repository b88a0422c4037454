package merge

import (
	"context"
	"sync"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/wait"
)

const sharedWindow = 4 << 20

// sharedCalls has one call for each connection to a puller. It is an experiment, so it is global.
var sharedCalls sync.Map

type sharedCall struct {
	open   sync.Once
	sendMu sync.Mutex
	stream pullerv1.Puller_ReadSharedClient

	mu     sync.Mutex
	lastID uint64
	legs   map[uint64]*inbox
	err    error
}

type inbox struct {
	messages []*pullerv1.LegMessage
	arrived  wait.Signal
}

func (c *sharedCall) receive(conn grpc.ClientConnInterface, err error) {
	for err == nil {
		var batch *pullerv1.LegMessages
		batch, err = c.stream.Recv()
		c.mu.Lock()
		for _, message := range batch.GetMessages() {
			if in := c.legs[message.Id]; in != nil {
				in.messages = append(in.messages, message)
				in.arrived.Raise()
			}
		}
		c.mu.Unlock()
	}
	sharedCalls.Delete(conn)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.err = err
	for _, in := range c.legs {
		in.arrived.Raise()
	}
}

func (c *sharedCall) send(command *pullerv1.LegCommand) {
	c.sendMu.Lock()
	defer c.sendMu.Unlock()
	if c.stream != nil {
		_ = c.stream.Send(command) // Recv gives the reason.
	}
}

// Read implements Cluster.
func (r Remote) Read(ctx context.Context, puller string, request *pullerv1.ReadRequest, deliver func(*pullerv1.ReadResponse) error) error {
	conn := r.Pool.Conn(puller)
	shared, _ := sharedCalls.LoadOrStore(conn, &sharedCall{legs: make(map[uint64]*inbox)})
	c := shared.(*sharedCall)
	c.open.Do(func() {
		var err error
		c.stream, err = pullerv1.NewPullerClient(conn).ReadShared(context.Background())
		go c.receive(conn, err)
	})
	in := &inbox{arrived: wait.NewSignal()}
	in.arrived.Raise()
	c.mu.Lock()
	c.lastID++
	id := c.lastID
	c.legs[id] = in
	c.mu.Unlock()
	defer func() {
		c.mu.Lock()
		delete(c.legs, id)
		c.mu.Unlock()
		c.send(&pullerv1.LegCommand{Id: id, Close: true})
	}()
	c.send(&pullerv1.LegCommand{Id: id, Open: request, Credit: sharedWindow})
	for used := 0; in.arrived.Wait(ctx); {
		c.mu.Lock()
		messages, broken := in.messages, c.err
		in.messages = nil
		c.mu.Unlock()
		for _, message := range messages {
			if message.Response == nil {
				return status.Error(codes.Code(message.Code), message.Error)
			}
			used += len(message.Response.Changes) + 256
			if err := deliver(message.Response); err != nil {
				return err
			}
			if used > sharedWindow/4 {
				c.send(&pullerv1.LegCommand{Id: id, Credit: uint32(used)})
				used = 0
			}
		}
		if broken != nil {
			return broken
		}
	}
	return ctx.Err()
}
