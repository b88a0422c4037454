package redis

import (
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	redigo "github.com/gomodule/redigo/redis"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/keyed"
)

// rowStore is a keyed.Store that keeps rows. Each is a string, and has a field in its place's hash of versions, with its
// version and its key in the store. That hash names its state in the field of no name. Another has the versions of recent deletes.
type rowStore struct {
	*store
	// Publish reads all the deletes in order to forget some. Its last reading left so many, up to the version latest, and more have been added.
	left   int64
	latest destination.Version
	added  atomic.Int64
}

func versionsKey(place string) string { return ownPrefix + "versions:" + place }

func (s *rowStore) deletesKey() string { return ownPrefix + "deletes:" + s.text }

// readVersion takes a field that somebody has cut short for the lowest version.
func readVersion(stored []byte) (_ destination.Version, storeKey []byte) {
	if len(stored) < keyed.VersionBytes {
		return destination.Version{}, nil
	}
	return destination.Version{Epoch: binary.BigEndian.Uint64(stored), CommitTS: binary.BigEndian.Uint64(stored[8:])}, stored[keyed.VersionBytes:]
}

const takenError = "TAKEN"

// ownsFunction says whether a hash is free, or this state's, or that of an earlier session of this name, whose pattern was spelled otherwise.
const ownsFunction = `local function owns(hash)
	local state = redis.call('HGET', hash, '') or KEYS[1]
	if state == KEYS[1] then return true end
	local theirs, ours = cjson.decode(redis.call('HGET', state, '` + keyed.OwnerEntry + `') or '{}'), cjson.decode(ARGV[1])
	return theirs.store_id == ours.store_id and theirs.subscription == ours.subscription and
		(#theirs.session < #ours.session or #theirs.session == #ours.session and theirs.session < ours.session)
end
`

// applyScript takes four arguments for each op: its hash of versions, its key, its field there, and its row.
// Lua compares strings by the locale, and its numbers have 53 bits.
var applyScript = fenced(2, "", ownsFunction+`local function compare(a, b)
	local a1, a2, a3, a4 = struct.unpack('>I4I4I4I4', a)
	local b1, b2, b3, b4 = struct.unpack('>I4I4I4I4', b)
	return a1 ~= b1 and a1 - b1 or a2 ~= b2 and a2 - b2 or a3 ~= b3 and a3 - b3 or a4 - b4
end
local ours, anyDeletes = {}, redis.call('EXISTS', KEYS[2]) == 1
for i = 2, #ARGV, 4 do
	local versions, key, version, row = ARGV[i], ARGV[i + 1], ARGV[i + 2], ARGV[i + 3]
	if not ours[versions] then
		if not owns(versions) then return redis.error_reply('`+takenError+` ' .. versions) end
		redis.call('HSET', versions, '', KEYS[1])
		ours[versions] = true
	end
	local kept = redis.call('HGET', versions, key)
	local deleted = not kept and anyDeletes and redis.call('HGET', KEYS[2], key)
	local order = (kept or deleted) and compare(version, kept or deleted) or 1
	if row ~= '' and order >= 0 then
		redis.call('HSET', versions, key, version)
		redis.call('SET', key, row)
	elseif row == '' and order > 0 then
		redis.call('HSET', KEYS[2], key, version)
		redis.call('HDEL', versions, key)
		redis.call('DEL', key)
	end
end`)

func (s *rowStore) Apply(ctx context.Context, ops []keyed.Op) (refusals []keyed.Refusal, _ error) {
	args := append(make([]any, 0, 4+4*len(ops)), s.stateKey, s.deletesKey(), s.owner)
	var place string
	var versions any
	var fields []byte
	for i, op := range ops {
		if len(op.Row) > s.maxValueBytes {
			refusals = append(refusals, keyed.TooLarge(i, &op, s.maxValueBytes))
			continue
		}
		if op.Row == nil {
			s.added.Add(1)
		}
		if op.Place != place {
			place, versions = op.Place, versionsKey(op.Place)
		}
		start := len(fields)
		fields = append(keyed.AppendVersion(fields, op.Version), op.StoreKey...)
		args = append(args, versions, op.Key, fields[start:], op.Row)
	}
	return refusals, explainTaken(s.run(ctx, applyScript, args...))
}

func explainTaken(err error) error {
	if versions, taken := strings.CutPrefix(fmt.Sprint(err), takenError+" "); taken {
		return destination.Permanentf("a sink with another pattern has written the same keys; choose other keys, or if that sink is gone, delete its rows and %.200q", versions)
	}
	return err
}

// dropScript removes fields of the hash KEYS[2] that are still as they were read, and with ARGV[2] their keys too. It leaves another's alone.
var dropScript = fenced(2, evenIfFull, ownsFunction+`local ours = owns(KEYS[2])
for i = 3, ours and #ARGV or 0, 2 do
	if redis.call('HGET', KEYS[2], ARGV[i]) == ARGV[i + 1] then
		if ARGV[2] == '1' then redis.call('DEL', ARGV[i]) end
		redis.call('HDEL', KEYS[2], ARGV[i])
	end
end
if ours and ARGV[2] == '1' and redis.call('HLEN', KEYS[2]) == 1 then redis.call('HDEL', KEYS[2], '') end`)

func (s *rowStore) drop(ctx context.Context, hash string, withRows bool, dooms func(storeKey []byte, version destination.Version) bool) error {
	return s.scan(ctx, "HSCAN", []any{hash}, nil, func(page [][]byte) error {
		args := []any{s.stateKey, hash, s.owner, withRows}
		for i := 0; i < len(page); i += 2 {
			if version, storeKey := readVersion(page[i+1]); len(page[i]) > 0 && dooms(storeKey, version) {
				args = append(args, page[i], page[i+1])
			}
		}
		return s.run(ctx, dropScript, args...)
	})
}

// Sweep reads each place's versions once. The fence keeps late ops out.
func (s *rowStore) Sweep(ctx context.Context, sweeps []keyed.Sweep) error {
	byPlace := map[string][]keyed.Sweep{}
	for _, sweep := range sweeps {
		byPlace[sweep.Place] = append(byPlace[sweep.Place], sweep)
	}
	for place, list := range byPlace {
		err := s.drop(ctx, versionsKey(place), true, func(storeKey []byte, version destination.Version) bool {
			return slices.ContainsFunc(list, func(sweep keyed.Sweep) bool { return sweep.Voids(storeKey, version) })
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// Publish reads the deletes only if they have doubled or can all go. An open transaction may keep millions there.
func (s *rowStore) Publish(ctx context.Context, watermark uint64, settled destination.Version) error {
	if err := s.store.Publish(ctx, watermark, settled); err != nil || s.added.Load() < s.left && !s.latest.Below(settled) {
		return err
	}
	s.added.Store(0)
	s.left, s.latest = 0, destination.Version{}
	return s.drop(ctx, s.deletesKey(), false, func(_ []byte, version destination.Version) bool {
		if version.Below(settled) {
			return true
		}
		if s.left++; s.latest.Below(version) {
			s.latest = version
		}
		return false
	})
}

// readScript gets the first few of its keys, up to readBytes and one row.
var readScript = redigo.NewScript(0, `#!lua flags=no-writes
local rows, bytes = {}, 0
for i = 2, #ARGV do
	rows[i - 1] = redis.call('MGET', ARGV[i])[1]
	bytes = bytes + #(rows[i - 1] or '')
	if bytes > tonumber(ARGV[1]) then break end
end
return rows`)

const readBytes = 1 << 20

// Read implements keyed.Reader.
func (s *rowStore) Read(ctx context.Context, place string, visit func(*keyed.Op)) error {
	return s.scan(ctx, "HSCAN", []any{versionsKey(place)}, nil, func(page [][]byte) error {
		conn := <-s.free
		defer func() { s.free <- conn }()
		for len(page) > 0 {
			args := []any{readBytes}
			for i := 0; i < len(page); i += 2 {
				args = append(args, page[i])
			}
			rows, err := redigo.ByteSlices(readScript.DoContext(ctx, conn, args...))
			if err != nil {
				return err
			}
			for _, row := range rows {
				if _, storeKey := readVersion(page[1]); row != nil && len(page[0]) > 0 {
					visit(&keyed.Op{Place: place, Key: page[0], Row: row, StoreKey: storeKey})
				}
				page = page[2:]
			}
		}
		return nil
	})
}
