package sinks

import (
	"testing"

	"github.com/twmb/franz-go/pkg/kadm"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func TestARequestIsRefusedIfItsClearWouldStopTheSink(t *testing.T) {
	r, kafka := startTopics(t)
	const remedy = "readers=events"
	uri := kafka.uri("aged", "protocol=debezium")
	r.put("aged/1", "v")
	r.create("aged", uri)
	r.create("other", kafka.uri("other", "protocol=debezium"))
	r.awaitDelivery("aged", "other")
	// A broker drops no records of a topic that is only compacted.
	policy := []kadm.AlterConfig{{Name: "cleanup.policy", Value: new("compact,delete")}}
	must(kafka.admin.AlterTopicConfigs(r.Context(), policy, "aged"))
	r.await("the records to be dropped", func() bool {
		ends := must(kafka.admin.ListEndOffsets(r.Context(), "aged")).Offsets()
		return must(kafka.admin.DeleteRecords(r.Context(), ends)).Error() == nil
	})

	r.fails(remedy, "subscription", "create", "new", "--prefix", "new/", "--sink", uri)
	r.fails(remedy, "subscription", "update", "other", "--sink", uri)
	r.fails(remedy, "subscription", "change", "aged", "--add-prefix", "added/")
	r.fails(remedy, "subscription", "change", "aged", "--rescan-prefix", "aged/", "--force")
	r.fails(remedy, "subscription", "change", "aged", "--remove-prefix", "aged/1", "--force")
	r.fails(remedy, "subscription", "change", "aged", "--parts", "2", "--force")
	r.fails(remedy, "subscription", "seek", "aged", "--to", "now", "--snapshot", "--force")

	// These clear nothing.
	r.run("subscription", "change", "aged", "--parts", "2", "--changes-only", "--force")
	r.awaitDelivery("aged")
	r.run("subscription", "seek", "aged", "--to", "now", "--force")
	r.awaitDelivery("aged", "other")

	// While the brokers are down, only the sink can tell.
	restart := kafka.fail()
	r.run("subscription", "change", "aged", "--add-prefix", "unchecked/")
	restart()
	r.awaitReason("aged", fairfeedv1.Subscription_FAILED, remedy)

	r.run("subscription", "update", "aged", "--sink", uri+"&"+remedy)
	r.run("subscription", "change", "aged", "--add-prefix", "scanned/")
	r.awaitDelivery("aged")
}
