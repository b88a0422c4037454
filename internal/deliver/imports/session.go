package imports

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
)

const (
	// ownPrefix sorts between the labels and the tasks' keys, so that one watch has all three in order.
	ownPrefix = "/tidb-imports-seen-by-fairfeed/"
	cursorKey = ownPrefix + "cursor"
	// gapSource stands for whatever came and went in history that etcd has dropped. It is scanned like a restore, which does the most.
	gapSource = restorePrefix + "unseen"

	formatVersion = 1
	callTimeout   = 2 * time.Second
	loadTimeout   = 5 * callTimeout
)

// cursor says that every sign up to Revision has a record, and that the later ones came after TS.
// It is written with every record, so its revision orders all writes, and tells who has missed one.
type cursor struct {
	Format   int    `json:"format"`
	Revision int64  `json:"revision"`
	TS       uint64 `json:"ts,string"`
}

// session is a Watcher's knowledge from one load on. It belongs to one goroutine.
type session struct {
	*Watcher
	events clientv3.WatchChan
	// The watch has come as far as seen. Up to loaded it only brings the signs that are gone.
	loaded, seen int64

	// first is where the session began.
	stored, first  cursor
	storedRevision int64
	// records is by name, and unsaved has those that etcd has yet to get.
	records, unsaved map[string]*Record
	// live has the revision that created each sign which is still there.
	live map[string]int64
	// marks ascend. Each is a cursor that holds once the watch has come that far.
	marks []cursor

	surveys    map[*Record]*job[Record]
	proofs     map[string]*proof
	jobs       sync.WaitGroup
	complained time.Time
}

func runSession(ctx context.Context, w *Watcher) error {
	s := &session{
		Watcher: w, records: make(map[string]*Record), unsaved: make(map[string]*Record), live: make(map[string]int64),
		surveys: make(map[*Record]*job[Record]), proofs: make(map[string]*proof),
	}
	defer s.jobs.Wait()
	ctx, cancel := context.WithCancel(clientv3.WithRequireLeader(ctx))
	defer cancel()
	err := s.load(ctx)
	for err == nil {
		var again bool
		if again, err = s.round(ctx); err == nil && !again {
			err = s.rest(ctx)
		}
	}
	return err
}

func (s *session) load(ctx context.Context) error {
	call, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	now, err := s.config.Placement.Now(call)
	if err != nil {
		return err
	}
	all := clientv3.WithPrefix()
	response, err := s.config.Etcd.Txn(call).Then(clientv3.OpGet(ownPrefix, all), clientv3.OpGet(s.config.labelPrefix(), all), clientv3.OpGet(taskPrefix, all)).Commit()
	if err != nil {
		return err
	}
	s.loaded = response.Header.Revision
	for _, kv := range response.Responses[0].GetResponseRange().Kvs {
		if err := s.takeOwn(kv); err != nil {
			return err
		}
	}
	if s.marks = []cursor{{formatVersion, s.loaded, now}}; s.storedRevision != 0 {
		s.marks = []cursor{s.stored, s.marks[0]}
	}
	for _, signs := range response.Responses[1:] {
		for _, kv := range signs.GetResponseRange().Kvs {
			s.live[string(kv.Key)] = kv.CreateRevision
			s.sight(kv)
		}
	}
	s.first = s.marks[0]
	s.watch(ctx, s.first.Revision)
	return nil
}

func (s *session) watch(ctx context.Context, after int64) {
	s.seen = after
	s.events = s.config.Etcd.Watch(ctx, s.config.labelPrefix(), clientv3.WithRange(clientv3.GetPrefixRangeEnd(taskPrefix)), clientv3.WithRev(after+1))
}

// rest takes events until the next round is due, or a sign has come.
func (s *session) rest(ctx context.Context) error {
	due, known := time.After(roundInterval), len(s.unsaved)
	for len(s.unsaved) <= known {
		if took, err := s.take(ctx, due, s.hurry); !took || err != nil {
			return err
		}
	}
	s.publish(s.Latest(), 0) // No watermark passes while the round finds out what the sign holds.
	return nil
}

// catchUp takes events up to a write of the cursor.
func (s *session) catchUp(ctx context.Context, revision int64) error {
	for s.storedRevision < revision {
		if took, err := s.take(ctx, time.After(loadTimeout), nil); !took || err != nil {
			return cmp.Or(err, errors.New("its watch has fallen silent"))
		}
	}
	return nil
}

func (s *session) take(ctx context.Context, timeout <-chan time.Time, hurry <-chan struct{}) (took bool, _ error) {
	select {
	case <-timeout:
		return false, nil
	case <-hurry:
		return false, nil
	case response, open := <-s.events:
		switch {
		case response.CompactRevision > s.loaded+1:
			return false, response.Err()
		case response.CompactRevision != 0:
			return true, s.skipTo(ctx, response.CompactRevision)
		case !open || response.Err() != nil:
			return false, cmp.Or(response.Err(), errors.New("its watch has ended"))
		}
		for _, event := range response.Events {
			if err := s.takeEvent(event.Kv); err != nil {
				return false, err
			}
		}
		return true, nil
	}
}

// skipTo takes the history that etcd has dropped for one task, which ran since the oldest position that there can be.
func (s *session) skipTo(ctx context.Context, revision int64) error {
	call, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	safepoint, err := s.config.Placement.Safepoint(call)
	gap := &Record{Source: gapSource, Revision: s.seen + 1}
	s.add(gap)
	gap.From = max(gap.From, safepoint)
	s.watch(ctx, revision-1)
	return err
}

// takeEvent knows a delete by its having no CreateRevision.
func (s *session) takeEvent(kv *mvccpb.KeyValue) error {
	key, fresh := string(kv.Key), kv.ModRevision > s.loaded
	switch s.seen = kv.ModRevision; {
	case strings.HasPrefix(key, ownPrefix) && fresh:
		return s.takeOwn(kv)
	case !strings.HasPrefix(key, taskPrefix) && !strings.HasPrefix(key, s.config.labelPrefix()):
	case kv.CreateRevision != 0:
		if s.sight(kv); fresh {
			s.live[key] = kv.CreateRevision
		}
	case fresh:
		delete(s.live, key)
	}
	return nil
}

func (s *session) takeOwn(kv *mvccpb.KeyValue) error {
	name := strings.TrimPrefix(string(kv.Key), ownPrefix)
	switch {
	case string(kv.Key) == cursorKey:
		return s.takeCursor(kv)
	case kv.CreateRevision == 0:
		delete(s.records, name)
		return nil
	}
	r := new(Record)
	if err := json.Unmarshal(kv.Value, r); err != nil || r.Name() != name {
		s.recoverDamaged(name, cmp.Or(err, errors.New("it is of another import")))
		return nil
	}
	delete(s.unsaved, name)
	s.records[name], s.known[name] = r, r
	return nil
}

// takeCursor keeps the former cursor in place of a damaged one. At a load that is none, so all of etcd's history is read again.
func (s *session) takeCursor(kv *mvccpb.KeyValue) error {
	var next cursor
	err := json.Unmarshal(kv.Value, &next)
	switch s.storedRevision = kv.ModRevision; {
	case next.Format > formatVersion:
		return fmt.Errorf("%s has format %d, and this fairfeed reads format %d", cursorKey, next.Format, formatVersion)
	case err != nil:
		s.config.Logger.Warn("cannot read how far imports are recorded in PD's etcd", "key", cursorKey, "error", err)
	default:
		s.stored = next
	}
	return nil
}

func (s *session) isGone(r *Record) bool { return s.live[r.Source] != r.Revision }

func (s *session) sight(kv *mvccpb.KeyValue) {
	r := &Record{Source: strings.ToValidUTF8(string(kv.Key), "?"), Revision: kv.CreateRevision}
	if !r.IsTask() {
		r.Ranges = labelledRanges(kv.Value)
	}
	if r.IsTask() || len(r.Ranges) > 0 {
		s.add(r)
	}
}

func (s *session) add(r *Record) {
	if s.records[r.Name()] != nil || s.unsaved[r.Name()] != nil {
		return
	}
	mark := s.marks[s.lastMark(r.Revision-1)]
	r.From, r.Found, s.unsaved[r.Name()] = mark.TS, mark.Revision >= r.Revision, r
}

// lastMark returns the index of the last at or below revision, or else 0.
func (s *session) lastMark(revision int64) (i int) {
	for i+1 < len(s.marks) && s.marks[i+1].Revision <= revision {
		i++
	}
	return i
}
