package kafkaserver

import (
	"os"
	"testing"

	"github.com/twmb/franz-go/pkg/kgo"
)

func TestARecordOutlivesTheKillOfItsBroker(t *testing.T) {
	cluster := StartFor(t, Config{Passwords: map[string]string{"feed": "secret"}})
	client, err := cluster.Client(kgo.AllowAutoTopicCreation(), kgo.ConsumeTopics("kept"))
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if err := client.ProduceSync(t.Context(), &kgo.Record{Topic: "kept", Value: []byte("value")}).FirstErr(); err != nil {
		t.Fatal(err)
	}
	cluster.Kill(0)
	if err := cluster.Restart(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
	reader, err := cluster.Client(kgo.ConsumeTopics("kept"))
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	if records := reader.PollFetches(t.Context()).Records(); len(records) != 1 || string(records[0].Value) != "value" {
		t.Fatalf("the topic has %v", records)
	}
}

func TestABrokerKeepsToItsFolder(t *testing.T) {
	t.Run("whose name has a comma, as this test's does", func(t *testing.T) {
		if _, err := os.Stat(StartFor(t, Config{}).path(0, "data")); err != nil {
			t.Fatal(err)
		}
	})
}
