package kafka

import (
	"cmp"
	"errors"
	"fmt"
	"strconv"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
)

// A topic with no id is marked by the time of its first record, which a check writes if nobody else has. Otherwise its mark is one of these.
const (
	markEmpty = "empty"
	// markExpired follows any mark, once retention or compaction has dropped the first record. No other follows it.
	markExpired = "expired"
)

// What a request for offsets takes in place of a time.
const endOfPartition = -1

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

// confirmTopic fails unless the open transaction's records are in the topics that the writer
// has found. Older brokers take them for whichever topic has the name.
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
		return nil
	}
	// A broker that has just taken a record is up, and knows of the topic that took it.
	var broker kmsg.Requestor = w.client
	if last := w.lastWritten.Load(); last != nil {
		if leader, _, _ := w.client.PartitionLeader(last.Topic, last.Partition); leader >= 0 {
			broker = w.client.Broker(int(leader))
		}
	}
	w.transaction.topics[w.topic] = true
	var found []*description
	for name := range w.transaction.topics {
		found = append(found, &description{name: name})
	}
	if err := describe(w.ctx, broker, found...); err != nil {
		return err
	}
	for _, topic := range found {
		if topic.topicID != w.topics[topic.name].topicID {
			return fmt.Errorf("looking for %s: %w", topic.name, errMadeAgain)
		}
	}
	return nil
}

func (w *writer) readMark() (string, error) {
	first, err := w.findOffset(0)
	if err != nil || first.Offset == 0 && first.Timestamp >= 0 {
		return strconv.FormatInt(first.Timestamp, 10), err
	}
	if first.Offset > 0 {
		return markExpired, nil
	}
	end, err := w.findOffset(endOfPartition)
	if err != nil || end.Offset == 0 {
		return markEmpty, err
	}
	// Either all its records have expired, or the first has only just come.
	if first, err = w.findOffset(0); first.Offset == 0 && first.Timestamp >= 0 {
		return strconv.FormatInt(first.Timestamp, 10), err
	}
	return markExpired, err
}

// findOffset returns the first record of partition 0, committed or not, that is no older than unixMilli.
func (w *writer) findOffset(unixMilli int64) (found kmsg.ListOffsetsResponseTopicPartition, _ error) {
	wanted := kmsg.NewListOffsetsRequestTopicPartition()
	wanted.Timestamp = unixMilli
	request := kmsg.NewPtrListOffsetsRequest()
	request.Topics = []kmsg.ListOffsetsRequestTopic{{Topic: w.topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{wanted}}}
	response, err := request.RequestWith(w.ctx, w.client)
	if err != nil {
		return found, err
	}
	if len(response.Topics) != 1 || len(response.Topics[0].Partitions) != 1 {
		return found, kerr.UnknownTopicOrPartition
	}
	found = response.Topics[0].Partitions[0]
	return found, kerr.ErrorForCode(found.ErrorCode)
}
