package pipeline

import (
	"bytes"
	"context"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/merge"
	"github.com/fairfeed/fairfeed/internal/model/change"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/position"
	"github.com/fairfeed/fairfeed/internal/tidb/schema"
)

// mergeTableKeys is merge.Run for a subscription to keys among which TiDB keeps tables.
func mergeTableKeys(ctx context.Context, config merge.Config, s *sequencer) error {
	k := &keyStream{
		sequencer: s, share: keys.ShareFromProto(config.Plan.TableKeys), selection: new(pullerv1.Selection), shown: make(map[string]bool),
	}
	k.filter, k.others = k.visible, k.part.Subtract(keys.Set{schema.TableKeys})
	k.begin = func(first *schemaChange) error {
		k.apply(first)
		return nil
	}
	return k.merge(ctx, config, k)
}

// keyStream turns schema changes into clears and scans. It leaves out the keys that SQL cannot see, since TiDB deletes those by range.
type keyStream struct {
	*sequencer
	// share is the part's keys among the tables, and others the rest of its keys.
	share     keys.Share
	others    keys.Set
	selection *pullerv1.Selection
	// shown has the prefixes that SQL sees at schemaTS. Keys under an id above lastID are not TiDB's.
	shown  map[string]bool
	lastID int64
}

func (k *keyStream) Next(at position.Position, inExactSnapshot bool) (merge.Course, error) {
	course, due, err := k.plot(at, inExactSnapshot)
	if due != nil {
		hidden, scanned := k.apply(k.pop())
		if course.Scan = scanned.Intersect(k.part); len(course.Scan) > 0 {
			course.Restart, course.Ranges = true, k.part
		}
		err = k.clear(hidden.Union(scanned), due.ts)
	}
	if err != nil {
		return course, err
	}
	course.Selection, course.Kept = k.selection, k.others
	return k.follow(course)
}

func (k *keyStream) apply(c *schemaChange) (hidden, scanned keys.Set) {
	before := k.shown
	if c.whole {
		k.shown = make(map[string]bool)
	}
	for _, step := range c.raw {
		switch step := step.Step.(type) {
		case *pullerv1.SchemaStep_Shown:
			if c.whole && !before[string(step.Shown)] {
				scanned = append(scanned, keys.Prefix(step.Shown))
			}
			k.shown[string(step.Shown)] = true
		case *pullerv1.SchemaStep_Hidden:
			delete(k.shown, string(step.Hidden))
			hidden = append(hidden, keys.Prefix(step.Hidden))
		case *pullerv1.SchemaStep_Scanned:
			k.shown[string(step.Scanned)] = true // An ingested definition looks old to a puller that has just loaded it.
			scanned = append(scanned, keys.Prefix(step.Scanned))
		case *pullerv1.SchemaStep_LastId:
			k.lastID = max(k.lastID, step.LastId)
		}
	}
	if c.whole {
		for prefix := range before {
			if !k.shown[prefix] {
				hidden = append(hidden, keys.Prefix([]byte(prefix)))
			}
		}
	}
	return keys.NewSet(hidden...), keys.NewSet(scanned...)
}

func (k *keyStream) clear(set keys.Set, beforeTS uint64) error {
	for _, cleared := range k.share.Intersect(set.Intersect(k.part)).EventSized() {
		cleared.BeforeTs = beforeTS
		if err := k.out.Event(&fairfeedv1.SubscribeResponse{Event: &fairfeedv1.SubscribeResponse_Clear{Clear: cleared}}); err != nil {
			return err
		}
	}
	return nil
}

func (k *keyStream) visible(encoded []byte) []byte {
	var last []byte
	var visible bool
	return change.Filter(encoded, func(c *change.Change) bool {
		if last == nil || !bytes.HasPrefix(c.Key, last) {
			prefix, id := schema.PrefixOf(c.Key)
			last, visible = prefix, prefix == nil || id > k.lastID || k.shown[string(prefix)]
		}
		return visible
	})
}
