package subscription

import (
	"testing"

	"google.golang.org/protobuf/proto"

	catalogv1 "github.com/fairfeed/fairfeed/api/fairfeed/catalog/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestAURIThatTheLastReleaseSetsInAnUpgradeIsTheLatest(t *testing.T) {
	exported := &catalogv1.Head{Id: 1, Spec: &fairfeedv1.SubscriptionSpec{Sink: "mysql://db/"}}
	head := proto.CloneOf(exported)
	NoteUpdate(head, prioritySetting)
	update := func(setting Setting) { // That release keeps the fields that it does not know.
		termsMs, knownMs := head.TermsUnixMs, head.TermsKnownUnixMs
		NoteUpdate(head, setting)
		head.TermsUnixMs, head.TermsKnownUnixMs = termsMs, knownMs
	}
	if update(pauseSetting); LaterTerms(exported, []*catalogv1.Terms{TermsOf(head)}) != nil {
		t.Error("a pause has dated the terms")
	}
	update(SinkSetting)
	head.Spec.Sink = "mysql://db/?skip=delete"
	for range 2 {
		if LaterTerms(exported, []*catalogv1.Terms{TermsOf(head)}) == nil {
			t.Error("an import would take the URI back")
		}
		NoteUpdate(head, prioritySetting)
	}
}
