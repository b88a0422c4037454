package listen

import (
	"bytes"
	"net"
	"slices"
	"testing"
)

type recordingConn struct {
	net.Conn
	written bytes.Buffer
}

func (c *recordingConn) Write(p []byte) (int, error) { return c.written.Write(p) }

func TestSettingsAreAcknowledgedOnlyWithTheNextWrite(t *testing.T) {
	socket := &recordingConn{}
	conn, frame := &lateAcks{Conn: socket}, slices.Concat(settingsAck, []byte("frame"))
	for _, p := range [][]byte{settingsAck, bytes.Repeat(settingsAck, 2), frame} {
		if socket.written.Len() > 0 {
			t.Fatal("an acknowledgement went alone")
		}
		if n, err := conn.Write(p); n != len(p) || err != nil {
			t.Fatal(n, err)
		}
	}
	if want := slices.Concat(bytes.Repeat(settingsAck, 3), frame); !bytes.Equal(socket.written.Bytes(), want) {
		t.Errorf("wrote %q, want %q", socket.written.Bytes(), want)
	}
}
