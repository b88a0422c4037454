package size

import "testing"

func TestADecimalCommaIsRefused(t *testing.T) {
	for text, want := range map[string]uint64{"1.5GiB": 3 << 29, "1,024 MiB": 1 << 30, "1,000,000": 1e6, "1,5GiB": 0, "0,500GiB": 0, "1,2500GiB": 0, "2,GiB": 0} {
		if got, err := Parse(text); got != want || (err != nil) != (want == 0) {
			t.Errorf("%s is %d bytes, want %d: %v", text, got, want, err)
		}
	}
}
