package destination

import (
	"slices"
	"testing"
)

func TestSiftingFindsEveryRefusedRowWithLittleWork(t *testing.T) {
	const rows = 10_000
	for _, apart := range []int{1, 2, 7, 100, 3333, rows} {
		owed := make([]bool, rows)
		for i := apart - 1; i < rows; i += apart {
			owed[i] = true
		}
		var s Sifter
		found, tried := 0, 0
		for len(owed) > 0 {
			n := s.Limit(len(owed))
			switch tried += n; {
			case !slices.Contains(owed[:n], true):
				s.Taken(n)
				owed = owed[n:]
			case s.Refused(n):
				owed, found = owed[1:], found+1
			}
		}
		if found != rows/apart || tried > 5*rows {
			t.Errorf("of rows that are %d apart, %d were found after trying %d", apart, found, tried)
		}
	}
}
