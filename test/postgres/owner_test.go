package postgres

import (
	"context"
	"errors"
	"testing"

	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

const sinkHasWritten = "SELECT '' FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE 'fairfeed %' AND backend_xid IS NOT NULL"

func TestAFormerOwnerCannotWrite(t *testing.T) {
	db := newDatabase(t)
	former := db.open(asText, sinktest.Part(1))
	sinktest.Must(t, commit(former, 1, "a=1"))
	// It loses the name by which its successor would end its connection, so only the stored session stands in its way.
	db.exec("UPDATE orders_ff_parts SET session = 100")
	db.open(asText, sinktest.Part(2))
	sinktest.Fails(t, commit(former, 2, "a=stale"), "another owner")
	db.expectRows("a=1")
	db.expectWatermarks("1")
}

func TestAnOwnerThatFreezesInATransactionHoldsNobodyUp(t *testing.T) {
	db := newDatabase(t)
	frozen := db.open(asText, sinktest.Part(1))
	sinktest.Must(t, frozen.Write(sinktest.Changes(manyPuts()...)))
	db.await(sinkHasWritten)
	sinktest.Must(t, commit(db.open(asText, sinktest.Part(2)), 2, "many/00000=new"))
	if frozen.Flush(at(1)) == nil {
		t.Error("the former owner committed")
	}
	db.expectRows("many/00000=new")
}

func TestAFormerOwnerThatOpensLateDisplacesNobody(t *testing.T) {
	db := newDatabase(t)
	owner := db.open(asText, sinktest.Part(2))
	late := sinktest.Part(1)
	late.Confirm = func(context.Context) error { return errors.New("taken over") }
	sinktest.Fails(t, db.openError(late), "taken over")
	sinktest.Must(t, commit(owner, 1, "a=1"))
}

func TestPartsWriteSideBySideUntilTheKeysAreDividedAnew(t *testing.T) {
	db := newDatabase(t)
	first := db.open(asText, partOf(0, 2, 1))
	sinktest.Must(t, commit(first, 20, "a=1"))
	db.expectWatermarks("20", "0")
	second := db.open(asText, partOf(1, 2, 1))
	sinktest.Must(t, commit(second, 10, "b=1"), second.Write(sinktest.Changes(manyPuts()...)))
	db.await(sinkHasWritten)
	sinktest.Must(t, commit(first, 30, "a=2"))
	db.expectWatermarks("30", "10")

	only := db.open(asText, partOf(0, 1, 2))
	if only.Last().ResumeTS != 10 {
		t.Errorf("the new part found %+v, and not the slowest of the old", only.Last())
	}
	db.expectWatermarks("0")
	if second.Flush(at(40)) == nil || commit(first, 40, "a=stale") == nil {
		t.Error("an old part committed")
	}
	sinktest.Must(t, commit(only, 50, "b=2"))
	db.expectRows("a=2", "b=2")
	db.expectWatermarks("50")
}
