package puller

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"
	"golang.org/x/time/rate"
	"google.golang.org/grpc"

	"github.com/fairfeed/fairfeed/internal/base/peers"
	"github.com/fairfeed/fairfeed/internal/base/protocol"
	"github.com/fairfeed/fairfeed/internal/base/quorum"
	"github.com/fairfeed/fairfeed/internal/base/scratch"
	"github.com/fairfeed/fairfeed/internal/base/vet"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/front/memory"
	"github.com/fairfeed/fairfeed/internal/tikv"
	"github.com/fairfeed/fairfeed/internal/tikv/duplex"
)

const (
	// lineageKey holds a random name that outlasts the catalog: a backup of etcd has it, and so does each data directory.
	lineageKey = "/fairfeed/lineage"
	// contactsFile is in the data directory.
	contactsFile     = "cluster.json"
	contactsInterval = time.Second
	lineageTimeout   = 5 * time.Second
)

// contacts is whom a process has worked with. The next one looks for the same, wherever their members have gone.
type contacts struct {
	PD   contact[uint64] `json:"pd"`
	Etcd contact[etcdID] `json:"etcd"`
}

type contact[ID any] struct {
	Given []string `json:"given"`
	vet.Known[ID]
}

// behind returns where the same flag led before. One that has been changed is the operator's word, and stands alone.
func (c contact[ID]) behind(flag []string) vet.Known[ID] {
	if !slices.Equal(c.Given, flag) {
		return vet.Known[ID]{}
	}
	return c.Known
}

// etcdID tells one etcd from another. Its own id may change in a restore, and is the same wherever it was set up alike, so a lineage counts for more.
type etcdID struct {
	Cluster uint64 `json:"cluster"`
	Lineage string `json:"lineage"`
}

func sameEtcd(a, b etcdID) bool {
	if a.Lineage != "" && b.Lineage != "" {
		return a.Lineage == b.Lineage
	}
	return a.Cluster == b.Cluster
}

func askEtcd(ctx context.Context, conn *grpc.ClientConn) (etcdID, error) {
	response, err := etcdserverpb.NewKVClient(conn).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(lineageKey), Serializable: true})
	id := etcdID{Cluster: response.GetHeader().GetClusterId()}
	for _, kv := range response.GetKvs() {
		id.Lineage = string(kv.Value)
	}
	return id, err
}

func (p *Puller) storeConfig() tikv.Config {
	config := &p.config
	return tikv.Config{
		PD: config.PD, TLS: config.StoreTLS, ResourceGroup: config.ResourceGroup, AllowedReleases: config.AllowedReleases, Zone: config.Zone,
		Dial: p.sockets.Dial, DialFar: p.dialFar, Room: duplex.NewRoom(p.bufferShare(feedShare)/2, memory.Sweeper(p.HeapBytes())),
	}
}

// dial connects to the store and to etcd, and learns the cluster's lineage.
func (p *Puller) dial(ctx context.Context) (err error) {
	config := &p.config
	p.contacts = scratch.Keep(filepath.Join(config.DataDir, contactsFile))
	var last contacts
	if stored, err := p.contacts.Load(); err != nil || json.Unmarshal(stored, &last) != nil {
		last = contacts{} // as with an empty disk
	}
	store := p.storeConfig()
	store.Last = last.PD.behind(config.PD)
	if p.store, err = tikv.Connect(ctx, store); err != nil {
		return err
	}
	nodes, err := p.store.Nodes(ctx)
	if err = cmp.Or(err, p.store.CheckReleases(nodes...)); err != nil {
		return err
	}
	if p.pdEtcd, err = p.newEtcdClient(config.PD, p.store.PlacementMembers(), p.store.DialPlacement); err != nil {
		return err
	}
	var own atomic.Pointer[etcdID]
	own.Store(new(etcdID))
	if p.etcd = p.pdEtcd; len(config.Etcd) > 0 {
		if p.etcd, err = p.dialOwnEtcd(ctx, last.Etcd.behind(config.Etcd), &own); err != nil {
			return err
		}
	}
	proposal := last.Etcd.ID.Lineage
	if proposal == "" || last.PD.ID != p.store.ClusterID() {
		proposal = rand.Text()
	}
	p.etcdID = *own.Load()
	p.etcdID.Lineage, err = settleLineage(ctx, p.etcd, proposal)
	own.Store(&p.etcdID)
	return err
}

// dialOwnEtcd sets own to the etcd that it finds, and vets each connection by what own then is.
func (p *Puller) dialOwnEtcd(ctx context.Context, last vet.Known[etcdID], own *atomic.Pointer[etcdID]) (*clientv3.Client, error) {
	servers := vet.Servers[etcdID]{Credentials: p.store.Credentials(), Ask: askEtcd, Same: sameEtcd}
	found, err := servers.Find(ctx, p.config.Etcd, last)
	if err != nil {
		return nil, fmt.Errorf("cannot reach etcd at %s: %w", strings.Join(p.config.Etcd, ","), err)
	}
	own.Store(&found.ID)
	return p.newEtcdClient(p.config.Etcd, found.Members, func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := servers.Dial(ctx, address, *own.Load())
		p.strangers.Store(address, errors.Is(err, vet.ErrStranger))
		return conn, err
	})
}

// stranger returns an address of the pullers' own etcd at which the last dial found another, or "".
func (p *Puller) stranger() (found string) {
	for address, isStranger := range p.strangers.Range {
		if isStranger.(bool) {
			found = max(found, address.(string))
		}
	}
	return found
}

func (p *Puller) newEtcdClient(given, members []string, dial quorum.Dialer) (_ *clientv3.Client, err error) {
	config := clientv3.Config{
		Endpoints: given, Logger: zap.L(), DialOptions: []grpc.DialOption{tikv.Reconnect},
		DialKeepAliveTime: peers.KeepaliveInterval, DialKeepAliveTimeout: peers.KeepaliveInterval / 2,
	}
	if config.TLS, err = p.config.StoreTLS.Load(); err != nil {
		return nil, err
	}
	warning := rate.Sometimes{Interval: time.Minute}
	client, err := quorum.NewClient(config, members, func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := dial(ctx, address)
		if errors.Is(err, vet.ErrStranger) { // etcd's client reports only that its calls time out.
			warning.Do(func() {
				p.config.Logger.Warn("not using another cluster's etcd; if it has replaced this cluster's, restart the pullers", "address", address)
			})
		}
		return conn, err
	})
	if err != nil {
		return nil, fmt.Errorf("connecting to etcd: %w", err)
	}
	return client, nil
}

// settleLineage returns the lineage that etcd has, which is proposal if it had none. It reads first, since a full etcd refuses writes.
func settleLineage(ctx context.Context, etcd *clientv3.Client, proposal string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, lineageTimeout)
	defer cancel()
	for {
		found, err := etcd.Get(ctx, lineageKey)
		if err == nil && len(found.Kvs) > 0 {
			return string(found.Kvs[0].Value), nil
		}
		if err == nil {
			_, err = etcd.Txn(ctx).If(clientv3.Compare(clientv3.Version(lineageKey), "=", 0)).Then(clientv3.OpPut(lineageKey, proposal)).Commit()
		}
		if err != nil {
			return "", fmt.Errorf("etcd does not answer: %w", err)
		}
	}
}

// keepContacts writes them to the data directory whenever they change.
func (p *Puller) keepContacts(ctx context.Context) {
	var written []byte
	for more := true; more; more = wait.Sleep(ctx, contactsInterval) {
		content, _ := json.Marshal(contacts{ // It has only strings and numbers.
			PD:   contact[uint64]{p.config.PD, vet.Known[uint64]{ID: p.store.ClusterID(), Members: p.pdEtcd.Endpoints()}},
			Etcd: contact[etcdID]{p.config.Etcd, vet.Known[etcdID]{ID: p.etcdID, Members: p.etcd.Endpoints()}},
		})
		if !bytes.Equal(content, written) && p.contacts.Store(content) == nil {
			written = content
		}
	}
}

func (p *Puller) clusterID() protocol.ClusterID {
	return protocol.NewClusterID(p.etcdID.Lineage, p.catalog.Owner.ID())
}

// ClusterID implements protocol.Member.
func (p *Puller) ClusterID(context.Context, protocol.ClusterID) protocol.ClusterID {
	return p.clusterID()
}

// ClusterID implements protocol.Member.
func (s SinkProcess) ClusterID(context.Context, protocol.ClusterID) protocol.ClusterID {
	return s.p.clusterID()
}
