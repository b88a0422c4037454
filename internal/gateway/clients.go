package gateway

import (
	"context"
	"crypto/sha256"
	"sync"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/fairfeed/fairfeed/client"
)

const (
	// maxTokens bounds the connections to the pullers, since each token has its own.
	maxTokens = 1024
	// idleTime is how long a token's client outlives its last call. It covers a consumer's restart, and a displaced consumer's lease.
	idleTime = time.Minute
)

// clients keeps a client of the cluster for each token in use. Tokens cannot share
// one, because a client renews the leases of all its streams in a single call.
type clients struct {
	// anonymous has no token. It keeps what the others have learned of the pullers, when they have gone.
	anonymous *client.Client

	mu sync.Mutex
	// byToken is keyed by digest, so that the time of a look-up says nothing about any token.
	byToken map[[sha256.Size]byte]*sharedClient
}

type sharedClient struct {
	*client.Client
	calls int
	// idle closes the client. It runs only while there are no calls.
	idle *time.Timer
}

func newClients(config client.Config) (*clients, error) {
	anonymous, err := client.New(config)
	return &clients{anonymous: anonymous, byToken: map[[sha256.Size]byte]*sharedClient{}}, err
}

// asCaller calls do with a client that presents the token of ctx's caller, or none if it gave none.
func (cs *clients) asCaller(ctx context.Context, do func(*client.Client) error) error {
	var token authorization
	if values := metadata.ValueFromIncomingContext(ctx, "authorization"); len(values) > 0 {
		token = authorization(values[0])
	}
	key := sha256.Sum256([]byte(token))
	shared, err := cs.acquire(key, token)
	if err != nil {
		return err
	}
	err = do(shared.Client)
	if status.Code(err) == codes.Unauthenticated {
		cs.release(key, shared, 0) // Unknown tokens must not crowd out good ones.
	} else {
		cs.release(key, shared, idleTime)
	}
	return err
}

func (cs *clients) acquire(key [sha256.Size]byte, token authorization) (*sharedClient, error) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	shared := cs.byToken[key]
	switch {
	case shared != nil && shared.calls == 0:
		shared.idle.Stop()
	case shared != nil:
	case len(cs.byToken) >= maxTokens:
		return nil, status.Errorf(codes.ResourceExhausted, "this gateway serves %d different tokens already, which is its limit", maxTokens)
	default:
		shared = &sharedClient{Client: cs.anonymous.With(grpc.WithPerRPCCredentials(token))}
		// Only a token may ask, and its calls may open no stream. The call ends with the client, at the latest.
		go func() { _ = shared.FindPullers(context.Background()) }()
		cs.byToken[key] = shared
	}
	shared.calls++
	return shared, nil
}

// release closes shared once it has had no calls for so long.
func (cs *clients) release(key [sha256.Size]byte, shared *sharedClient, keep time.Duration) {
	cs.mu.Lock()
	defer cs.mu.Unlock()
	if shared.calls--; shared.calls > 0 {
		return
	}
	shared.idle = time.AfterFunc(keep, func() {
		cs.mu.Lock()
		defer cs.mu.Unlock()
		if shared.calls == 0 && cs.byToken[key] == shared {
			delete(cs.byToken, key)
			_ = shared.Close() // It always returns nil.
		}
	})
}

func (cs *clients) close() {
	defer cs.anonymous.Close()
	cs.mu.Lock()
	defer cs.mu.Unlock()
	for key, shared := range cs.byToken {
		delete(cs.byToken, key)
		_ = shared.Close() // It always returns nil.
	}
}

// authorization is a caller's header of that name, which is passed on as it came.
type authorization string

func (a authorization) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	if a == "" {
		return map[string]string{}, nil
	}
	return map[string]string{"authorization": string(a)}, nil
}

// RequireTransportSecurity is false because a puller on loopback may check tokens in plain text.
func (authorization) RequireTransportSecurity() bool { return false }
