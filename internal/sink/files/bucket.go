package files

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/fairfeed/fairfeed/internal/sink/aws"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

const (
	requestTries = 3
	// A request gets callTimeout, and a second more for each slowestBytesPerSecond that it sends.
	// A bucket that is slower still gets smaller files. What cannot be made smaller, such as a marker, has that long after each sign of progress.
	callTimeout           = 10 * time.Second
	slowestBytesPerSecond = 1 << 20
)

var (
	errTooLarge      = errors.New("the bucket, or a proxy in front of it, refuses a file this large")
	errMayBeTooLarge = errors.New("a file fails where a small one passes, so the next ones will be smaller")
	errConflict      = errors.New("another request for that name is under way")
	errUnavailable   = errors.New("the bucket is unavailable")
)

// bucketConfig is an s3 URI.
type bucketConfig struct {
	name, prefix, region string
	endpoint             *url.URL
	lookup               minio.BucketLookupType
	tls                  destination.TLS
	identity             aws.Identity
}

func parseBucket(uri *url.URL, params *destination.Params) (connector, error) {
	c := &bucketConfig{
		name: uri.Host, prefix: strings.Trim(path.Clean("/"+uri.Path), "/"),
		region:   cmp.Or(params.Text("region"), "us-east-1"),
		identity: aws.ParseIdentity(params), tls: params.TLS(),
	}
	endpoint, err := url.Parse(cmp.Or(params.Text("endpoint"), "https://s3.amazonaws.com"))
	if err != nil || endpoint.Host == "" || endpoint.User != nil || endpoint.RawQuery != "" || strings.Trim(endpoint.Path, "/") != "" ||
		endpoint.Scheme != "http" && endpoint.Scheme != "https" {
		params.Failf("endpoint must be http://HOST:PORT or https://HOST:PORT")
	}
	c.endpoint = endpoint
	c.lookup = map[string]minio.BucketLookupType{"": minio.BucketLookupAuto, "true": minio.BucketLookupPath, "false": minio.BucketLookupDNS}[params.Choice("force-path-style", "", "true", "false")]
	if c.name == "" {
		return nil, errors.New("it names no bucket; write s3://BUCKET/PREFIX")
	}
	return c.connect, nil
}

// bucket is a place on S3.
type bucket struct {
	*bucketConfig
	client    *minio.Client
	transport *http.Transport
	tempDir   string
}

func (c *bucketConfig) connect(env destination.Environment) (place, error) {
	credentials, keysErr := c.identity.Credentials(env)
	transport, tlsErr := env.Transport(c.tls, concurrentSmallFinishes)
	if err := cmp.Or(keysErr, tlsErr); err != nil {
		return nil, err
	}
	client, err := minio.New(c.endpoint.Host, &minio.Options{
		Creds: credentials, Region: c.region, BucketLookup: c.lookup,
		Secure: c.endpoint.Scheme == "https", Transport: transport, MaxRetries: requestTries,
	})
	if err != nil {
		return nil, err
	}
	return &bucket{bucketConfig: c, client: client, transport: transport, tempDir: env.TempDir}, nil
}

func timeoutFor(size int64) time.Duration {
	return callTimeout + time.Duration(size/slowestBytesPerSecond)*time.Second
}

// progress gives a request its whole timeout again. It is also a reader and a writer, for the bytes that show progress.
type progress func()

func (p progress) Read(data []byte) (int, error) { return p.Write(data) }

func (p progress) Write(data []byte) (int, error) {
	p()
	return len(data), nil
}

// call bounds a request about key that sends size bytes.
func (b *bucket) call(ctx context.Context, verb, key string, size int64, request func(context.Context, progress) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(timeoutFor(size), func() { cancel(context.DeadlineExceeded) })
	defer stalled.Stop()
	return b.explain(ctx, verb, key, request(ctx, func() { stalled.Reset(timeoutFor(size)) }))
}

func (b *bucket) key(name string) string { return path.Join(b.prefix, name) }

// explain says in a request's error what was tried.
func (b *bucket) explain(ctx context.Context, verb, key string, err error) error {
	response := minio.ToErrorResponse(err)
	if response.StatusCode != 0 {
		err = fmt.Errorf("%d %s: %w", response.StatusCode, strings.TrimPrefix(response.Code, fmt.Sprint(response.StatusCode, " ")), err)
	}
	switch {
	case response.StatusCode == http.StatusPreconditionFailed:
		err = fs.ErrExist
	case response.StatusCode == http.StatusRequestEntityTooLarge || response.Code == minio.EntityTooLarge:
		err = fmt.Errorf("%w: %w", errTooLarge, err)
	case response.StatusCode == http.StatusConflict:
		err = fmt.Errorf("%w: %w: %w", errUnavailable, errConflict, err)
	case response.StatusCode == http.StatusNotFound && response.XMLName.Local == "" && response.RequestID == "":
		// The client takes any 404 for a missing key, and markers are removed on the word of what is missing.
		err = fmt.Errorf("%w: a 404 that is not S3's, as from a proxy with no route to it", errUnavailable)
	case response.Code == minio.NoSuchKey:
		err = fs.ErrNotExist
	case err != nil && ctx.Err() != nil:
		err = context.Cause(ctx)
	case err != nil && isOutage(response):
		err = fmt.Errorf("%w: %w", errUnavailable, err)
	}
	if errors.Is(err, errUnavailable) {
		b.transport.CloseIdleConnections() // They may lead to a server that a balancer or DNS has since replaced.
	}
	if err != nil {
		return fmt.Errorf("%s s3://%s/%s: %w", verb, b.name, key, err)
	}
	return nil
}

// isOutage reports whether the same request may pass later. Some stores throttle with 429, and AWS gives RequestTimeout with 400.
func isOutage(r minio.ErrorResponse) bool {
	return r.StatusCode == 0 || r.StatusCode >= http.StatusInternalServerError ||
		r.StatusCode == http.StatusTooManyRequests || r.StatusCode == http.StatusRequestTimeout || r.Code == "RequestTimeout"
}

// put sends one request, since minio-go leaves the condition off a multipart upload.
// AWS demands the checksum in a bucket with Object Lock.
func (b *bucket) put(ctx context.Context, name string, data io.ReaderAt, size int64, options minio.PutObjectOptions) error {
	options.DisableMultipart, options.SendContentMd5 = true, true
	_, err := b.client.PutObject(ctx, b.name, b.key(name), io.NewSectionReader(data, 0, size), size, options)
	return err
}

// Create tries again after a conflict, as S3 asks and its client does not.
func (b *bucket) Create(ctx context.Context, name string, data []byte) error {
	for failures := 1; ; failures++ {
		if err := b.createOnce(ctx, name, data); !errors.Is(err, errConflict) || failures > requestTries || !destination.Backoff.Sleep(ctx, failures) {
			return err
		}
	}
}

func (b *bucket) createOnce(ctx context.Context, name string, data []byte) error {
	size := int64(len(data))
	return b.call(ctx, "write", b.key(name), size, func(ctx context.Context, progressed progress) error {
		options := minio.PutObjectOptions{ContentType: "application/json", Progress: progressed}
		options.SetMatchETagExcept("*")
		return b.put(ctx, name, bytes.NewReader(data), size, options)
	})
}

func (b *bucket) Read(ctx context.Context, name string) ([]byte, error) {
	return b.get(ctx, name, minio.GetObjectOptions{})
}

func (b *bucket) get(ctx context.Context, name string, options minio.GetObjectOptions) (data []byte, _ error) {
	err := b.call(ctx, "read", b.key(name), 0, func(ctx context.Context, progressed progress) error {
		// The client's own GetObject would not return until it had filled the whole of a buffer.
		object, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.key(name), options)
		if err != nil {
			return err
		}
		defer object.Close()
		data, err = io.ReadAll(io.TeeReader(object, progressed))
		return err
	})
	return data, err
}

// List gives each page a timeout of its own, since a folder may have any number of files.
func (b *bucket) List(ctx context.Context, folder, prefix string) (names []string, _ error) {
	key := strings.TrimPrefix(b.key(folder)+"/", "/") + prefix
	err := b.call(ctx, "list", key, 0, func(ctx context.Context, progressed progress) error {
		for object := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: key}) {
			if object.Err != nil {
				return object.Err
			}
			progressed()
			names = append(names, path.Base(object.Key))
		}
		return ctx.Err() // A listing that is cut short just ends.
	})
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	return names, nil
}

func (b *bucket) Remove(ctx context.Context, name string) error {
	return b.call(ctx, "remove", b.key(name), 0, func(ctx context.Context, _ progress) error {
		return b.client.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{})
	})
}

func (b *bucket) Close() { b.transport.CloseIdleConnections() }
