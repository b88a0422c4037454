package consumer

import (
	"context"
	"encoding/gob"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/proc"
)

const pipeBytes = 1 << 20

// A schema change holds an added column's value in an interface.
func init() { gob.Register(new(fairfeedv1.Value_Int)) }

// relay reads through a process of its own, so that killing the consumer is a
// real SIGKILL while its checker lives on.
//
// The child is sent a target and then positions to acknowledge, as JSON. It
// answers with relayed events, and at last with a status.
type relay struct {
	process *proc.Process
	acks    *json.Encoder
	events  *gob.Decoder
	pipes   []*os.File
	unwatch func() bool
	counts  *traffic
	// spent is told the child's CPU time.
	spent func(time.Duration)
}

func openRelay(ctx context.Context, t target, cmd *exec.Cmd, confinements []proc.Confinement, counts *traffic, spent func(time.Duration)) (source, error) {
	childIn, in, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	out, childOut, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, childIn.Close(), in.Close())
	}
	_, _ = unix.FcntlInt(childOut.Fd(), unix.F_SETPIPE_SZ, pipeBytes) // a small pipe only costs speed
	cmd.Stdin, cmd.Stdout, cmd.Stderr = childIn, childOut, os.Stderr
	process, err := proc.Start(cmd, confinements...)
	if err := errors.Join(err, childIn.Close(), childOut.Close()); err != nil {
		return nil, errors.Join(err, in.Close(), out.Close())
	}
	r := &relay{process: process, acks: json.NewEncoder(in), events: gob.NewDecoder(out), pipes: []*os.File{in, out}, counts: counts, spent: spent}
	r.unwatch = context.AfterFunc(ctx, process.Kill)
	if err := r.acks.Encode(t); err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *relay) next() (event, error) {
	var m relayed
	if err := r.events.Decode(&m); err != nil {
		return event{}, fmt.Errorf("the consumer's process ended: %w", err)
	}
	r.counts.received.Add(m.ReceivedBytes)
	r.counts.crossed.Add(m.CrossedBytes)
	return event{m.Event, m.changes, m.Keys}, status.Error(m.Code, m.Failure)
}

// ack can fail only if the child is gone, which next reports.
func (r *relay) ack(position []byte) { _ = r.acks.Encode(position) }

func (r *relay) close() {
	r.unwatch()
	r.process.Kill()
	r.spent(r.process.Usage().CPU)
	for _, pipe := range r.pipes {
		_ = pipe.Close()
	}
}

// ServeRelay is the body of a consumer's own process.
func ServeRelay(ctx context.Context, in io.Reader, out io.Writer) error {
	var t target
	requests := json.NewDecoder(in)
	if err := requests.Decode(&t); err != nil {
		return err
	}
	events := gob.NewEncoder(out)
	last := status.Convert(forward(ctx, t, requests, events))
	return events.Encode(relayed{Code: last.Code(), Failure: last.Message()})
}

func forward(ctx context.Context, t target, acks *json.Decoder, out *gob.Encoder) error {
	var counts traffic
	s, err := open(ctx, t, &counts)
	if err != nil {
		return err
	}
	defer s.close()
	go func() { // ends with the process
		for {
			var position []byte
			if acks.Decode(&position) != nil {
				return
			}
			s.ack(position)
		}
	}()
	for m := new(relayed); ; {
		e, err := s.next()
		if err != nil {
			return err
		}
		m.ReceivedBytes, m.CrossedBytes = counts.received.Swap(0), counts.crossed.Swap(0)
		if err := out.Encode(m.set(e)); err != nil {
			return err
		}
	}
}

// relayed is an event or a final status. Changes go in two columns, so that
// relaying them allocates nothing per row and does not limit a catch-up.
type relayed struct {
	Event client.Event
	Keys  *fairfeedv1.PartKeys
	// Data is each change's key and value, and Numbers their lengths, its timestamp and its operation.
	Data    []byte
	Numbers []uint64
	// ReceivedBytes and CrossedBytes are the process's traffic since the last event.
	ReceivedBytes, CrossedBytes int64
	Code                        codes.Code
	Failure                     string
}

func (m *relayed) set(e event) *relayed {
	m.Event, m.Keys, m.Data, m.Numbers = e.Event, e.keys, m.Data[:0], m.Numbers[:0]
	if e.Kind == client.Rows {
		for c := range e.changes {
			m.Data = append(append(m.Data, c.Key...), c.Value...)
			m.Numbers = append(m.Numbers, uint64(len(c.Key)), uint64(len(c.Value)), c.CommitTS, uint64(c.Op), c.StartTS)
		}
	}
	return m
}

func (m *relayed) changes(yield func(client.Change) bool) {
	for data, n := m.Data, m.Numbers; len(n) > 0; data, n = data[n[0]+n[1]:], n[5:] {
		if !yield(client.Change{Key: data[:n[0]], Value: data[n[0] : n[0]+n[1]], CommitTS: n[2], Op: fairfeedv1.Change_Op(n[3]), StartTS: n[4]}) {
			return
		}
	}
}
