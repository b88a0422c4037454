package refill

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"
)

// Each holds files open. A reader that gets none reads the store in key order.
func TestAShelfRefusesRefillsPastItsLimitUntilOneEnds(t *testing.T) {
	run(t, 1, plenty, func(f *fixture) {
		// Each begins before the last, so none can share.
		claim := func(n uint64) *Refill {
			return f.Claim(Reader{Subscription: n, Consumer: true}, order("b", "c", to-1-n))
		}
		var granted uint64
		for granted < 1000 && claim(granted) != nil {
			granted++
		}
		f.release(Reader{Consumer: true}, order("b", "c", to-1))
		time.Sleep(time.Second)
		if granted == 1000 || claim(granted) == nil {
			t.Errorf("after %d refills and a release, it gave no other", granted)
		}
	})
}

func TestPeeksLeavePlacesForConsumers(t *testing.T) {
	run(t, 1, plenty, func(f *fixture) {
		begins := to - 1
		for ; f.Claim(Reader{Subscription: begins}, order("b", "c", begins)) != nil; begins-- {
		}
		if f.Claim(Reader{Consumer: true}, order("b", "c", begins)) == nil {
			t.Error("the consumer got no refill")
		}
	})
}

func TestAPeekTakesNoDiskFromAConsumer(t *testing.T) {
	run(t, 1, debtBytes/4, func(f *fixture) {
		consumers := f.Claim(Reader{Consumer: true}, order("a", "b", from))
		<-consumers.Ready()
		before := consumers.To()
		<-f.Claim(Reader{}, order("b", "c", from)).Ready()
		if err := f.check(consumers); err != nil || consumers.To() != before {
			t.Errorf("the consumer's refill keeps up to %d after %d: %v", consumers.To(), before, err)
		}
	})
}

func TestOnlyTheLatestDebtorsOutlastTheirRefills(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shelf := NewShelf(Config{})
		go shelf.Run(t.Context())
		debtor := func(n uint64) Reader { return Reader{Subscription: n, Consumer: true} }
		for n := range uint64(maxDebtors + 1) {
			shelf.NoteDebt(debtor(n), Debt{UpTo: 7})
			time.Sleep(time.Microsecond)
		}
		shelf.NoteDebt(Reader{}, Debt{UpTo: 7})
		time.Sleep(2 * linger)
		if first, second, peek := shelf.Debt(debtor(0)).UpTo, shelf.Debt(debtor(1)).UpTo, shelf.Debt(Reader{}).UpTo; first != 0 || second != 7 || peek != 0 {
			t.Errorf("the first owes up to %d, the second to %d and a peek to %d", first, second, peek)
		}
	})
}

func TestOnlyLikeOrdersOfConsumersAreGathered(t *testing.T) {
	run(t, 1, plenty, func(f *fixture) {
		consumer, began := Reader{Consumer: true}, time.Now()
		all := f.Gather(consumer, order("a", "d", from+100), 10_000)
		larger := order("a", "z", from)
		larger.Lane.Owner++
		for name, other := range map[string]Order{"other keys": order("f", "h", from), "a short debt": order("a", "d", to-100), "a larger one": larger} {
			if f.Gather(consumer, other, 1) == all {
				t.Errorf("it took an order with %s", name)
			}
		}
		if f.Gather(Reader{}, order("a", "z", from), 1) != nil || f.Gather(consumer, order("c", "f", from), 1) != all {
			t.Error("it took a peek, or left out a consumer")
		}
		<-all.Done
		if want := order("a", "f", from); !slices.Equal(all.Ranges, want.Ranges) || all.From != from || time.Since(began) != time.Second {
			t.Errorf("after %v it covers %v from %d", time.Since(began), all.Ranges, all.From)
		}
		if f.Claim(consumer, order("a", "f", from)); f.Gather(consumer, order("b", "c", from), 10_000) != nil {
			t.Error("an order waits though a refill serves it")
		}
	})
}
