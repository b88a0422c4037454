package jsontext

import "testing"

func TestDocumentsAreCanonicallyEqualOnlyIfTheyMeanTheSame(t *testing.T) {
	seen := map[string]string{}
	for _, same := range [][]string{
		{`{"a": 1, "bb": [true, null]}`, `{"bb":[true,null],"a":2,"a":1.0}`}, {`"é"`, `"\u00e9"`},
		{"1500", "1.5e3", "15E+2", "1500.00"}, {"150"}, {"-1500"}, {`"1500"`}, {"0.0015", "1.5e-3"}, {"0", "-0.0", "0e9"},
		{"9007199254740993"}, {"9007199254740992"}, {"[1,2]"}, {"[2,1]"}, {"[[1],2]"}, {"[1,2] x"},
	} {
		want := string(AppendCanonical(nil, []byte(same[0])))
		if other, taken := seen[want]; taken {
			t.Errorf("%s is taken for %s", same[0], other)
		}
		seen[want] = same[0]
		for _, text := range same {
			if got := AppendCanonical(nil, []byte(text)); string(got) != want {
				t.Errorf("%s gives %s, and %s gives %s", text, got, same[0], want)
			}
		}
	}
}
