package kafka

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/twmb/franz-go/pkg/kadm"
	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// A topic with no id is marked by the time of its first record, which a check writes if nobody else has. Otherwise its mark is one of these.
const (
	markEmpty = "empty"
	// markExpired follows any mark, once retention or compaction has dropped the first record. No other follows it.
	markExpired = "expired"
)

var errMadeAgain = errors.New("it was deleted and made again")

// identify says which topic the writer has found.
func (w *writer) identify() (err error) {
	known := w.part.Identity
	w.identity = destination.Identity{
		Place: w.place(), Shape: w.shape(),
		Partitions: min(cmp.Or(known.Partitions, w.allPartitions), w.allPartitions), RecordKeys: known.RecordKeys,
	}
	if w.part.Tables {
		w.identity.Shape = w.protocol.Shape()
	}
	if !w.hasID() {
		w.foundMark, err = w.readMark()
		w.identity.Mark = w.markAfter(known.Mark)
	}
	return err
}

func (d *description) place() string {
	return fmt.Sprintf("topic %s (id %s) of cluster %s", d.name, d.topicID, d.cluster)
}

// markAfter returns known, unless the mark that was found shows another topic, or is the first worth keeping.
func (w *writer) markAfter(known string) string {
	if w.foundMark == markExpired && known != "" || w.foundMark == markEmpty && known == "" {
		return known
	}
	return w.foundMark
}

// confirmTopic fails unless the open transaction's records are in the topics that the writer has found,
// and follow all that those have confirmed. Older brokers take them for whichever topic has the name.
func (w *writer) confirmTopic() (err error) {
	if !w.hasID() {
		if w.foundMark, err = w.readMark(); err != nil {
			return err
		}
		found := w.markAfter(w.identity.Mark)
		if found != cmp.Or(w.identity.Mark, found) {
			return errMadeAgain
		}
		w.identity.Mark = found
	}
	found := map[string]*description{w.topic: {name: w.topic}}
	for name := range w.transaction.topics {
		found[name] = &description{name: name}
	}
	// A broker that has just taken a record is up, and knows of the topic that took it.
	if err := describe(w.ctx, w.producer.lastBroker, slices.Collect(maps.Values(found))...); err != nil {
		return err
	}
	for _, topic := range found {
		if topic.topicID != w.topics[topic.name].topicID {
			return fmt.Errorf("looking for %s: %w", topic.name, errMadeAgain)
		}
		// New partitions get notices and watermarks. A broker that lags may not know of them.
		w.topics[topic.name].allPartitions = max(w.topics[topic.name].allPartitions, topic.allPartitions)
	}
	return w.noteEnds(found)
}

func (w *writer) readMark() (string, error) {
	// A listing that finds no record gives the end. That is above 0 if all have expired, or if the first has only just come.
	for range 2 {
		listed, err := kadm.NewClient(w.client).ListOffsetsAfterMilli(w.ctx, 0, w.topic)
		switch first, found := listed.Lookup(w.topic, 0); {
		case !found || first.Err != nil || first.Offset < 0:
			return "", cmp.Or(first.Err, err, error(kerr.UnknownTopicOrPartition))
		case first.Offset == 0 && first.Timestamp >= 0:
			return strconv.FormatInt(first.Timestamp, 10), nil
		case first.Offset == 0:
			return markEmpty, nil
		}
	}
	return markExpired, nil
}
