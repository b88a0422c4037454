package sink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/base/contain"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/roster"
)

// A runner has checkTimeout for the destination, and answerSlack more to answer. A caller whose
// deadline is further off gives it all the time but callerSlack, which is for the rest of the command.
const (
	checkTimeout = 8 * time.Second
	answerSlack  = time.Second
	callerSlack  = 6 * time.Second
)

// Validate is Parse with a gRPC status.
func (h *Host) Validate(uri string) error {
	if _, err := Parse(uri); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	return nil
}

// Check says what would keep a sink from running, or else what is at its destination. It asks every
// runner, since a part may move to any, and each has its own secrets, directory and network. A dry check creates nothing.
func (h *Host) Check(ctx context.Context, sink Sink, dry bool) (*peerv1.CheckSinkResponse, error) {
	if err := h.Validate(sink.URI); err != nil {
		return nil, err
	}
	if err := h.checkParts(sink); err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	runners, err := h.roster.Read(ctx)
	if err != nil {
		return nil, status.Errorf(codes.Unavailable, "etcd did not answer: %v", err)
	}
	if err := h.checkRoom(sink, runners); err != nil {
		return nil, err
	}
	patience := checkTimeout + answerSlack
	if deadline, limited := ctx.Deadline(); limited {
		patience = max(patience, time.Until(deadline)-callerSlack)
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	var answered atomic.Bool
	replies, failures := make([]*peerv1.CheckSinkResponse, len(runners)), make([]error, len(runners))
	var asking sync.WaitGroup
	for i, runner := range runners {
		ctx, end := context.WithCancel(ctx)
		asking.Go(func() {
			defer end()
			request := checkRequest(sink, dry)
			request.Dry = dry
			if replies[i], failures[i] = ask(ctx, peerv1.NewSinksClient(h.Peer(runner.Address)), request); failures[i] == nil {
				answered.Store(true)
			}
		})
		asking.Go(func() { // A slow destination may take all the time, but a frozen runner must not.
			defer end()
			for pause := checkTimeout; wait.Sleep(ctx, pause); pause = answerSlack {
				probe, cancel := context.WithTimeout(ctx, answerSlack)
				silent := answered.Load() && !h.Answers(probe, runner.Address)
				if cancel(); silent {
					return
				}
			}
		})
	}
	asking.Wait()
	for i, reply := range replies {
		if reply.GetProblem() != "" {
			return nil, status.Errorf(codes.FailedPrecondition, "the sink does not work from %s: %s", runners[i].Address, reply.Problem)
		}
	}
	// A runner that is silent is about to drop off the roster, so one answer is enough.
	if !slices.Contains(failures, nil) {
		return nil, status.Errorf(codes.Unavailable, "no process that runs sinks answered: %s", status.Convert(failures[0]).Message())
	}
	return agree(runners, replies)
}

func checkRequest(sink Sink, passive bool) *peerv1.CheckSinkRequest {
	return &peerv1.CheckSinkRequest{Uri: sink.URI, Subscription: sink.Name, SubscriptionId: sink.ID, Tables: sink.Tables, KeysOnly: sink.KeysOnly, Passive: passive}
}

// checkHere says what would keep this process from running a sink.
func (h *Host) checkHere(ctx context.Context, sink Sink) error {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout+answerSlack)
	defer cancel()
	reply, err := checker{env: h.Environment, host: h}.CheckSink(ctx, checkRequest(sink, true))
	if reply.GetProblem() != "" {
		return errors.New(reply.Problem)
	}
	if place := h.Catalog.Place(sink); place != "" && reply.GetPlace() != "" && reply.Place != place {
		return fmt.Errorf("the sink has been writing to %s, and this process finds %s; look for a missing mount", place, reply.Place)
	}
	return err
}

// Answers reports whether a runner is there. One of any release refuses an empty URI at once.
func (h *Host) Answers(ctx context.Context, runner string) bool {
	_, err := peerv1.NewSinksClient(h.Peer(runner)).CheckSink(ctx, new(peerv1.CheckSinkRequest))
	return err == nil
}

// ask has a runner try the destination. A failure stands unless a second try works,
// since the runner may only have been frozen for so long that the destination hung up.
func ask(ctx context.Context, runner peerv1.SinksClient, request *peerv1.CheckSinkRequest) (*peerv1.CheckSinkResponse, error) {
	reply, err := runner.CheckSink(ctx, request)
	if reply.GetProblem() != "" {
		if again, err := runner.CheckSink(ctx, request); err == nil && again.Problem == "" {
			return again, nil
		}
	}
	return reply, err
}

// agree returns the common finding of the runners that have answered. In a dry check, one of release 5f0f7990 may name no place.
func agree(runners []roster.Runner, replies []*peerv1.CheckSinkResponse) (*peerv1.CheckSinkResponse, error) {
	first := slices.IndexFunc(replies, func(reply *peerv1.CheckSinkResponse) bool { return reply.GetPlace() != "" })
	if first < 0 {
		return cmp.Or(replies...), nil
	}
	for i, reply := range replies {
		if reply.GetPlace() != "" && reply.Place != replies[first].Place {
			return nil, status.Errorf(codes.FailedPrecondition, "the URI leads %s to %s, and %s to %s; all must reach the same destination, so look for a missing mount",
				runners[first].Address, replies[first].Place, runners[i].Address, reply.Place)
		}
	}
	return replies[first], nil
}

// Register adds the service that Check calls.
func (h *Host) Register(server grpc.ServiceRegistrar) {
	peerv1.RegisterSinksServer(server, checker{env: h.Environment, host: h})
}

type checker struct {
	peerv1.UnimplementedSinksServer
	env  destination.Environment
	host *Host
}

func (c checker) CheckSink(ctx context.Context, request *peerv1.CheckSinkRequest) (*peerv1.CheckSinkResponse, error) {
	timeout := checkTimeout
	if deadline, limited := ctx.Deadline(); limited {
		timeout = max(timeout, time.Until(deadline)-answerSlack)
	}
	ctx, cancel := context.WithTimeoutCause(ctx, timeout, fmt.Errorf("no answer within %s", timeout.Round(time.Second)))
	defer cancel()
	var found destination.Finding
	c.env.Dry, c.env.Passive = request.GetPassive(), request.GetPassive() && !request.GetDry()
	target, err := Parse(request.GetUri())
	if err == nil && !finishes(ctx, checkPatience, func() {
		err = contain.Run(func() (err error) {
			found, err = target.Check(ctx, c.env, destination.Source{Name: request.Subscription, ID: request.SubscriptionId, Tables: request.Tables, KeysOnly: request.KeysOnly})
			return err
		})
	}) {
		return &peerv1.CheckSinkResponse{Problem: describe(context.Cause(ctx))}, nil
	}
	if err != nil {
		return &peerv1.CheckSinkResponse{Problem: describe(err)}, nil
	}
	return &peerv1.CheckSinkResponse{Place: found.Place, Shape: found.Shape, Delivered: found.Delivered, Epoch: found.Epoch, Mark: found.Mark, ResumeTs: found.ResumeTS}, nil
}
