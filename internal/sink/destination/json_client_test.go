package destination

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyTheServersSilenceEndsAStreamedAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer far.Close()
		go func() {
			_, _ = http.ReadRequest(bufio.NewReader(far))
			_, _ = io.WriteString(far, "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\n")
			for range 3 {
				_, _ = io.WriteString(far, "x")
			}
		}()
		dial := func(context.Context, string, string) (net.Conn, error) { return near, nil }
		client := &JSONClient{Base: "http://server/", Header: http.Header{}, transport: &http.Transport{DialContext: dial}, timeout: time.Second}
		read := 0
		err := client.Call(t.Context(), http.MethodGet, "page", nil, func(answer io.Reader) error {
			for ; ; read++ {
				time.Sleep(time.Minute)
				if _, err := answer.Read(make([]byte, 1)); err != nil {
					return err
				}
			}
		})
		if read != 3 || !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("a slow reader got %d of 3 bytes, and then %v", read, err)
		}
	})
}
