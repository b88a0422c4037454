package leg

import (
	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// keysThatSuffice returns those whose values the leg's snapshot need not read.
func (l *leg) keysThatSuffice() keys.Set {
	switch sub := l.sub.Load(); {
	case !sub.KeysOnly || sub.TestsRows(): // A rename can bring any table under a condition.
		return nil
	case len(sub.Tables) == 0:
		return keys.Set{keys.Everything}
	default:
		return l.service.config.Selector.KeysThatSuffice(sub.Tables)
	}
}

// dropValues leaves those of tables alone. The puller that merges them knows their definitions, and narrows them.
func (l *leg) dropValues(message *pullerv1.ReadResponse) {
	if sub := l.sub.Load(); sub.KeysOnly && len(sub.Tables) == 0 && !l.request.Leg.GetSelection().GetSchemas() {
		message.Changes = change.WithoutValues(message.Changes)
	}
}
