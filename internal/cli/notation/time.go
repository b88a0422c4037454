package notation

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// TimeLayout is RFC 3339 at the precision of a timestamp.
const TimeLayout = "2006-01-02T15:04:05.000Z07:00"

// A time outside these years is a slip, such as Unix seconds given for a timestamp.
const firstYear, lastYear = 2000, 2500

var (
	// clockTime takes apart a date and time as RFC 3339, SQL clients and Go write them.
	clockTime = regexp.MustCompile(`(?i)^(\d{4}-\d\d-\d\d)[T ](\d\d:\d\d)(:\d\d(?:\.\d+)?)? ?(?:(Z|UTC|GMT)|([+-]\d\d):?(\d\d)?(?: [A-Z]+)?)?$`)
	// days begins a duration. time.ParseDuration has no such unit.
	days = regexp.MustCompile(`^(\d{1,5}(?:\.\d+)?)d(\d.*)?$`)

	unixUnits = []struct {
		name   string
		length time.Duration
	}{{"seconds", time.Second}, {"milliseconds", time.Millisecond}, {"microseconds", time.Microsecond}, {"nanoseconds", time.Nanosecond}}
)

// ParseTime reads a raw timestamp, a date and time with its zone, or a duration before now: 10m, -10m or "1d ago".
func ParseTime(text string, now time.Time) (uint64, error) {
	number, err := strconv.ParseUint(text, 10, 64)
	if err == nil {
		return number, checkRaw(number)
	}
	var at time.Time
	if fields := clockTime.FindStringSubmatch(text); fields != nil {
		at, err = parseClockTime(fields)
	} else {
		at, err = parseAgo(text, now)
	}
	switch {
	case err != nil:
		return 0, err
	case !plausible(at):
		return 0, errors.New("the store has no timestamps in the year " + strconv.Itoa(at.Year()))
	}
	return tso.FromTime(at), nil
}

// checkRaw refuses a number that is likelier a Unix time than a store timestamp.
func checkRaw(number uint64) error {
	literal := Time(number)
	for _, unit := range unixUnits {
		perSecond := uint64(time.Second / unit.length)
		at := time.Unix(int64(number/perSecond), int64(number%perSecond)*int64(unit.length))
		if plausible(at) {
			return fmt.Errorf("that looks like Unix %s: for that time, write %s. As a store timestamp (Unix milliseconds << 18) it is %s; if you mean that, write it so",
				unit.name, at.UTC().Format(TimeLayout), literal)
		}
	}
	if !plausible(tso.Time(number)) {
		return fmt.Errorf("as a store timestamp (Unix milliseconds << 18) that is %s; for a duration ago give its unit, as in 10m", literal)
	}
	return nil
}

func parseClockTime(fields []string) (time.Time, error) {
	date, minute, second, utc, zoneHours, zoneMinutes := fields[1], fields[2], fields[3], fields[4], fields[5], fields[6]
	if utc == "" && zoneHours == "" {
		return time.Time{}, errors.New("the time has no zone: add one, such as UTC or +0800")
	}
	return time.Parse(time.RFC3339, date+"T"+minute+cmp.Or(second, ":00")+cmp.Or(zoneHours, "+00")+":"+cmp.Or(zoneMinutes, "00"))
}

func parseAgo(text string, now time.Time) (time.Time, error) {
	duration, from := strings.TrimPrefix(strings.TrimSuffix(text, " ago"), "-"), now
	if fields := days.FindStringSubmatch(duration); fields != nil {
		count, _ := strconv.ParseFloat(fields[1], 64) // The pattern admits only numbers.
		duration, from = cmp.Or(fields[2], "0"), now.Add(-time.Duration(count*float64(24*time.Hour)))
	}
	ago, err := time.ParseDuration(duration)
	if err != nil || ago < 0 || strings.HasPrefix(duration, "+") {
		return time.Time{}, fmt.Errorf("give now, a duration ago (10m, 1d), a time with its zone (%s) or a raw timestamp", now.UTC().Format(time.RFC3339))
	}
	return from.Add(-ago), nil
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
