package position

import (
	"strings"
	"testing"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
)

func TestOnlyATakeoverIsCalledOne(t *testing.T) {
	reader := &pullerv1.Reader{SubscriptionId: 1, Generation: 2, Division: 30, Session: 400}
	for fence, want := range map[*pullerv1.Fence]string{
		{SubscriptionId: 1, Generation: 2, Divided: 30}:                       "taken over",
		{SubscriptionId: 1, Generation: 2, Divided: 30, ImportedSession: 400}: "taken over",
		{SubscriptionId: 1, Generation: 2, Divided: 30, ImportedSession: 401}: "a seek or an import",
		{SubscriptionId: 1, Generation: 3, Divided: 30}:                       "a seek or an import",
		{SubscriptionId: 1, Generation: 2, Divided: 31}:                       "other parts",
	} {
		got := Ended(reader, EndingOf(reader, fence)).Error()
		if !strings.Contains(got, want) || strings.Contains(got, "taken over") && strings.Contains(got, "seek") {
			t.Errorf("after {%v}: %s", fence, got)
		}
	}
}
