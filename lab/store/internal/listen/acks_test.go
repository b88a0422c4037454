package listen

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"
	"testing/iotest"

	"golang.org/x/net/http2"
)

type recordingConn struct {
	net.Conn
	written bytes.Buffer
	sent    io.Reader
}

func (c *recordingConn) Read(p []byte) (int, error) { return c.sent.Read(p) }

func (c *recordingConn) Write(p []byte) (int, error) { return c.written.Write(p) }

func TestSettingsAreAcknowledgedOnlyWithTheNextWrite(t *testing.T) {
	socket := &recordingConn{}
	conn, frame := holdAcks(socket), slices.Concat(ackFrame, []byte("frame"))
	for _, p := range [][]byte{ackFrame, bytes.Repeat(ackFrame, 2), frame} {
		if socket.written.Len() > 0 {
			t.Fatal("an acknowledgement went alone")
		}
		if n, err := conn.Write(p); n != len(p) || err != nil {
			t.Fatal(n, err)
		}
	}
	if want := slices.Concat(bytes.Repeat(ackFrame, 3), frame); !bytes.Equal(socket.written.Bytes(), want) {
		t.Errorf("wrote %q, want %q", socket.written.Bytes(), want)
	}
}

func TestAChangeOfTheWindowIsAcknowledgedAtOnce(t *testing.T) {
	for _, settings := range [][]http2.Setting{nil, {{ID: http2.SettingInitialWindowSize}}} {
		sent := bytes.NewBufferString(http2.ClientPreface)
		framer := http2.NewFramer(sent, nil)
		_ = framer.WriteData(1, false, []byte{0, 0, 6, 4, 0, 0, 0, 0, 0}) // It only looks like settings.
		_ = framer.WriteSettings(settings...)
		socket := &recordingConn{sent: iotest.HalfReader(sent)}
		conn := holdAcks(socket)
		_, _ = io.CopyBuffer(struct{ io.Writer }{io.Discard}, conn, make([]byte, 14))
		_, _ = conn.Write(ackFrame)
		if acknowledged := socket.written.Len() > 0; acknowledged != (settings != nil) {
			t.Errorf("the settings %v are acknowledged: %t", settings, acknowledged)
		}
	}
}
