package kafka

import (
	"errors"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/sinktest"
)

func underAnotherName(part *destination.Part) { part.Name = "another" }

func TestANamesakeTakesOverATopicOfTheFirstFormatAfterATruncation(t *testing.T) {
	f := newFixture(t)
	stranger, heir := f.openTables("{table}?", withID(60), underAnotherName), f.openTables("{table}?", withID(61))
	for id, name := range map[int64]string{5: "t", 6: "u"} {
		f.writeFirstRegister("protocol=canal-json", id, name, "VARCHAR", 50)
		value := `{"id":0,"database":"shop","table":"t","pkNames":["id"],"isDdl":false,"type":"INSERT","es":0,"ts":1,"sql":"",` +
			`"sqlType":{"id":12,"v":2005},"mysqlType":{"id":"varchar","v":"text"},"old":null,"data":[{"id":"1","v":"a"}]}`
		headers := []kgo.RecordHeader{{Key: opHeader, Value: []byte("put")}, {Key: keyBytesHeader, Value: rowKey(id, 1)}, {Key: writtenAsHeader, Value: heir.writtenAs}}
		must(t, f.client().ProduceSync(t.Context(), &kgo.Record{Topic: name, Key: []byte(`{"database":"shop","table":"t","key":{"id":"1"}}`), Value: []byte(value), Headers: headers}).FirstErr())
	}
	sinktest.Stops(t, stranger.list(newDefinition(7, "t")), "again under that name")
	sinktest.Stops(t, heir.list(newDefinition(4, "t")), "may be another store's")
	heir = f.openTables("{table}?", withID(61))
	must(t, heir.list(newDefinition(7, "t")), heir.deliver(edit(7, 1, "", "2=b")))
	f.expectMessages("t", "INSERT t 1=a", "DELETE t 1=a", "INSERT t 2=b")

	// One that has been running may have done so beside the other.
	sinktest.Stops(t, heir.list(newDefinition(7, "t"), newDefinition(8, "u")), "again under that name")
	f.expectMessages("u", "INSERT t 1=a")
	must(t, f.openTables("{table}?", withID(62)).list(newDefinition(7, "t"), newDefinition(8, "u")))
	f.expectMessages("u", "INSERT t 1=a", "DELETE t 1=a")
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
	f.expectMessages("u", "INSERT u 1=b", "DELETE u 1=b", "INSERT u 2=c")
	catalog.expect(t)
	sinktest.Stops(t, w.replace(nil, newDefinition(11, "clicks")), "retention has dropped records from topic clicks")
}

func TestATwinStoreIsRefusedATopicOfTheFirstFormat(t *testing.T) {
	f := newFixture(t)
	twin := f.openAt(2, "{table}?")
	f.writeFirstRegister("protocol=canal-json", 5, "t", "VARCHAR", f.openAt(1, "{table}?").part.ID)
	wrong := errors.New("the second store has taken the first one's topic")
	if err := twin.list(newDefinition(7, "t")); err != nil {
		sinktest.Stops(t, err, "another store")
		wrong = nil
	}
	testtool.KnownIssue(t, "twin-store-inherits-old-topic", wrong)
}
