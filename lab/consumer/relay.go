package consumer

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	"golang.org/x/sys/unix"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/lab/proc"
)

const pipeBytes = 1 << 20

// relay reads through a process of its own, so that killing the consumer is a
// real SIGKILL while its checker lives on.
//
// The child is sent a target and then positions to acknowledge, as JSON. It
// answers with relayed events, and at last with a status.
type relay struct {
	process *proc.Process
	acks    *json.Encoder
	events  eventReader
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
	out, childOut, err := socketPipe()
	if err != nil {
		return nil, errors.Join(err, childIn.Close(), in.Close())
	}
	cmd.Stdin, cmd.Stdout, cmd.Stderr = childIn, childOut, os.Stderr
	process, err := proc.Start(cmd, confinements...)
	if err := errors.Join(err, childIn.Close(), childOut.Close()); err != nil {
		return nil, errors.Join(err, in.Close(), out.Close())
	}
	r := &relay{process: process, acks: json.NewEncoder(in), events: newEventReader(out), pipes: []*os.File{in, out}, counts: counts, spent: spent}
	r.unwatch = context.AfterFunc(ctx, process.Kill)
	if err := r.acks.Encode(t); err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

// socketPipe is os.Pipe at half the cost for large writes, since a pipe allocates each page by itself.
func socketPipe() (r, w *os.File, _ error) {
	ends, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, os.NewSyscallError("socketpair", err)
	}
	_ = unix.SetsockoptInt(ends[1], unix.SOL_SOCKET, unix.SO_SNDBUF, pipeBytes/2) // The kernel doubles it. A small one only costs speed.
	return os.NewFile(uintptr(ends[0]), "events"), os.NewFile(uintptr(ends[1]), "events"), nil
}

func (r *relay) next() (event, error) {
	m, e, err := r.events.read()
	if err != nil {
		return event{}, fmt.Errorf("the consumer's process ended: %w", err)
	}
	r.counts.received.Add(m.ReceivedBytes)
	r.counts.crossed.Add(m.CrossedBytes)
	return e, status.Error(m.Code, m.Failure)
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
	events := newEventWriter(out)
	last := status.Convert(forward(ctx, t, requests, events))
	return events.write(relayed{Code: last.Code(), Failure: last.Message()}, nil)
}

func forward(ctx context.Context, t target, acks *json.Decoder, out *eventWriter) error {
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
	for {
		e, err := s.next()
		if err != nil {
			return err
		}
		m := relayed{Event: e.Event, Keys: e.keys, ReceivedBytes: counts.received.Swap(0), CrossedBytes: counts.crossed.Swap(0)}
		if err := out.write(m, e.changes); err != nil {
			return err
		}
	}
}
