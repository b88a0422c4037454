package merge

import (
	"context"
	"math/rand/v2"
	"sync"

	"google.golang.org/protobuf/proto"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/model/packing"
)

// Proxy reads legs for other readers. All those from one origin share a dictionary, which lasts as long as any of them.
type Proxy struct {
	Pool *peers.Pool
	// DictionaryBytes returns the size of the next dictionary.
	DictionaryBytes func() int

	mu   sync.Mutex
	open map[string]*dictionary
}

type dictionary struct {
	id     uint64
	reader *packing.DictionaryReader
	// opened is closed once the origin has it, or has refused it. Legs then go without.
	opened chan struct{}
	// life ends once it has broken, or has no legs.
	life context.Context
	end  context.CancelCauseFunc
	legs int // under the proxy's mutex
}

// Read is Remote.Read for a request that came from a near reader.
func (p *Proxy) Read(ctx context.Context, origin string, request *pullerv1.ReadRequest, deliver func(*pullerv1.ReadResponse) error) error {
	d := p.acquire(origin)
	defer p.release(origin, d)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(d.life, cancel)()
	select {
	case <-d.opened:
	case <-ctx.Done():
	}
	request = proto.CloneOf(request)
	request.Leg.Near, request.Dictionary = false, d.id
	return Remote{Pool: p.Pool, Dictionary: d.reader}.Read(ctx, origin, request, deliver)
}

// Probe is Remote.Probe for such a reader. What it says of the proxy is no verdict on the origin.
func (p *Proxy) Probe(ctx context.Context, origin string, leg *pullerv1.Leg) (*pullerv1.ProbeResponse, error) {
	leg = proto.CloneOf(leg)
	leg.Near, leg.Away, leg.Outrun = false, false, false
	return Remote{Pool: p.Pool}.Probe(ctx, origin, leg)
}

func (p *Proxy) acquire(origin string) *dictionary {
	p.mu.Lock()
	defer p.mu.Unlock()
	d := p.open[origin]
	if d == nil || d.life.Err() != nil {
		bytes := p.DictionaryBytes()
		d = &dictionary{id: rand.Uint64() | 1, reader: packing.NewDictionaryReader(bytes), opened: make(chan struct{})}
		d.life, d.end = context.WithCancelCause(context.Background())
		if p.open == nil {
			p.open = make(map[string]*dictionary)
		}
		p.open[origin] = d
		go d.fill(pullerv1.NewPullerClient(p.Pool.Conn(origin)), bytes)
	}
	d.legs++
	return d
}

func (p *Proxy) release(origin string, d *dictionary) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if d.legs--; d.legs > 0 {
		return
	}
	if d.end(nil); p.open[origin] == d {
		delete(p.open, origin)
	}
}

// fill never waits for a leg, so one slow consumer holds up no other.
func (d *dictionary) fill(origin pullerv1.PullerClient, bytes int) {
	stream, err := origin.ReadDictionary(d.life, &pullerv1.DictionaryRequest{Id: d.id, Bytes: uint32(bytes)}, packing.Framed())
	receive := func() (*pullerv1.ReadResponse, error) { return packing.Receive(stream, func(int) error { return nil }) }
	if err == nil {
		_, err = receive()
	}
	if close(d.opened); err != nil {
		return
	}
	for {
		message, err := receive()
		if err != nil {
			d.end(err)
			return
		}
		d.reader.Add(message.Changes)
	}
}
