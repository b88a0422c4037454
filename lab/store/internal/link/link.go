// Package link is the stream between a node and placement, which stands in for Raft.
//
// Placement decides every change of leader and every client write, and sends
// them to the leader in one order with the timestamps that answer its beats.
// So a node that has received timestamp T knows every write at or below T to
// the shards it then led. That is all that resolved timestamps and reads need.
package link

import (
	"bytes"
	"encoding/gob"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"

	"github.com/fairfeed/fairfeed/lab/store/control"
	"github.com/fairfeed/fairfeed/lab/store/internal/mvcc"
	"github.com/fairfeed/fairfeed/lab/store/internal/topology"
	"github.com/fairfeed/fairfeed/lab/workload"
)

// Stream describes the link as a method of rpc.Service.
var Stream = grpc.StreamDesc{StreamName: "Link", ServerStreams: true, ClientStreams: true}

// MaxBeatGap is the longest that a healthy node stays quiet.
const MaxBeatGap = 100 * time.Millisecond

// Request goes from a node to placement. One field is set; the first is a Hello.
type Request struct {
	Hello   *Hello
	Beat    *Beat
	Command *Command
}

// Hello introduces a node. A new process has a new Incarnation.
type Hello struct {
	Node        topology.Node
	Incarnation uint64
	Addresses   []string
}

// Beat asks for a Tick. A node has one outstanding at most.
type Beat struct {
	// Report is sent again until a Tick answers it. Number, from 1, identifies the repeats.
	Number uint64
	Report *Report
	// Asked lists the shards that the node was asked for and does not lead, if shards hibernate.
	Asked []uint64
}

// Command is a client's request that may write, or the answer to it. Body is a
// message of tikvpb.BatchCommands; it is empty in the answer to a deposed leader.
type Command struct {
	ID          uint64
	Shard, Term uint64
	Body        []byte
	// StaleTS, unless 0, makes it a follower's read at that timestamp, which has no Body.
	// The answer has a Replica, unless the node has no peer of the shard.
	StaleTS uint64
	Replica *Replica
}

// Replica is what a follower holds of a shard. It has no client data if the read is above SafeTS.
type Replica struct {
	Shard   topology.Shard
	SafeTS  uint64
	Entries []mvcc.Entry
	Cleared []mvcc.Stretch
}

// Update goes from placement to a node, which applies its fields in order.
type Update struct {
	// Origin is set in the first update of a link. Grants then lists all that the node leads.
	Origin uint64
	// Zero is set in the first update and beside each Tick, once it is known.
	Zero uint64

	Drops  []Drop
	Grants []topology.Shard
	// Entries is the client data of the granted shards.
	Entries []mvcc.Entry
	Cleared []mvcc.Stretch
	Writes  []mvcc.Write
	Upsets  []Upset
	Tick    *Tick
	Answer  *Command
}

// Drop takes a shard from its leader.
type Drop struct {
	ID uint64
	// Cause is a scenario event: ChangeLeaders, Move, Split, Merge or LoseShards.
	Cause      string
	Successors []topology.Shard
}

// Upset is scenario.SilenceShards or Flashback for the shard that holds Row, or RepeatCommit or InvertCommits for Row itself.
type Upset struct {
	Do  string
	Row workload.Row
	For time.Duration
}

// Tick is a fresh timestamp.
type Tick struct {
	TS, SafePoint uint64
	// Leaderless is set while PD would issue no timestamp, so that no round can begin.
	Leaderless bool
	// Frozen lists the nodes that neither answer nor refuse, if the scenario lets that matter.
	Frozen []topology.Node
}

// Report is what a node has seen since its last.
type Report struct {
	Loads           []control.Load
	Backlogs        map[uint64]time.Duration // by bucket, for control.Load.NodeBacklog
	Rounds          []Round
	Events          []Event
	Repeats         []control.Repeat
	Pages           map[uint64][]control.Page // by snapshot timestamp
	Congested, Late int64
	Usage           control.Usage
	RawFailures     int64
	Registrations   int
}

// Round is one publication of resolved timestamps: TS, except where Holds are lower.
type Round struct {
	At, TS uint64
	Holds  []Hold
}

// Hold is a lock's effect on resolved timestamps.
type Hold struct {
	Span workload.Span
	TS   uint64
}

// Event is something that happened to a puller's interest in a shard.
type Event struct {
	Kind        EventKind
	Shard, Term uint64
	Puller      int
	At          uint64
}

// EventKind says what an Event is.
type EventKind uint8

// The kinds of event.
const (
	// Served is a registration getting its slot.
	Served EventKind = iota
	// Failed is the shard's registrations ending in an error while its leader stays.
	Failed
	// Unwatched is the last registration being withdrawn.
	Unwatched
	// Rejected is a request refused on arrival.
	Rejected
	// FeedOpened is the opening of a stream that went on to follow several shards.
	FeedOpened
	// ReadOpened is the start of a read of one shard's history, on any other stream. One that registers none counts as a read of shard 0.
	ReadOpened
)

// Transport is either end of a gRPC stream.
type Transport interface {
	SendMsg(any) error
	RecvMsg(any) error
}

// Conn sends Out and receives In. It keeps gob's type descriptions across
// messages. One goroutine may send while another receives.
type Conn[Out, In any] struct {
	transport Transport
	out, in   bytes.Buffer
	encoder   *gob.Encoder
	decoder   *gob.Decoder
}

// NewConn wraps a stream.
func NewConn[Out, In any](t Transport) *Conn[Out, In] {
	c := &Conn[Out, In]{transport: t}
	c.encoder, c.decoder = gob.NewEncoder(&c.out), gob.NewDecoder(&c.in)
	return c
}

// Send blocks while the other end is not reading.
func (c *Conn[Out, In]) Send(message *Out) error {
	c.out = bytes.Buffer{}
	if err := c.encoder.Encode(message); err != nil {
		return err
	}
	return c.transport.SendMsg(mem.SliceBuffer(c.out.Bytes()))
}

// Receive returns the next message.
func (c *Conn[Out, In]) Receive() (*In, error) {
	var data []byte
	if err := c.transport.RecvMsg(&data); err != nil {
		return nil, err
	}
	c.in = *bytes.NewBuffer(data)
	message := new(In)
	return message, c.decoder.Decode(message)
}

// ClusterID returns the id of the store that began at origin.
func ClusterID(origin uint64) uint64 { return workload.Hash(origin, 0)>>1 | 1 }
