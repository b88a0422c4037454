package notation

import (
	"bytes"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

func TestKeysPrintSafely(t *testing.T) {
	for raw, want := range map[string]string{
		"user/1":        "user/1",
		"café 東京":       "café 東京",
		"a\tb\n\\":      `a\x09b\x0a\\`,
		"\x1b[2J":       `\x1b[2J`,
		"\u009b\u202eé": `\xc2\x9b\xe2\x80\xaeé`,
		"é\xff":         `\xc3\xa9\xff`,
		"hex:00":        `\x68ex:00`,
	} {
		if got := Key([]byte(raw)); got != want {
			t.Errorf("Key(%q) = %s, want %s", raw, got, want)
		}
	}
}

func TestRangesRoundTrip(t *testing.T) {
	pieces := rapid.SliceOf(rapid.SampledFrom([]string{".", "..", `\`, "x", "41", "hex:", "é", "\xff", "\x00", "\u202e"}))
	rapid.Check(t, func(t *rapid.T) {
		want := &fairfeedv1.KeyRange{
			Start: []byte(strings.Join(pieces.Draw(t, "start"), "")),
			End:   []byte(strings.Join(pieces.Draw(t, "end"), "")),
		}
		got, err := ParseRange(Range(want))
		if err != nil || !bytes.Equal(got.Start, want.Start) || !bytes.Equal(got.End, want.End) {
			t.Fatalf("%v printed as %s, which reads as %v, %v", want, Range(want), got, err)
		}
	})
}

func TestUnclearRangesAreRefused(t *testing.T) {
	for _, text := range []string{"", "a", "a...b", "a..b..c", `a\n..b`, `a..b\`, `a..\x4`, `\xzz..`, "hex:1..", "..hex:zz"} {
		if r, err := ParseRange(text); err == nil {
			t.Errorf("ParseRange(%q) = %v, want an error", text, r)
		}
	}
}

func TestParseTime(t *testing.T) {
	now := time.Date(2026, 3, 1, 12, 0, 0, 0, time.UTC)
	want := tso.FromTime(now.Add(-90 * time.Minute))
	for _, text := range []string{"1h30m", "-90m", "90m ago", "2026-03-01T10:30:00Z", "2026-03-01 11:30:00.000+01:00", "464613801984000000"} {
		if got, err := ParseTime(text, now); got != want || err != nil {
			t.Errorf("ParseTime(%q) = %d, %v; want %d", text, got, err, want)
		}
	}
	for _, text := range []string{"", "0", "1772361000", "1772361000000", "+5m", "2026-03-01", "2026-03-01T10:30:00", "9999-01-01T00:00:00Z", "999999h"} {
		if got, err := ParseTime(text, now); err == nil {
			t.Errorf("ParseTime(%q) = %d, want an error", text, got)
		}
	}
}
