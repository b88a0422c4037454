package imports

import (
	"context"
	"encoding/json"
	"errors"
	"maps"
	"slices"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

const (
	// cursorInterval keeps the cursor well within the hour of history that PD's etcd has.
	cursorInterval = 30 * time.Second
	// maxOps and maxBytes are within etcd's limits for a transaction.
	maxOps, maxBytes = 100, 256 << 10
)

// round learns of all the records, and writes what is due. It asks for another at once if they have changed.
func (s *session) round(ctx context.Context) (again bool, _ error) {
	now, err := s.readCursor(ctx)
	if err != nil {
		return false, err
	}
	again, err = s.write(ctx, now)
	if again {
		return true, nil
	}
	records := slices.AppendSeq(slices.Collect(maps.Values(s.records)), maps.Values(s.unsaved))
	// Whoever ends a record later takes a timestamp above now. So an etcd that only refuses writes holds up no other table.
	if !slices.ContainsFunc(records, func(r *Record) bool { return r.Ended && r.Until == 0 }) {
		s.publish(records, tso.Add(now, notice))
	}
	if err != nil && ctx.Err() == nil && time.Since(s.complained) > time.Minute {
		s.complained = time.Now()
		s.config.Logger.Warn("cannot record imports in PD's etcd", "error", err)
	}
	return false, nil
}

// readCursor returns a timestamp from before the session had every record.
func (s *session) readCursor(ctx context.Context) (now uint64, err error) {
	call, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if now, err = s.config.Placement.Now(call); err != nil {
		return 0, err
	}
	response, err := s.config.Etcd.Get(call, cursorKey)
	if err != nil {
		return 0, err
	}
	var revision int64
	if len(response.Kvs) > 0 {
		revision = response.Kvs[0].ModRevision
	}
	if revision < s.storedRevision || response.Header.Revision < s.seen {
		return 0, errors.New("it has gone back")
	}
	s.marks = append(s.marks[s.lastMark(s.seen):], cursor{formatVersion, response.Header.Revision, now})
	return now, s.catchUp(ctx, revision)
}

// write reports whether it, or another puller, has changed something. A session's first always writes, and so learns when its watch has caught up.
func (s *session) write(ctx context.Context, now uint64) (changed bool, _ error) {
	call, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	due, err := s.dueRecords(ctx, call)
	if err != nil {
		return false, err
	}
	var ops []clientv3.Op
	for size := 0; len(ops) < min(len(due), maxOps) && size < maxBytes; size += len(ops[len(ops)-1].ValueBytes()) {
		r := due[len(ops)]
		ops = append(ops, put(ownPrefix+r.Name(), r))
	}
	next := s.marks[s.lastMark(s.seen)]
	if next.Revision = s.seen; len(ops) < len(due) && s.storedRevision != 0 {
		next = s.stored
	}
	if len(ops) == 0 {
		if s.storedRevision > s.loaded && tso.Sub(now, s.stored.TS) < cursorInterval {
			return false, nil
		}
		if ops, err = s.expired(call); err != nil {
			return false, err
		}
	}
	unchanged := clientv3.Compare(clientv3.ModRevision(cursorKey), "=", s.storedRevision)
	_, err = s.config.Etcd.Txn(call).If(unchanged).Then(append(ops, put(cursorKey, next))...).Commit()
	return err == nil, err
}

func put(key string, value any) clientv3.Op {
	text, _ := json.Marshal(value) // Neither type can fail.
	return clientv3.OpPut(key, string(text))
}

// dueRecords returns the next version of each record that needs one. Surveys last as long as life.
func (s *session) dueRecords(life, call context.Context) (due []*Record, err error) {
	for _, r := range s.unsaved {
		next := *r
		if next.LastID, err = s.lastID(call, r); err != nil {
			return nil, err
		}
		due = append(due, &next)
	}
	for _, r := range s.records {
		next, gone := new(*r), s.live[r.Source] != r.Revision
		switch {
		case r.Until != 0:
			next = nil
		case r.Ended:
			now, err := s.config.Placement.Now(call)
			if err != nil {
				return nil, err
			}
			next.Until = tso.Add(now, notice) + 1
		case r.needsSurvey() && (gone || !r.Surveyed):
			next = s.surveyed(life, r)
		case gone:
			next.Ended = true
		default:
			next = nil
		}
		if next != nil {
			due = append(due, next)
		}
	}
	s.dropSurveys()
	return due, nil
}

// expired returns the deletes of records that no position can be before.
func (s *session) expired(ctx context.Context) (ops []clientv3.Op, _ error) {
	safepoint, err := s.config.Placement.Safepoint(ctx)
	for name, r := range s.records {
		if r.Until != 0 && r.Until < safepoint && r.Revision <= s.stored.Revision && len(ops) < maxOps {
			ops = append(ops, clientv3.OpDelete(ownPrefix+name))
		}
	}
	return ops, err
}
