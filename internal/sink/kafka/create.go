package kafka

import (
	"errors"
	"fmt"
	"log/slog"
	"math"
	"slices"
	"strconv"
	"time"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"
)

const (
	day = 24 * time.Hour
	// defaultRetention and leastDeleteRetention are Kafka's defaults.
	defaultRetention     = 7 * day
	leastDeleteRetention = day
	mostDeleteRetention  = 100 * 365 * day
	// A controller takes 10,000 entries for one request: one for each topic, each setting and each partition.
	entriesPerRequest, entriesPerTopic = 10_000, 4
)

// deleteRetentions are tried in turn, since managed brokers set a limit and do not tell it. A reader who is further behind misses
// deletes. But Kafka keeps the marker of each transaction for as long, and every new reader must pass those.
var deleteRetentions = []time.Duration{90 * day, 30 * day, 7 * day, leastDeleteRetention}

func (w *writer) createAll(admin *kadm.Client, names []string) error {
	switch {
	case w.part.Tables && names[0] == w.topic:
		return w.create(admin, 1, map[string]*string{"cleanup.policy": new("compact")}, names)
	case !w.part.Tables && !w.encoding.Debezium:
		return w.create(admin, w.partitions, nil, names)
	}
	// Readers of these take no notices, so a clear reaches only the keys that the topic still has.
	settings := map[string]*string{"cleanup.policy": new("compact"), "min.compaction.lag.ms": new(w.compactionLag(admin, names[0]))}
	retentions := deleteRetentions
	if w.askedRetention != 0 {
		retentions = []time.Duration{w.askedRetention}
	}
	var refusal error
	for _, retention := range retentions {
		settings["delete.retention.ms"] = new(fmt.Sprint(retention.Milliseconds()))
		err := w.create(admin, w.partitions, settings, names)
		if err == nil && refusal != nil {
			slog.Warn("the brokers refused a longer delete.retention.ms, so a reader who is further behind than this misses deletes",
				"subscription", w.part.Name, "topic", names[0], "retention", retention, "refusal", refusal)
		}
		if refusal = err; !errors.Is(err, kerr.PolicyViolation) && !errors.Is(err, kerr.InvalidConfig) {
			break
		}
	}
	return refusal
}

func (w *writer) create(admin *kadm.Client, partitions int, settings map[string]*string, names []string) error {
	for some := range slices.Chunk(names, max(entriesPerRequest/(partitions+entriesPerTopic), 1)) {
		all, err := admin.CreateTopics(w.ctx, int32(partitions), int16(w.replicas), settings, some...)
		if err != nil {
			return err
		}
		for _, created := range all.Sorted() {
			if created.Err != nil && !errors.Is(created.Err, kerr.TopicAlreadyExists) {
				err := fmt.Errorf("creating %s: %w %s", created.Topic, created.Err, created.ErrMessage)
				if errors.Is(err, kerr.InvalidTopicException) {
					return refusedName{err, created.Topic}
				}
				return err
			}
		}
		w.deadline.Reset(w.timeout)
	}
	return nil
}

// compactionLag keeps every record for as long as the brokers' retention would have, if they allow that.
func (w *writer) compactionLag(admin *kadm.Client, topic string) string {
	// Whatever fails here fails again when the topic is created.
	tried, _ := admin.ValidateCreateTopics(w.ctx, int32(w.partitions), int16(w.replicas), nil, topic)
	millis := func(name string, fallback int64) int64 {
		setting := tried[topic].Configs[name]
		switch value, err := strconv.ParseInt(setting.MaybeValue(), 10, 64); {
		case err != nil:
			return fallback
		case value < 0:
			return math.MaxInt64
		default:
			return value
		}
	}
	if len(tried[topic].Configs) > 0 {
		return fmt.Sprint(min(millis("retention.ms", defaultRetention.Milliseconds()), millis("max.compaction.lag.ms", math.MaxInt64)))
	}
	// The user may not see the brokers' settings, so only a refusal shows their bound.
	for _, lag := range []time.Duration{defaultRetention, day, time.Hour, time.Minute} {
		settings := map[string]*string{"cleanup.policy": new("compact"), "min.compaction.lag.ms": new(fmt.Sprint(lag.Milliseconds()))}
		tried, _ = admin.ValidateCreateTopics(w.ctx, int32(w.partitions), int16(w.replicas), settings, topic)
		if !errors.Is(tried[topic].Err, kerr.InvalidConfig) {
			return *settings["min.compaction.lag.ms"]
		}
	}
	return "0"
}
