package leg

import (
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/packing"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// Only changes under sharedAge old go through a dictionary. Flow control does not see those, so a backlog would flood it.
	sharedAge          = 2 * time.Second
	minDictionaryBytes = 64 << 10
)

// dictionaries has those that proxies are reading, by id.
type dictionaries struct {
	mu   sync.Mutex
	open map[uint64]*dictionary
}

// dictionary sends the live changes of one proxy's legs, each once.
type dictionary struct {
	now func() uint64

	mu sync.Mutex
	// stream is nil once it has failed or ended.
	stream     grpc.ServerStream
	writer     *packing.DictionaryWriter
	compressor packing.Compressor
}

// ReadDictionary serves a proxy.
func (s *Service) ReadDictionary(request *pullerv1.DictionaryRequest, stream pullerv1.Puller_ReadDictionaryServer) error {
	zone := s.config.Zone
	if zone == nil || request.Id == 0 || request.Bytes < minDictionaryBytes {
		return status.Errorf(codes.InvalidArgument, "a dictionary needs a puller with a zone, an id, and %d bytes", minDictionaryBytes)
	}
	most, bytes := zone.DictionaryLimits()
	d := &dictionary{now: s.config.Feed.Now, compressor: packing.Compressor{HasTime: zone.HasSpareCPU}}
	if !s.dictionaries.add(request.Id, d, most) {
		return status.Error(codes.ResourceExhausted, "the puller has no room for another dictionary")
	}
	defer s.dictionaries.remove(request.Id)
	zone.CountCall(stream.Context(), true)
	d.mu.Lock()
	d.stream, d.writer = stream, packing.NewDictionaryWriter(min(int(request.Bytes), max(bytes, minDictionaryBytes)))
	err := stream.Send(new(pullerv1.ReadResponse))
	d.mu.Unlock()
	if err == nil {
		<-stream.Context().Done()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.stream, d.writer = nil, nil
	return err
}

func (ds *dictionaries) add(id uint64, d *dictionary, most int) bool {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	if len(ds.open) >= most || ds.open[id] != nil {
		return false
	}
	if ds.open == nil {
		ds.open = make(map[uint64]*dictionary)
	}
	ds.open[id] = d
	return true
}

func (ds *dictionaries) remove(id uint64) {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	delete(ds.open, id)
}

func (ds *dictionaries) find(id uint64) *dictionary {
	ds.mu.Lock()
	defer ds.mu.Unlock()
	return ds.open[id]
}

// share returns the copies that stand for a message's changes, and the bytes that it has sent for them. With none, the leg must send them itself.
func (d *dictionary) share(message *pullerv1.ReadResponse, omitReplaced bool) (copies []int64, sent int) {
	var first change.Change
	if d == nil || len(message.Pages) > 0 || change.Next(message.Changes, &first) == 0 || tso.Sub(d.now(), first.CommitTS) > sharedAge {
		return nil, 0
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.stream == nil || !d.writer.Fits(message.Changes) {
		return nil, 0
	}
	copies, added := d.writer.Write(message.Changes, omitReplaced)
	if len(added) == 0 {
		return copies, 0
	}
	frames, err := packing.Frames(&pullerv1.ReadResponse{Changes: added}, packing.Options{Compressor: &d.compressor})
	sent = packing.Bytes(frames)
	for i := 0; i < len(frames) && err == nil; i++ {
		err = d.stream.SendMsg(frames[i])
	}
	if err != nil {
		d.stream = nil
		return nil, 0
	}
	return copies, sent
}
