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
	config.Event = func(event *fairfeedv1.SubscribeResponse) error {
		ResumeAfter(request, event)
		return send(event)
	}
	for {
		plan := config.Plan
		ResumeAtStart(request, plan)
		err := Run(ctx, config)
		if !position.IsChanged(err) {
			return err
		}
		config.Plan, err = open(ctx, request)
		if err != nil {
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
