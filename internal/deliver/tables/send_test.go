package tables

import (
	"testing"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/deliver/imports"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

func TestAPullerOffersOnlyTheSchemasThatItHas(t *testing.T) {
	const from, to = 1 << 40, 2 << 40
	s := New(Config{Now: func() uint64 { return to }, Imports: imports.New(imports.Config{})})
	s.followers = []*follower{{loaded: true, history: &schema.History{From: from, To: to}}, {history: &schema.History{From: 1, To: 1}}}
	s.findTiDB()
	for progress, want := range map[uint64]bool{1: false, from: true, to: true, 2 * to: false} {
		answer := &pullerv1.ProbeResponse{Abreast: true, Covers: true}
		if s.ProbeSchemas(&pullerv1.Leg{ProgressTs: progress}, answer); answer.Abreast != want || answer.Covers != want || answer.Unheard != 1 {
			t.Errorf("at %d, with no word from PD's etcd, it answers %v", progress, answer)
		}
	}
}
