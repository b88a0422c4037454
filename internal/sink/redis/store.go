package redis

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	redigo "github.com/gomodule/redigo/redis"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/keyed"
)

// store is a keyed.Store for a cache.
//
// A server may come back with older data, and a proxy hide that it was away. So each script counts itself in the state,
// and fails if the count is below the number that the server has confirmed.
type store struct {
	*server
	all  []redigo.Conn
	free chan redigo.Conn
	// stateKey is a hash of the driver's entries. owner is what this store has claimed it with.
	stateKey string
	owner    []byte
	// watermarkKey goes by the subscription's name alone, so vouchedKey says for which of several stores it speaks.
	watermarkKey, vouchedKey, storeID string

	// Save has running to itself, since a script that is not yet confirmed would make up for one that is lost.
	running   sync.RWMutex
	confirmed atomic.Int64
}

// scriptsField is the count's, among the driver's entries.
const scriptsField = "scripts"

func (s *server) Connect(ctx context.Context, env destination.Environment, source destination.Source, callers int, timeout time.Duration) (keyed.Store, error) {
	options, err := s.options(env, timeout)
	if err != nil {
		return nil, err
	}
	st := &store{
		server: s, free: make(chan redigo.Conn, callers), stateKey: ownPrefix + "set:" + s.text,
		watermarkKey: ownPrefix + "watermark:" + source.Name, vouchedKey: ownPrefix + "store:" + source.Name, storeID: fmt.Sprint(env.StoreID),
	}
	for i := 0; i < callers && err == nil; i++ {
		var conn redigo.Conn
		if conn, err = redigo.DialContext(ctx, "tcp", s.address, options...); err == nil {
			st.all = append(st.all, conn)
			st.free <- conn
		}
	}
	if err == nil {
		err = st.checkSettings(ctx)
	}
	if err == nil {
		err = st.checkWatermarkIsOurs(ctx)
	}
	if err != nil {
		st.Close()
		return nil, fmt.Errorf("the Redis at %s: %w", s.address, err)
	}
	if s.isCache { // Any number of subscriptions may invalidate the same keys.
		st.stateKey = fmt.Sprintf("%sdel:%d:%s:%s", ownPrefix, env.StoreID, source.Name, s.text)
		return st, nil
	}
	return &rowStore{store: st}, nil
}

func (s *server) options(env destination.Environment, timeout time.Duration) ([]redigo.DialOption, error) {
	dial, err := env.Dial(s.enableTLS, s.tls)
	if err != nil {
		return nil, err
	}
	password, err := env.Read(s.password)
	return []redigo.DialOption{
		redigo.DialContextFunc(func(ctx context.Context, network, address string) (net.Conn, error) {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			return dial(ctx, network, address)
		}),
		redigo.DialReadTimeout(timeout), redigo.DialWriteTimeout(timeout),
		redigo.DialUsername(s.user), redigo.DialPassword(password), redigo.DialDatabase(s.database),
	}, err
}

func (s *store) checkSettings(ctx context.Context) error {
	info, err := redigo.String(s.do(ctx, "INFO"))
	switch {
	case err != nil:
		return err
	case strings.Contains(info, "cluster_enabled:1"):
		return destination.Permanentf("it is a node of a cluster, where no write can be fenced across slots; use a single server")
	case !s.isCache && strings.Contains(info, "maxmemory_policy:allkeys"):
		return destination.Permanentf("its maxmemory-policy would evict rows under a watermark; choose noeviction or a volatile one, or use del=")
	}
	return nil
}

func (s *store) checkWatermarkIsOurs(ctx context.Context) error {
	switch other, err := redigo.String(s.do(ctx, "GET", s.vouchedKey)); {
	case errors.Is(err, redigo.ErrNil):
		return nil
	case err != nil || other == s.storeID:
		return err
	default:
		return destination.Permanentf("%q is the watermark of another store, whose cluster id is %.20s; "+
			"give this subscription another name, or if that store's is gone, delete the key %q", s.watermarkKey, other, s.vouchedKey)
	}
}

func (s *store) Close() {
	for _, conn := range s.all {
		_ = conn.Close() // Nothing is unsent.
	}
}

func (s *store) do(ctx context.Context, command string, args ...any) (any, error) {
	conn := <-s.free
	defer func() { s.free <- conn }()
	return redigo.DoContext(conn, ctx, command, args...)
}

var errDisplaced = errors.New("the server has lost writes that it had confirmed, or another owner has claimed the sink's state")

// fenced returns a script that runs only while its first argument is the owner of its first key, and no earlier script is lost.
func fenced(keys int, flags, body string) *redigo.Script {
	return redigo.NewScript(keys, `#!lua flags=`+flags+`
local confirmed, state = tonumber(table.remove(ARGV)), redis.call('HMGET', KEYS[1], '`+keyed.OwnerEntry+`', '`+scriptsField+`')
if (state[1] or '') ~= ARGV[1] or (tonumber(state[2]) or 0) < confirmed then return false end
`+body+`
return redis.call('HINCRBY', KEYS[1], '`+scriptsField+`', 1)`)
}

// evenIfFull is for the scripts that free memory, and for those that must precede them.
const evenIfFull = "allow-oom"

func (s *store) run(ctx context.Context, script *redigo.Script, args ...any) error {
	s.running.RLock()
	defer s.running.RUnlock()
	return s.runLocked(ctx, script, args...)
}

func (s *store) runLocked(ctx context.Context, script *redigo.Script, args ...any) error {
	conn := <-s.free
	defer func() { s.free <- conn }()
	switch reply, err := script.DoContext(ctx, conn, append(args, s.confirmed.Load())...); {
	case err != nil:
		return err
	case reply == nil:
		return errDisplaced
	}
	s.confirmed.Add(1)
	return nil
}

// scanCount is about how many keys a server goes through for one request.
const scanCount = 1000

// scan visits the pages of a SCAN, or with a key those of an HSCAN.
func (s *store) scan(ctx context.Context, command string, key, options []any, visit func(page [][]byte) error) error {
	for cursor := ""; cursor != "0"; {
		var page [][]byte
		reply, err := redigo.Values(s.do(ctx, command, redigo.Args(key).Add(max(cursor, "0"), "COUNT", scanCount).Add(options...)...))
		if err == nil {
			_, err = redigo.Scan(reply, &cursor, &page)
		}
		if err == nil && len(page) > 0 {
			err = visit(page)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (s *store) Load(ctx context.Context) (map[string][]byte, error) {
	entries := map[string][]byte{}
	return entries, s.scan(ctx, "HSCAN", []any{s.stateKey}, nil, func(page [][]byte) error {
		for i := 0; i < len(page); i += 2 {
			entries[string(page[i])] = page[i+1]
		}
		return nil
	})
}

var saveScript = fenced(1, evenIfFull, `for i = 2, #ARGV, 2 do
	if ARGV[i + 1] == '' then redis.call('HDEL', KEYS[1], ARGV[i]) else redis.call('HSET', KEYS[1], ARGV[i], ARGV[i + 1]) end
end`)

func (s *store) Claim(ctx context.Context, was, next []byte) error {
	s.owner = next
	return s.run(ctx, saveScript, s.stateKey, was, keyed.OwnerEntry, next, scriptsField, 0)
}

func (s *store) Save(ctx context.Context, entries []keyed.Entry) error {
	args := []any{s.stateKey, s.owner}
	for _, entry := range entries {
		args = append(args, entry.Name, entry.Value)
	}
	s.running.Lock()
	defer s.running.Unlock()
	return s.runLocked(ctx, saveScript, args...)
}

var publishScript = fenced(3, evenIfFull, `if (redis.call('SET', KEYS[3], ARGV[3], 'NX', 'GET') or ARGV[3]) ~= ARGV[3] then return false end
if ARGV[2] == '0' then redis.call('DEL', KEYS[2]) else redis.call('SET', KEYS[2], ARGV[2]) end`)

func (s *store) Publish(ctx context.Context, watermark uint64, _ destination.Version) error {
	return s.run(ctx, publishScript, s.stateKey, s.watermarkKey, s.vouchedKey, s.owner, watermark, s.storeID)
}
