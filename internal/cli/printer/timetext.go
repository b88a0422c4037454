package printer

import (
	"strconv"

	"github.com/fairfeed/fairfeed/internal/cli/notation"
	"github.com/fairfeed/fairfeed/internal/model/tso"
)

// timeText is the text of the latest timestamp. Formatting a date costs as much as
// the rest of a row, so within a second only the milliseconds are rewritten.
type timeText struct {
	ts            uint64
	second        int64
	raw, readable []byte
}

func (s *timeText) set(ts uint64) {
	if ts == s.ts && s.raw != nil {
		return
	}
	at := tso.Time(ts)
	if at.Unix() != s.second || s.raw == nil {
		s.second, s.readable = at.Unix(), at.UTC().AppendFormat(s.readable[:0], notation.TimeLayout)
	}
	ms, digits := at.Nanosecond()/1e6, s.readable[len(s.readable)-len("000Z"):]
	digits[0], digits[1], digits[2] = '0'+byte(ms/100), '0'+byte(ms/10%10), '0'+byte(ms%10)
	s.ts, s.raw = ts, strconv.AppendUint(s.raw[:0], ts, 10)
}
