package imports

import (
	"cmp"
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
	err = cmp.Or(s.dropJobs(), err)
	s.setTrouble(err)
	records := slices.SortedFunc(maps.Values(s.records), func(a, b *Record) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Source, b.Source))
	})
	// Streams act only on what is stored. Whoever ends a record later takes a timestamp above now.
	if len(s.unsaved) == 0 && !slices.ContainsFunc(records, func(r *Record) bool { return r.Ended && r.Until == 0 }) {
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
	if err := s.catchUp(ctx, revision); err != nil {
		return 0, err
	}
	return now, s.recoverLost(ctx)
}

// write reports whether it, or another puller, has changed something. A session's first always writes, and so learns when its watch has caught up.
func (s *session) write(ctx context.Context, now uint64) (changed bool, _ error) {
	call, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	due, whole, err := s.dueRecords(ctx, call)
	if err != nil {
		return false, err
	}
	var ops []clientv3.Op
	for size := 0; len(ops) < min(len(due), maxOps) && size < maxBytes; size += len(ops[len(ops)-1].ValueBytes()) {
		r := due[len(ops)]
		ops = append(ops, put(ownPrefix+r.Name(), r))
	}
	next := s.marks[s.lastMark(s.seen)]
	if next.Revision = s.seen; len(ops) < len(due) || !whole {
		next = cmp.Or(s.stored, s.first)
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

// dueRecords returns the next version of each record that needs one, and whether no sign then lacks a record. Jobs last as long as life.
func (s *session) dueRecords(life, call context.Context) (due []*Record, whole bool, err error) {
	for _, r := range s.unsaved {
		if next := s.begun(life, r); next != nil {
			due = append(due, next)
		}
	}
	whole = len(due) == len(s.unsaved)
	for _, r := range s.records {
		next, gone := new(*r), s.isGone(r)
		switch {
		case r.awaitsNextRun():
			next = s.succeeded(r)
		case r.Until != 0:
			next = nil
		case r.Ended:
			now, err := s.config.Placement.Now(call)
			if err != nil {
				return nil, false, err
			}
			next.Until = tso.Add(now, notice) + 1
		case r.needsSurvey():
			if next, err = s.surveyed(life, call, r, gone); err != nil {
				return nil, false, err
			}
		case gone:
			next.Ended = true
		default:
			next = nil
		}
		if next != nil {
			due = append(due, next)
		}
	}
	return due, whole, nil
}

// expired returns the deletes of records that no position and no later task needs.
func (s *session) expired(ctx context.Context) (ops []clientv3.Op, _ error) {
	safepoint, err := s.config.Placement.Safepoint(ctx)
	for name, r := range s.records {
		if r.Until != 0 && r.expiry() < safepoint && r.Revision <= s.stored.Revision && len(ops) < maxOps {
			ops = append(ops, clientv3.OpDelete(ownPrefix+name))
		}
	}
	return ops, err
}
