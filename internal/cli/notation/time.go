package notation

import (
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// TimeLayout is RFC 3339 at the precision of a timestamp.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

// A time outside these years is a slip, such as Unix seconds given for a timestamp.
const firstYear, lastYear = 2000, 2500

// ParseTime reads a raw timestamp, an RFC 3339 time, or a duration before now: 10m, -10m or "10m ago".
func ParseTime(text string, now time.Time) (uint64, error) {
	if ts, err := strconv.ParseUint(text, 10, 64); err == nil {
		if !plausible(tso.Time(ts)) {
			return 0, fmt.Errorf("as a store timestamp (Unix milliseconds << 18) that is %s; give a time such as %s, or a duration such as 10m",
				Time(ts), now.UTC().Format(time.RFC3339))
		}
		return ts, nil
	}
	at, err := time.Parse(time.RFC3339, strings.Replace(text, " ", "T", 1))
	if err != nil {
		ago, err := time.ParseDuration(strings.TrimSuffix(text, " ago"))
		if err != nil || strings.HasPrefix(text, "+") {
			return 0, fmt.Errorf("give now, a duration ago (10m), a time with its zone (%s) or a raw timestamp", now.UTC().Format(time.RFC3339))
		}
		at = now.Add(-ago.Abs())
	}
	if !plausible(at) {
		return 0, errors.New("the store has no timestamps in the year " + strconv.Itoa(at.Year()))
	}
	return tso.FromTime(at), nil
}

func plausible(t time.Time) bool { return firstYear <= t.Year() && t.Year() <= lastYear }

// Time writes the time of ts, in UTC.
func Time(ts uint64) string { return tso.Time(ts).UTC().Format(TimeLayout) }

// Timestamp writes ts both readable and raw, or a dash if it is 0.
func Timestamp(ts uint64) string {
	if ts == 0 {
		return "-"
	}
	return fmt.Sprintf("%s (%d)", Time(ts), ts)
}

// Lag writes how far ts is behind now, or a dash if either is 0.
func Lag(now, ts uint64) string {
	if now == 0 || ts == 0 {
		return "-"
	}
	return Seconds(max(0, tso.Sub(now, ts).Seconds()))
}

// Seconds writes a length of time, to a tenth of a second if it is under a minute.
func Seconds(seconds float64) string {
	if seconds < 60 {
		return fmt.Sprintf("%.1fs", seconds)
	}
	return (time.Duration(seconds) * time.Second).String()
}
