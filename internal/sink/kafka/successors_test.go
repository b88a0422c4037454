package kafka

import (
	"testing"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func underAnotherName(part *destination.Part) { part.Name = "another" }

func TestNamesAloneGiveNobodyATopicOfTheFirstFormat(t *testing.T) {
	f := newFixture(t)
	namesake := f.openAt(2, "{table}?")
	f.writeFirstRegister("protocol=canal-json", 5, "t", "VARCHAR", f.openAt(1, "{table}?").part.ID)
	sinktest.Stops(t, namesake.list(newDefinition(7, "t")), "give this sink other topics")
	namesake = f.openAt(2, "new_{table}?")
	must(t, namesake.list(newDefinition(7, "t")), namesake.deliver(edit(7, 1, "", "2=b")))
	f.expectMessages("new_t", "INSERT t 2=b")
}

func TestAnothersTopicForEventsIsLeftAloneUntilItGetsATable(t *testing.T) {
	f, catalog := newFixture(t), new(debts)
	w := f.openTables("{table}?readers=events", withID(9), underAnotherName)
	must(t, w.list(newDefinition(5, "clicks"), newDefinition(6, "u")), w.deliver(edit(5, 1, "", "1=a"), edit(6, 1, "", "1=b")))
	must(t, w.replace(newDefinition(6, "u"), nil))
	f.expireBelow("clicks", 1)

	w = f.openTables("{table}?", withID(10), catalog.keep)
	must(t, w.list(newDefinition(7, "t")))
	f.expectMessages("u", "INSERT u 1=b")
	must(t, w.replace(nil, newDefinition(8, "u")), w.deliver(edit(8, 1, "", "2=c")), w.list(newDefinition(7, "t"), newDefinition(8, "u")))
	f.expectMessages("u", "INSERT u 1=b", "DELETE u 1=", "INSERT u 2=c")
	catalog.expect(t)
	sinktest.Stops(t, w.replace(nil, newDefinition(11, "clicks")), "retention has dropped records from topic "+f.prefix+"clicks")
}

func TestATwinStoreIsRefusedATopicOfTheFirstFormat(t *testing.T) {
	f := newFixture(t)
	twin := f.openAt(2, "{table}?")
	f.writeFirstRegister("protocol=canal-json", 5, "t", "VARCHAR", f.openAt(1, "{table}?").part.ID)
	sinktest.Stops(t, twin.list(newDefinition(5, "t")), "delete that one if nobody needs it")
	must(t, f.deleteTopic("t"))
	twin = f.openAt(2, "{table}?")
	must(t, twin.list(newDefinition(5, "t")), twin.deliver(edit(5, 1, "", "2=b")))
	must(t, twin.list(newDefinition(5, "t")), twin.replace(newDefinition(5, "t"), nil))
	f.expectMessages("t", "INSERT t 2=b", "DELETE t 2=b")
}
