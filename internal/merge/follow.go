package merge

import (
	"context"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/position"
)

// Follow is Run for a subscription that may be changed in place. After a change it takes a new plan
// from open, and begins again at its last checkpoint. It keeps request such that it would resume there.
func Follow(ctx context.Context, config Config, request *fairfeedv1.SubscribeRequest,
	open func(context.Context, *fairfeedv1.SubscribeRequest) (*pullerv1.Plan, error),
) error {
	send := config.Event
	for {
		plan := config.Plan
		ResumeAtStart(request, plan)
		config.Event = func(event *fairfeedv1.SubscribeResponse) error {
			ResumeAfter(request, event)
			return sendUnder(plan, event, send)
		}
		err := Run(ctx, config)
		if !position.IsChanged(err) {
			return err
		}
		if config.Plan, err = open(ctx, request); err != nil {
			return err
		}
		if plan.ReplanTs == 0 && config.Plan.Reader.Edition == plan.Reader.Edition {
			return status.Error(codes.Unavailable, "the subscription's keys have changed, and this puller has not heard how; try another")
		}
	}
}

// ResumeAtStart makes request open plan's stream again, as the same consumer. A
// position names its generation, so the stream cannot carry on across a seek.
func ResumeAtStart(request *fairfeedv1.SubscribeRequest, plan *pullerv1.Plan) {
	request.Session, request.Position = plan.Reader.Session, plan.Position
}

// ResumeAfter moves request on to event, if that is a checkpoint.
func ResumeAfter(request *fairfeedv1.SubscribeRequest, event *fairfeedv1.SubscribeResponse) {
	if checkpoint := event.GetCheckpoint(); checkpoint != nil {
		request.Position, request.LastWatermark = checkpoint.Position, max(request.LastWatermark, checkpoint.Watermark)
	}
}

// sendUnder sends event, and the plan's preface after Opened. It fails with position.Changed once a new plan is due.
func sendUnder(plan *pullerv1.Plan, event *fairfeedv1.SubscribeResponse, send func(*fairfeedv1.SubscribeResponse) error) error {
	var preface []*fairfeedv1.SubscribeResponse
	if opened := event.GetOpened(); opened != nil {
		opened.Edition, preface = plan.Reader.Edition, plan.Preface
	}
	replan := plan.ReplanTs != 0 && event.GetCheckpoint().GetResumeTs() >= plan.ReplanTs
	err := send(event)
	for i := 0; i < len(preface) && err == nil; i++ {
		err = send(preface[i])
	}
	if err == nil && replan {
		return position.Changed()
	}
	return err
}
