package unary

import (
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/internal/tikv/frames"
	"github.com/fairfeed/fairfeed/internal/tikv/headers"
)

// A server that owes replies and has been quiet for pingTicks is pinged, and is given up at deadTicks.
// The ticks are the receiver's own, so a pause of the puller is not the server's silence.
const (
	keepaliveTick        = time.Second
	pingTicks, deadTicks = 10, 15
)

var errGoingAway = errors.New("it takes no more calls")

// receiver reads a connection's frames, in one goroutine.
type receiver struct {
	*Conn
	conn net.Conn
	// framer reads all but plain DATA frames, which it would copy.
	framer *http2.Framer
	in     frames.Reader
	// consumed is the part of the window that has not been given back.
	consumed int
	// behind says that the last read filled the buffer.
	behind     bool
	quietTicks int
}

func newReceiver(c *Conn, conn net.Conn) *receiver {
	r := &receiver{Conn: c, conn: conn}
	r.in.Conn = r
	r.framer = http2.NewFramer(nil, &r.in)
	r.framer.SetMaxReadFrameSize(windowBytes)
	r.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableBytes, nil)
	return r
}

// awaitGreeting lets calls begin, once the server has sent its settings.
func (r *receiver) awaitGreeting() error {
	frame, err := r.framer.ReadFrame()
	settings, ok := frame.(*http2.SettingsFrame)
	if !ok {
		return errors.Join(errors.New("it does not greet as a gRPC server does"), err)
	}
	r.update(func() {
		r.mu.conn = r.conn
		r.mu.buffer.Reset(timedWriter{r.conn})
		r.settleLocked(settings)
	})
	return r.conn.SetReadDeadline(time.Now().Add(keepaliveTick))
}

func (r *receiver) readFrame() error {
	if id, size, isData, err := r.in.BeginData(); err != nil {
		return err
	} else if isData {
		return r.readData(id, size)
	}
	frame, err := r.framer.ReadFrame()
	if err != nil {
		return err
	}
	k := r.find(frame.Header().StreamID)
	switch f := frame.(type) {
	case *http2.DataFrame:
		if k = r.give(k, f.Data()); k != nil && f.StreamEnded() {
			r.cancel(k, status.Error(codes.Internal, "the server ended the call without a status"))
		}
		r.consumed += int(f.Length)
	case *http2.MetaHeadersFrame:
		if k != nil {
			r.readHeaders(k, f)
		}
	default:
		r.update(func() { r.controlLocked(k, frame) })
	}
	return nil
}

// find returns nil if the call has finished.
func (r *receiver) find(id uint32) *call {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.mu.open[id]
}

// readData passes on a frame's bytes as they arrive.
func (r *receiver) readData(id uint32, size int) error {
	for k := r.find(id); size > 0; {
		data, err := r.in.Next(size)
		if err != nil {
			return err
		}
		k, size, r.consumed = r.give(k, data), size-len(data), r.consumed+len(data)
	}
	return nil
}

// give returns k, or nil if that has finished.
func (r *receiver) give(k *call, data []byte) *call {
	var err error
	if r.in.Expected = 0; k != nil {
		r.in.Expected, err = k.take(data)
	}
	if err != nil {
		r.cancel(k, err)
		return nil
	}
	return k
}

// giveBack returns the window a quarter at a time. While the socket has more, the server is ahead, and can wait for more of it.
func (r *receiver) giveBack() {
	if r.consumed >= windowBytes*3/4 || r.consumed >= windowBytes/4 && !r.behind {
		r.update(func() { _ = r.mu.framer.WriteWindowUpdate(0, uint32(r.consumed)) })
		r.consumed = 0
	}
}

func (r *receiver) readHeaders(k *call, f *http2.MetaHeadersFrame) {
	compression, err := headers.Read(f)
	switch {
	case err == nil:
		k.begin(compression)
		return
	case errors.Is(err, io.EOF):
		err = k.checkWhole()
	}
	r.update(func() {
		if r.finishLocked(k, err) && (len(k.unsent) > 0 || !f.StreamEnded()) {
			_ = r.mu.framer.WriteRSTStream(k.id, http2.ErrCodeCancel)
		}
	})
}

// controlLocked takes a frame that is no part of a reply. k is its call, if it has one.
func (r *receiver) controlLocked(k *call, frame http2.Frame) {
	switch f := frame.(type) {
	case *http2.SettingsFrame:
		r.settleLocked(f)
	case *http2.PingFrame:
		if !f.IsAck() {
			_ = r.mu.framer.WritePing(true, f.Data)
		}
	case *http2.WindowUpdateFrame:
		if f.StreamID == 0 {
			r.mu.window += int(f.Increment)
		} else if k != nil {
			k.window += int(f.Increment)
		}
	case *http2.RSTStreamFrame:
		code := codes.Unavailable
		if f.ErrCode == http2.ErrCodeEnhanceYourCalm { // as TiKV says when its gRPC buffers are full
			code = codes.ResourceExhausted
		}
		if k != nil {
			r.finishLocked(k, status.Errorf(code, "the server reset the stream: %v", f.ErrCode))
		}
	case *http2.GoAwayFrame:
		r.spent.Store(true)
		r.mu.err = status.Errorf(codes.Unavailable, "the server is going away: %v %q", f.ErrCode, f.DebugData())
		r.refuseLocked(f.LastStreamID, r.mu.err)
	}
}

func (r *receiver) settleLocked(f *http2.SettingsFrame) {
	if f.IsAck() {
		return
	}
	for i := range f.NumSettings() {
		switch s := f.Setting(i); s.ID {
		case http2.SettingInitialWindowSize:
			r.mu.initialWindow = int(s.Val)
		case http2.SettingMaxConcurrentStreams:
			r.mu.maxOpen = int(s.Val)
		case http2.SettingHeaderTableSize:
			r.mu.encoder.SetMaxDynamicTableSize(s.Val)
			r.mu.blockMethod = ""
		}
	}
	_ = r.mu.framer.WriteSettingsAck()
}

// Read reads the socket, and keeps the connection alive meanwhile.
func (r *receiver) Read(p []byte) (int, error) {
	r.giveBack()
	for {
		n, err := r.conn.Read(p)
		if n > 0 {
			r.quietTicks, r.behind = 0, n == len(p)
			return n, nil
		}
		if errors.Is(err, os.ErrDeadlineExceeded) {
			err = r.tick(err)
		}
		if err != nil {
			return 0, err
		}
	}
}

// tick pings with a PING frame, since TiKV's gRPC acknowledges settings only with its next write.
func (r *receiver) tick(timeout error) error {
	r.update(func() {
		if r.quietTicks++; r.quietTicks == pingTicks && len(r.mu.open) == 0 {
			r.quietTicks-- // until it owes one
		} else if r.quietTicks == pingTicks {
			_ = r.mu.framer.WritePing(false, [8]byte{})
		}
	})
	if r.quietTicks == deadTicks {
		return fmt.Errorf("it does not answer pings: %w", timeout)
	}
	return r.conn.SetReadDeadline(time.Now().Add(keepaliveTick))
}
