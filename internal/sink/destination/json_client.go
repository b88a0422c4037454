package destination

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"time"
)

// JSONClient calls a server's HTTP API. It follows no redirect. It is safe for concurrent use, once Base and Header are set.
type JSONClient struct {
	// Base comes before each path.
	Base   string
	Header http.Header

	transport *http.Transport
	timeout   time.Duration
}

// StatusError is an answer other than 2xx.
type StatusError struct {
	Code int
	// Body is only its start. Error leaves it out if it echoes the request's credentials.
	Body   string
	echoes bool
}

func (e StatusError) Error() string {
	if e.echoes {
		e.Body = echoNote
	}
	return fmt.Sprintf("%d %s: %.300s", e.Code, http.StatusText(e.Code), e.Body)
}

// NewJSONClient returns one that keeps up to conns connections, and gives each call the timeout.
func (e Environment) NewJSONClient(base string, files TLS, conns int, timeout time.Duration) (*JSONClient, error) {
	transport, err := e.Transport(files, conns)
	return &JSONClient{Base: base, Header: http.Header{"Content-Type": {"application/json"}}, transport: transport, timeout: timeout}, err
}

// Call sends a request of bytes as it is, and any other as JSON. Either request or response may be nil.
// A response that is a func(io.Reader) error reads the answer itself, and the timeout is then for each read.
func (c *JSONClient) Call(ctx context.Context, method, path string, request, response any) error {
	if err := c.call(ctx, method, path, request, response); err != nil {
		return fmt.Errorf("%s %.300s: %w", method, c.Base+path, err)
	}
	return nil
}

func (c *JSONClient) call(ctx context.Context, method, path string, request, response any) (err error) {
	body, isBytes := request.([]byte)
	if !isBytes && request != nil {
		if body, err = json.Marshal(request); err != nil {
			return err
		}
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	deadline := time.AfterFunc(c.timeout, func() { cancel(context.DeadlineExceeded) })
	defer deadline.Stop()
	sent, err := http.NewRequestWithContext(ctx, method, c.Base+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	sent.Header = c.Header
	answer, err := c.transport.RoundTrip(sent)
	if err != nil {
		return err
	}
	defer answer.Body.Close()
	if answer.StatusCode/100 != 2 {
		start, _ := io.ReadAll(io.LimitReader(answer.Body, maxErrorBytes))
		return StatusError{answer.StatusCode, string(start), Echoes(string(start), credentialsOf(sent))}
	}
	if read, streams := response.(func(io.Reader) error); streams {
		deadline.Stop()
		return read(watchedBody{answer.Body, deadline, c.timeout})
	}
	if body, err = io.ReadAll(answer.Body); err != nil || response == nil {
		return err
	}
	return json.Unmarshal(body, response)
}

// watchedBody runs a deadline only while it waits for the server.
type watchedBody struct {
	body     io.Reader
	deadline *time.Timer
	timeout  time.Duration
}

func (b watchedBody) Read(p []byte) (int, error) {
	b.deadline.Reset(b.timeout)
	defer b.deadline.Stop()
	return b.body.Read(p)
}

// Close ends its connections.
func (c *JSONClient) Close() { c.transport.CloseIdleConnections() }
