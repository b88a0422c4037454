package consumer

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"time"

	statuspb "google.golang.org/genproto/googleapis/rpc/status"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/lab/proc"
)

// relay reads through a process of its own, so that killing the consumer is a
// real SIGKILL while its checker lives on.
//
// The child is sent a target and then positions to acknowledge, as JSON. It
// answers with delimited responses; an empty one is followed by a final status.
type relay struct {
	process *proc.Process
	acks    *json.Encoder
	events  *bufio.Reader
	pipes   []*os.File
	unwatch func() bool
	// spent is told the child's CPU time.
	spent func(time.Duration)
}

func openRelay(ctx context.Context, t target, cmd *exec.Cmd, spent func(time.Duration)) (source, error) {
	childIn, in, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	out, childOut, err := os.Pipe()
	if err != nil {
		return nil, errors.Join(err, childIn.Close(), in.Close())
	}
	cmd.Stdin, cmd.Stdout, cmd.Stderr = childIn, childOut, os.Stderr
	process, err := proc.Start(cmd)
	if err := errors.Join(err, childIn.Close(), childOut.Close()); err != nil {
		return nil, errors.Join(err, in.Close(), out.Close())
	}
	r := &relay{process: process, acks: json.NewEncoder(in), events: bufio.NewReader(out), pipes: []*os.File{in, out}, spent: spent}
	r.unwatch = context.AfterFunc(ctx, process.Kill)
	if err := r.acks.Encode(t); err != nil {
		r.close()
		return nil, err
	}
	return r, nil
}

func (r *relay) read(m proto.Message) error {
	if err := (protodelim.UnmarshalOptions{MaxSize: -1}).UnmarshalFrom(r.events, m); err != nil {
		return fmt.Errorf("the consumer's process ended: %w", err)
	}
	return nil
}

func (r *relay) next() (event, error) {
	var response fairfeedv1.SubscribeResponse
	if err := r.read(&response); err != nil || response.Event != nil {
		return eventOf(&response), err
	}
	var last statuspb.Status
	if err := r.read(&last); err != nil {
		return event{}, err
	}
	return event{}, status.ErrorProto(&last)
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
	last := status.Convert(forward(ctx, t, requests, out))
	if _, err := protodelim.MarshalTo(out, &fairfeedv1.SubscribeResponse{}); err != nil {
		return err
	}
	_, err := protodelim.MarshalTo(out, last.Proto())
	return err
}

func forward(ctx context.Context, t target, acks *json.Decoder, out io.Writer) error {
	s, err := open(ctx, t)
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
		if _, err := protodelim.MarshalTo(out, responseOf(e)); err != nil {
			return err
		}
	}
}
