package memory

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
)

// connectionKey tells the gRPC server which connection a call of the JSON API is for.
const connectionKey = "fairfeed-connection"

func connOf(r *http.Request) *conn {
	return r.Context().Value(http.LocalAddrContextKey).(localAddr).conn
}

// Annotate returns the metadata that the JSON API must add to its call for r.
func Annotate(_ context.Context, r *http.Request) metadata.MD {
	return metadata.Pairs(connectionKey, strconv.FormatUint(connOf(r).id, 10))
}

// ServeJSON passes a request, which came through Listener, to the JSON API once
// there is room to decode it. If it returns an error, nothing has been written.
func (g *Guard) ServeJSON(api http.Handler, w http.ResponseWriter, r *http.Request) error {
	c := connOf(r)
	c.countJSONCall(1)
	defer c.countJSONCall(-1)
	defer c.writtenOut()
	from, leave := g.enter(r.Header.Get("Authorization"), c)
	defer leave()
	body, err := g.readJSON(&upload{ctx: r.Context(), conn: c, caller: from, limit: g.MaxRequestBytes()}, r)
	if err != nil {
		return err
	}
	r.Body = io.NopCloser(bytes.NewReader(body))
	api.ServeHTTP(responseWriter{w, c}, r)
	return nil
}

func (g *Guard) readJSON(u *upload, r *http.Request) ([]byte, error) {
	defer u.end()
	body, err := u.read(r.Body, r.ContentLength)
	if _, isStatus := status.FromError(err); !isStatus {
		return nil, fmt.Errorf("reading the request: %w", err)
	} else if err != nil {
		return nil, err
	}
	// Each element is an object, or else follows a comma.
	elements := max(bytes.Count(body, []byte("{")), bytes.Count(body, []byte(","))/2)
	done, err := g.promise(r.Context(), Size{Elements: int64(elements), Bytes: int64(len(body))}.times(jsonCost), 0)
	if err == nil {
		u.conn.work.add(done)
	}
	return body, err
}

func (c *conn) countJSONCall(change int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.jsonCalls += change
	c.settleLocked(func(*outgoing) bool { return c.jsonCalls == 0 })
}

// writtenOut ends what the JSON API was promised and charged for the lines that it has written.
func (c *conn) writtenOut() {
	c.work.end()
	c.mu.Lock()
	defer c.mu.Unlock()
	c.settleLocked(func(m *outgoing) bool { return m.taken })
}

type responseWriter struct {
	http.ResponseWriter
	conn *conn
}

func (w responseWriter) Write(p []byte) (int, error) {
	w.conn.send()
	defer w.conn.sent()
	return w.ResponseWriter.Write(p)
}

// FlushError follows each line of a stream.
func (w responseWriter) FlushError() error {
	w.conn.send()
	defer w.conn.sent()
	defer w.conn.writtenOut()
	return http.NewResponseController(w.ResponseWriter).Flush()
}
