package subscription

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
)

func TestAURIThatTheLastReleaseSetsInAnUpgradeIsTheLatest(t *testing.T) {
	exported := &catalogv1.Head{Id: 1, Spec: &fairfeedv1.SubscriptionSpec{Sink: "mysql://db/"}}
	head := proto.CloneOf(exported)
	NoteUpdate(head, prioritySetting)
	unknownToIt := head.TermsUnixMs
	NoteUpdate(head, SinkSetting)
	head.Spec.Sink, head.TermsUnixMs = "mysql://db/?skip=delete", unknownToIt
	var wrong error
	if LaterTerms(exported, []*catalogv1.Terms{TermsOf(head)}) == nil {
		wrong = errors.New("an import would take the URI back")
	}
	testtool.KnownIssue(t, "old-pullers-update-goes-back", wrong)
}
