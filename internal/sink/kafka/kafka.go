// Package kafka produces changes to topics, in transactions.
package kafka

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
)

const (
	defaultPort   = "9092"
	defaultPrefix = "fairfeed-"
	tokenTimeout  = 5 * time.Second
	// maxMessageBytes stays under the 100 MiB that brokers allow a request by default.
	maxMessageBytes = 64 << 20
)

var (
	topicName = regexp.MustCompile(`^[A-Za-z0-9._-]{1,249}$`)
	codecs    = map[string]kgo.CompressionCodec{
		"none": kgo.NoCompression(), "gzip": kgo.GzipCompression(), "snappy": kgo.SnappyCompression(),
		"lz4": kgo.Lz4Compression(), "zstd": kgo.ZstdCompression(),
	}
)

type kafka struct {
	brokers []string
	// path is the URI's topic.
	path, clientID string
	// encoding is for keys, if it takes those. protocol is for tables, and nil if it takes none.
	encoding  encoding.Options
	takesKeys bool
	protocol  encoding.Protocol
	// registry is nil unless the protocol is Avro.
	registry    *encoding.Registry
	dispatchers []dispatcher
	// tombstones has one follow each delete of a table's row, and ddl has schema changes announced.
	tombstones, ddl bool
	// compressor is nil for none.
	compressor kgo.Compressor
	watermarks bool
	// eventsOnly says that no reader keeps a copy of the rows.
	eventsOnly bool
	// byPartition says that no reader loses a row that moves to another partition.
	byPartition bool
	// broadcasts lets a table whose key was replaced go to every partition.
	broadcasts      bool
	maxMessageBytes int

	createTopic          bool
	partitions, replicas int
	partitionsAsked      bool
	// askedRetention is the delete.retention.ms of the compacted topics that the sink creates, or 0 if the URI leaves it open.
	askedRetention time.Duration
	// prefix begins the transactional ids and the name of the register.
	prefix string

	enableTLS bool
	tls       destination.TLS
	signIn    signIn

	timeout, flushInterval time.Duration

	tallyBytes         int
	checkpointInterval time.Duration
	progress           progress
	ends               ends
	ackedEnds          int
	recheckInterval    time.Duration
	// ours has, by name, the ids of the topics that are known to have committed records in this encoding.
	ours sync.Map
	// unreadSettings warns that the user may not describe the topics' settings.
	unreadSettings sync.Once
	// batches sizes those that the brokers take, as the part's pace does transactions.
	batches destination.Pace
}

// Parse reads kafka://HOST:PORT,HOST:PORT/TOPIC.
func Parse(uri *url.URL, params *destination.Params) (destination.Destination, error) {
	extension, isAvro := params.Bool("enable-tidb-extension", false), strings.EqualFold(params.Text("protocol"), "avro")
	readers := params.Choice("readers", "copies", "copies", "partitions", "events")
	k := &kafka{
		path:       strings.TrimPrefix(uri.Path, "/"),
		watermarks: params.Bool("watermarks", extension && !isAvro),
		// This is for TiCDC's readers of DDLs. It is off because Flink fails on them. See journal/from-ticdc.md.
		ddl: params.Bool("ddl", false),
		// This lets compaction drop a deleted row's values. It is off because TiCDC writes none, and its readers may fail on one. See journal/tables-in-kafka.md.
		tombstones:         params.Bool("tombstones", false),
		createTopic:        params.Bool("auto-create-topic", true),
		partitions:         params.Int("partition-num", 3, 10_000),
		partitionsAsked:    params.Text("partition-num") != "",
		replicas:           params.Int("replication-factor", -1, 100),
		askedRetention:     params.Duration("delete-retention", 0, mostDeleteRetention),
		prefix:             cmp.Or(params.Text("name-prefix"), defaultPrefix),
		maxMessageBytes:    params.Size("max-message-bytes", maxMessageBytes, maxMessageBytes),
		eventsOnly:         readers == "events",
		byPartition:        readers == "partitions",
		broadcasts:         params.Choice("replaced-key", "stop", "stop", "broadcast") == "broadcast",
		clientID:           cmp.Or(params.Text("kafka-client-id"), "fairfeed"),
		tls:                params.TLS(),
		signIn:             parseSignIn(params),
		timeout:            params.Duration("write-timeout", 10*time.Second, transactionTimeout/3),
		flushInterval:      params.Duration("flush-interval", 200*time.Millisecond, transactionTimeout/3),
		tallyBytes:         tallyBytes,
		checkpointInterval: checkpointInterval,
		recheckInterval:    recheckInterval,
		ends:               newEnds(),
		ackedEnds:          ackedEnds,
	}
	k.encoding, k.takesKeys, k.protocol = encoding.ParseBoth(params, isAvro && extension || !isAvro && k.watermarks)
	k.registry, k.dispatchers = encoding.ParseRegistry(params, k.protocol), parseDispatchers(params, k.path, isAvro)
	k.takesKeys = k.takesKeys && topicName.MatchString(k.path) && !k.ddl && len(k.dispatchers) == 1 && k.dispatchers[0].Kind == ""
	k.compressor, _ = kgo.DefaultCompressor(codecs[params.Choice("compression", "snappy", "none", "gzip", "snappy", "lz4", "zstd")]) // It knows them all.
	k.batches.Start(maxMessageBytes, maxMessageBytes)
	k.enableTLS = params.Bool("enable-tls", k.tls != destination.TLS{})
	params.Choice("required-acks", "-1", "-1") // Anything less could lose what was acknowledged.
	params.Text("kafka-version")               // The client asks the brokers.
	switch {
	case !k.enableTLS && k.tls != destination.TLS{}:
		params.Failf("ca, cert and key cannot go with enable-tls=false")
	case k.askedRetention != 0 && k.askedRetention < leastDeleteRetention:
		params.Failf("delete-retention must be at least %s", leastDeleteRetention)
	case !topicName.MatchString(registerName(k.prefix, k.path)):
		params.Failf("name-prefix must have at most 200 letters, digits, '.', '_' and '-'")
	case isAvro && (k.ddl || k.tombstones):
		params.Failf("ddl and tombstones cannot go with protocol=avro, which has no message for a DDL, and only a tombstone for a delete")
	}
	for host := range strings.SplitSeq(uri.Host, ",") {
		broker, err := url.Parse("//" + host)
		if err != nil || broker.Hostname() == "" {
			return nil, errors.New("it lacks a broker; write kafka://HOST:PORT,HOST:PORT/TOPIC")
		}
		k.brokers = append(k.brokers, net.JoinHostPort(broker.Hostname(), cmp.Or(broker.Port(), defaultPort)))
	}
	if !isTopicPattern(k.path) {
		return nil, errors.New("its path " + wantedTopic)
	}
	return k, nil
}

func (k *kafka) Traits() destination.Traits {
	return destination.Traits{
		FlushInterval: k.flushInterval, Keys: k.takesKeys, Tables: k.protocol != nil,
		SharedTables: true, Transactions: true, PreviousValues: true, PreviousRows: true, OrderedWatermarks: k.watermarks,
		KeysOnly: !k.encoding.Debezium, PrimaryKeysOnly: true, Archives: true,
	}
}

// Check creates the topic if it may, and tries what a writer does, with a producer that fences no part's.
// Kafka tests the right to write only when a record comes, so it produces one, and aborts it.
func (k *kafka) Check(ctx context.Context, env destination.Environment, source destination.Source) (destination.Finding, error) {
	if env.Passive {
		return destination.Finding{}, k.ping(ctx, env)
	}
	part := destination.Part{Source: source, Pace: new(destination.Pace), Report: func(error) {}}
	w, err := k.open(ctx, env, part, fmt.Sprintf("%s%s-check-%s", k.prefix, source.Name, rand.Text()))
	if missing, isMissing := errors.AsType[uncreated](err); isMissing {
		return destination.Finding{Identity: destination.Identity{Place: missing.Error()}}, nil
	} else if err != nil {
		return destination.Finding{}, err
	}
	defer w.Close()
	found := destination.Finding{Identity: w.identity}
	if found.Mark = w.foundMark; found.Mark == markExpired {
		found.Mark = "" // It could follow any mark.
	}
	return found, w.withTimeout(func() (err error) {
		if source.Tables {
			err = newTableWriter(w).check()
		} else {
			err = w.judgeFirstRecords(&w.description)
		}
		if _, isMissing := errors.AsType[uncreated](err); isMissing {
			return nil
		} else if err != nil {
			return err
		}
		return w.probe(w.topic, 1)
	})
}

// uncreated ends a dry check at a topic that a real one would create.
type uncreated struct{ topic, cluster string }

func (u uncreated) Error() string {
	return fmt.Sprintf("the new topic %s of cluster %s", u.topic, u.cluster)
}

func (k *kafka) ping(ctx context.Context, env destination.Environment) error {
	client, err := k.newClient(env)
	if err != nil {
		return err
	}
	defer client.Close()
	return client.Ping(ctx)
}

// probe gives each of a topic's first partitions a record, whose transaction the caller must abort.
func (w *writer) probe(topic string, partitions int) error {
	if w.env.Dry {
		return nil
	}
	w.records.setTime(time.Now())
	for partition := range int32(partitions) {
		record, _ := w.records.ofNotice("check", w.notice, partition)
		record.Topic, record.Value = topic, nil // A reader who does see aborted records skips a tombstone.
		if err := w.produce(record); err != nil {
			return err
		}
	}
	return w.send()
}

// shape is the same for formats that write the same records.
func (k *kafka) shape() string {
	if k.encoding.Debezium {
		return k.encoding.JSONShape()
	}
	name := func(format encoding.Format) string {
		if format == encoding.Base64 {
			return "base64"
		}
		return "bytes"
	}
	return fmt.Sprintf("protocol=raw, with keys as %s and values as %s", name(k.encoding.Keys), name(k.encoding.Values))
}

// Open fences the part's earlier producers, which share its transactional id.
func (k *kafka) Open(ctx context.Context, env destination.Environment, part destination.Part) (destination.Writer, error) {
	w, err := k.open(ctx, env, part, fmt.Sprintf("%s%s-%d-%d", k.prefix, part.Name, part.ID, part.Number))
	if err != nil {
		return nil, err
	}
	if count := part.Count * w.allPartitions; !part.Tables && count > mostAckedEnds {
		w.Close()
		return nil, destination.Permanentf("%d parts times the %d partitions of topic %s is over %d, so the sink could not store how far it has written them; "+
			"change the subscription to fewer parts", part.Count, w.allPartitions, w.topic, mostAckedEnds)
	}
	w.loadProgress(part.Scope().Epoch)
	w.ends.since = cmp.Or(w.ends.since, part.Scope().Epoch)
	isKnown := w.identity.Place == part.Identity.Place && w.identity.Mark == cmp.Or(part.Identity.Mark, w.identity.Mark)
	// Kafka lets the last producer to start win, even a former owner that has just woken up.
	if err = part.Confirm(ctx); err == nil && isKnown {
		w.loadEnds()
		err = w.withTimeout(func() error {
			_, err := w.listEnds(w.ctx, &w.description)
			return err
		})
	}
	if err == nil && part.Tables {
		tables := newTableWriter(w)
		if !isKnown && part.Identity.Place != "" { // The driver will refuse it.
			return tables, nil
		}
		if err = w.withTimeout(tables.noteOpener); err == nil {
			return tables, nil
		}
	}
	if err == nil && (part.Identity.Place == "" || part.Identity.Partitions == 0 && w.allPartitions > 1) {
		err = w.withTimeout(w.adoptTopic)
	}
	if err != nil {
		w.Close()
		return nil, err
	}
	w.records.encoder.SetRecordKeys(w.identity.RecordKeys)
	return w, nil
}

// adoptTopic learns how a topic of keys has been written, and whether the sink may go on there.
func (w *writer) adoptTopic() error {
	r, err := w.openReader(&w.description)
	if err != nil {
		return err
	}
	defer r.close()
	if w.part.Identity.Partitions == 0 && w.allPartitions > 1 {
		w.identity.Partitions, err = findSpread(r)
	}
	if err != nil || w.part.Identity.Place != "" {
		return err
	}
	if w.part.Scope().Skipped && !w.eventsOnly { // No snapshot's clear will find them.
		err = w.progress.Rivals.finish(r, w.newRivals())
	}
	if err == nil {
		w.identity.RecordKeys, err = w.findRecordKeys(w.part.Scope())
	}
	return err
}

// connection returns the options that reach the brokers, but for their addresses, and the dialer that is among them.
func (k *kafka) connection(env destination.Environment) (destination.DialFunc, []kgo.Opt, error) {
	dial, err := env.Dial(k.enableTLS, k.tls)
	if err != nil {
		return nil, nil, err
	}
	options := []kgo.Opt{kgo.ClientID(k.clientID), kgo.Dialer(dial), kgo.DisableClientMetrics()}
	if k.signIn == nil {
		return dial, options, nil
	}
	mechanism, err := k.signIn(env)
	return dial, append(options, kgo.SASL(mechanism)), err
}

// newClient returns one for a request or two, outside any writer.
func (k *kafka) newClient(env destination.Environment) (*kgo.Client, error) {
	_, options, err := k.connection(env)
	if err != nil {
		return nil, err
	}
	return kgo.NewClient(append(options, kgo.SeedBrokers(k.brokers...))...)
}
