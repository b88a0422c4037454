package webhook

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/internal/base/version"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

const (
	// minKeyBytes is the least that Standard Webhooks allows.
	minKeyBytes = 24
	// A reply is read up to maxReplyBytes, so that its connection can be used again.
	maxReplyBytes = 64 << 10
	maxRetryAfter = time.Hour
	// earlyAnswerWait is well over the 50 ms for which net/http holds back an answer that comes before the request is written.
	earlyAnswerWait = 250 * time.Millisecond
)

// endpoint makes single requests. It is safe for concurrent use.
type endpoint struct {
	// A transport, unlike a client, follows no redirect.
	transport *http.Transport
	url       url.URL
	timeout   time.Duration

	authorization string
	// keys has more than one while a secret is being replaced.
	keys [][]byte
	// secrets must not be quoted from a reply.
	secrets []string
}

func (w *webhook) connect(env destination.Environment) (*endpoint, error) {
	signing, signingErr := env.Read(w.signingSecret)
	authorization, authorizationErr := env.Read(w.authorization)
	path, pathErr := env.Read(w.path)
	query, queryErr := env.Read(w.query)
	transport, tlsErr := env.Transport(w.tls, w.concurrency)
	if err := cmp.Or(signingErr, authorizationErr, pathErr, queryErr, tlsErr); err != nil {
		return nil, err
	}
	if strings.ContainsAny(query, " \t\r\n#") {
		return nil, fmt.Errorf("secret %q is not a URL's query, such as token=abc", w.query)
	}
	e := &endpoint{transport: transport, url: w.url, timeout: w.timeout, authorization: authorization, secrets: []string{signing, authorization, path, query}}
	e.url.RawQuery = query
	if path != "" {
		parsed, err := url.ParseRequestURI(path)
		if err != nil || !strings.HasPrefix(path, "/") || strings.ContainsAny(path, " ?#") {
			return nil, fmt.Errorf("secret %q is not a URL's path, such as /hooks/abc", w.path)
		}
		e.url.Path, e.url.RawPath = parsed.Path, parsed.RawPath
	}
	for secret := range strings.FieldsSeq(signing) {
		key, err := base64.StdEncoding.DecodeString(strings.TrimPrefix(secret, "whsec_"))
		if err != nil || len(key) < minKeyBytes {
			return nil, fmt.Errorf("secret %q is not whsec_ and the base64 of at least %d bytes; try: echo whsec_$(openssl rand -base64 32)",
				w.signingSecret, minKeyBytes)
		}
		e.keys = append(e.keys, key)
	}
	return e, nil
}

func (e *endpoint) close() { e.transport.CloseIdleConnections() }

func newMessageID() string { return "msg_" + rand.Text() }

// post tries once. After an error, retryAfter is how long the receiver asked to be left alone.
func (e *endpoint) post(ctx context.Context, b *batch) (retryAfter time.Duration, _ error) {
	ctx, cancel := context.WithTimeoutCause(ctx, e.timeout, fmt.Errorf("%w within %s", errTimeout, e.timeout))
	defer cancel()
	// A receiver may answer and hang up before it has read the body. The write's error must not hide that answer.
	traced := httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(wrote httptrace.WroteRequestInfo) {
		if wrote.Err != nil {
			wait.Sleep(ctx, earlyAnswerWait)
		}
	}})
	request, err := http.NewRequestWithContext(traced, http.MethodPost, e.url.String(), bytes.NewReader(b.body))
	if err != nil {
		return 0, errors.Unwrap(err) // The wrapper quotes the URL, with its secret path and query.
	}
	request.Header = e.headers(b.id, b.body)
	response, err := e.transport.RoundTrip(request)
	if err != nil {
		return 0, fmt.Errorf("POST to %s: %w", e.url.Host, cmp.Or(context.Cause(ctx), err))
	}
	reply, _ := io.ReadAll(io.LimitReader(response.Body, maxReplyBytes))
	_ = response.Body.Close()
	if response.StatusCode/100 == 2 {
		return 0, nil
	}
	e.transport.CloseIdleConnections() // They may lead to a receiver that a balancer or DNS has since replaced.
	words := e.quotable(reply)
	if err = e.judge(response.StatusCode, words); b.rows > 0 && words != "" {
		err = withhold(e.judge(response.StatusCode, ""), err)
	}
	return parseRetryAfter(response.Header.Get("Retry-After"), time.Now()), err
}

// errTimeout also stands for the timeout of a gateway before the receiver.
var errTimeout = errors.New("no answer")

// throttled is an answer that smaller batches would only bring more often.
type throttled struct{ error }

// refusal is an answer that finds fault with the body.
type refusal struct {
	code int
	text string
}

func (r refusal) Error() string { return r.text }

func (e *endpoint) judge(code int, words string) error {
	answer := fmt.Sprintf("%s answered %d %s", e.url.Host, code, http.StatusText(code))
	if words != "" {
		answer += fmt.Sprintf(": %q", words)
	}
	switch {
	case code/100 == 3:
		return fmt.Errorf("%s, and redirects are not followed", answer)
	case code == http.StatusGone:
		return destination.Permanentf("%s", answer)
	case code == http.StatusBadRequest || code == http.StatusRequestEntityTooLarge || code == http.StatusUnprocessableEntity:
		return refusal{code, answer}
	case code == http.StatusTooManyRequests:
		return throttled{errors.New(answer)}
	case code == http.StatusRequestTimeout || code == http.StatusGatewayTimeout:
		return fmt.Errorf("%s: %w in time", answer, errTimeout)
	}
	return errors.New(answer)
}

func (e *endpoint) headers(id string, body []byte) http.Header {
	now := strconv.FormatInt(time.Now().Unix(), 10)
	header := http.Header{
		"Content-Type": {"application/json"}, "User-Agent": {"fairfeed/" + version.String()},
		"Webhook-Id": {id}, "Webhook-Timestamp": {now},
	}
	if e.authorization != "" {
		header.Set("Authorization", e.authorization)
	}
	var signatures []string
	for _, key := range e.keys {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(id + "." + now + "."))
		mac.Write(body)
		signatures = append(signatures, "v1,"+base64.StdEncoding.EncodeToString(mac.Sum(nil)))
	}
	if len(signatures) > 0 {
		header.Set("Webhook-Signature", strings.Join(signatures, " "))
	}
	return header
}

// parseRetryAfter reads seconds or a date. Anything else is 0.
func parseRetryAfter(header string, now time.Time) time.Duration {
	if seconds, err := strconv.ParseUint(header, 10, 32); err == nil {
		return min(time.Duration(seconds)*time.Second, maxRetryAfter)
	}
	if date, err := http.ParseTime(header); err == nil {
		return min(max(date.Sub(now), 0), maxRetryAfter)
	}
	return 0
}
