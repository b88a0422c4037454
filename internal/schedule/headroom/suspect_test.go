package headroom

import (
	"testing"
	"time"
)

func TestTheSuspectIsWhatTheKernelHasSeen(t *testing.T) {
	for want, sockets := range map[string]*Sockets{
		"": {packets: 1000, resent: 1, slowHost: "a", slowAt: time.Now().Add(-time.Hour)},
		"it has to send 20% of its packets again":             {packets: 1000, resent: 200, slowHost: "a", slowAt: time.Now()},
		"its connections to a have lately carried too little": {slowHost: "a", slowAt: time.Now()},
	} {
		if got := New(Config{Sockets: sockets}).Suspect(); got != want {
			t.Errorf("it suspects %q, want %q", got, want)
		}
	}
}
