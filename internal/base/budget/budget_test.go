package budget

import "testing"

func TestLimit(t *testing.T) {
	b := New(10)
	if !b.TryTake(6) || b.TryTake(5) || !b.TryTake(4) || b.Used() != 10 {
		t.Fatalf("after taking 6, being refused 5 and taking 4, %d are used", b.Used())
	}
	b.Add(3)
	if b.Free() != -3 || b.TryTake(1) {
		t.Fatalf("3 past the limit, %d are free", b.Free())
	}
	b.Add(-13)
	if b.Free() != 10 {
		t.Fatalf("with everything returned, %d are free", b.Free())
	}
}
