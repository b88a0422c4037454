package run

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/gob"
	"fmt"
	"strconv"
	"sync"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"github.com/fairfeed/fairfeed/lab/clock"
)

// What roles tell one another, in the order of a run.
const (
	topicHost      = "host"      // a puller machine's name
	topicAddresses = "addresses" // of a puller machine's pullers
	topicLive      = "live"      // a consumer machine's standing subscriptions are live
	topicDrained   = "drained"   // a consumer machine has stopped reading
	topicTold      = "told"      // what the store's clients were told
	topicChecked   = "checked"   // a consumer machine needs the store no more
	topicEvidence  = "evidence"
)

// board holds data that one role posts for others. Both methods wait through outages.
type board interface {
	put(ctx context.Context, key string, value []byte) error
	// get waits until the key is there.
	get(ctx context.Context, key string) ([]byte, error)
}

// notice is one machine's post on a topic.
type notice[T any] struct {
	// Of is how many machines share the poster's role.
	Of    int
	Value T
}

func noticeKey(topic, role string, index int) string {
	return fmt.Sprintf("/fairfeed-lab/v1/%s/%s/%d", topic, role, index)
}

func post[T any](ctx context.Context, m *machine, topic, role string, value T) error {
	var encoded bytes.Buffer
	zipper := gzip.NewWriter(&encoded)
	if err := gob.NewEncoder(zipper).Encode(notice[T]{m.Of, value}); err != nil {
		return err
	}
	if err := zipper.Close(); err != nil {
		return err
	}
	return m.board.put(ctx, noticeKey(topic, role, m.Index), encoded.Bytes())
}

// gather waits for every machine of a role to post on a topic. With an error it returns what it has.
func gather[T any](ctx context.Context, m *machine, topic, role string) (values []T, err error) {
	for index, of := 0, 1; index < of; index++ {
		encoded, err := m.board.get(ctx, noticeKey(topic, role, index))
		if err != nil {
			return values, fmt.Errorf("no %q from %s machine %d: %w", topic, role, index, err)
		}
		unzipper, err := gzip.NewReader(bytes.NewReader(encoded))
		if err != nil {
			return values, err
		}
		var n notice[T]
		if err := gob.NewDecoder(unzipper).Decode(&n); err != nil {
			return values, err
		}
		if index > 0 && n.Of != of {
			return values, fmt.Errorf("the %s machines disagree on --of: %d and %d", role, of, n.Of)
		}
		values, of = append(values, n.Value), n.Of
	}
	return values, nil
}

// memoryBoard serves a machine that plays every role.
type memoryBoard struct{ values sync.Map }

func (b *memoryBoard) put(_ context.Context, key string, value []byte) error {
	b.values.Store(key, value)
	return nil
}

func (b *memoryBoard) get(ctx context.Context, key string) ([]byte, error) {
	for {
		if value, ok := b.values.Load(key); ok {
			return value.([]byte), nil
		}
		if !clock.Sleep(ctx, 50*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
}

// etcdBoard uses the etcd inside placement. A value is cut into chunks that
// fit a request, and its own key, written last, says how many there are.
type etcdBoard struct{ client *clientv3.Client }

const (
	chunkBytes   = 1 << 20
	boardPollGap = 200 * time.Millisecond
	boardTimeout = 5 * time.Second
)

func newEtcdBoard(address string) (*etcdBoard, error) {
	client, err := clientv3.New(clientv3.Config{Endpoints: []string{address}, Logger: zap.NewNop()})
	return &etcdBoard{client}, err
}

func (b *etcdBoard) close() { _ = b.client.Close() }

func chunkKey(key string, chunk int) string { return fmt.Sprintf("%s/%d", key, chunk) }

func (b *etcdBoard) put(ctx context.Context, key string, value []byte) error {
	chunks := 0
	for rest := bytes.NewBuffer(value); rest.Len() > 0; chunks++ {
		if err := b.putOne(ctx, chunkKey(key, chunks), string(rest.Next(chunkBytes))); err != nil {
			return err
		}
	}
	return b.putOne(ctx, key, strconv.Itoa(chunks))
}

func (b *etcdBoard) get(ctx context.Context, key string) (value []byte, err error) {
	count, err := b.getOne(ctx, key)
	if err != nil {
		return nil, err
	}
	chunks, err := strconv.Atoi(string(count))
	for i := 0; i < chunks && err == nil; i++ {
		var chunk []byte
		chunk, err = b.getOne(ctx, chunkKey(key, i))
		value = append(value, chunk...)
	}
	return value, err
}

func (b *etcdBoard) putOne(ctx context.Context, key, value string) error {
	return persist(ctx, func(ctx context.Context) bool {
		_, err := b.client.Put(ctx, key, value)
		return err == nil
	})
}

func (b *etcdBoard) getOne(ctx context.Context, key string) (value []byte, err error) {
	err = persist(ctx, func(ctx context.Context) bool {
		response, err := b.client.Get(ctx, key, clientv3.WithSerializable())
		if err != nil || len(response.Kvs) == 0 {
			return false
		}
		value = response.Kvs[0].Value
		return true
	})
	return value, err
}

// persist repeats an attempt, each under a timeout, until one succeeds or ctx ends.
func persist(ctx context.Context, attempt func(context.Context) bool) error {
	for {
		limited, cancel := context.WithTimeout(ctx, boardTimeout)
		ok := attempt(limited)
		cancel()
		if ok {
			return nil
		}
		if !clock.Sleep(ctx, boardPollGap) {
			return ctx.Err()
		}
	}
}
