package test

import (
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/embed"
	"go.uber.org/zap"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/client"
	"github.com/fairfeed/fairfeed/lab/proc"
	"github.com/fairfeed/fairfeed/lab/store/storetest"
)

// etcdMember is one member of an etcd for --etcd.
type etcdMember struct {
	address, peer string
	id            uint64
	stop          func()
}

func newEtcdMember() *etcdMember {
	return &etcdMember{address: proc.NewAddress(), peer: proc.NewAddress()}
}

// start begins a new etcd, or joins the one that has those members.
func (m *etcdMember) start(t *testing.T, others ...*etcdMember) *etcdMember {
	config := embed.NewConfig()
	config.Name, config.Dir, config.UnsafeNoFsync, config.StrictReconfigCheck = m.peer, t.TempDir(), true, false
	config.ZapLoggerBuilder = embed.NewZapLoggerBuilder(zap.NewNop())
	config.ListenClientUrls, config.ListenPeerUrls = []url.URL{{Scheme: "http", Host: m.address}}, []url.URL{{Scheme: "http", Host: m.peer}}
	config.AdvertiseClientUrls, config.AdvertisePeerUrls = config.ListenClientUrls, config.ListenPeerUrls
	config.InitialCluster = m.peer + "=http://" + m.peer
	for _, other := range others {
		config.InitialCluster, config.ClusterState = config.InitialCluster+","+other.peer+"=http://"+other.peer, embed.ClusterStateFlagExisting
	}
	server, err := embed.StartEtcd(config)
	check(t, err)
	m.id, m.stop = uint64(server.Server.MemberID()), sync.OnceFunc(server.Close)
	t.Cleanup(m.stop)
	<-server.Server.ReadyNotify()
	return m
}

// replace returns the member that has taken m's place.
func (m *etcdMember) replace(t *testing.T, meanwhile func(successor *etcdMember)) *etcdMember {
	etcd, err := clientv3.New(clientv3.Config{Endpoints: []string{m.address}, Logger: zap.NewNop()})
	check(t, err)
	defer etcd.Close()
	next := newEtcdMember()
	_, err = etcd.MemberAdd(t.Context(), []string{"http://" + next.peer})
	check(t, err)
	meanwhile(next.start(t, m))
	other, err := clientv3.New(clientv3.Config{Endpoints: []string{next.address}, Logger: zap.NewNop()})
	check(t, err)
	defer other.Close()
	_, err = other.MemberRemove(t.Context(), m.id)
	check(t, err)
	m.stop()
	return next
}

// bareStore starts a store with no puller. In its shell, $serve is a puller's command.
func bareStore(t *testing.T) (*storetest.Store, shell) {
	store := storetest.Start(t)
	sh := (&lab{bin: demo.bin, pd: store.Placement.Address, server: proc.NewAddress()}).shell(t)
	sh.env = append(sh.env, "serve=fairfeed serve --pd "+store.Placement.Address)
	return store, sh
}

func names(t *testing.T, c *client.Client) (string, error) {
	list, err := c.ListSubscriptions(t.Context(), new(fairfeedv1.ListSubscriptionsRequest))
	var all []string
	for _, sub := range list.GetSubscriptions() {
		all = append(all, sub.Spec.Name)
	}
	return strings.Join(all, " "), err
}

func clientOf(t *testing.T, address string) *client.Client {
	c, err := client.New(client.Config{Addrs: []string{address}})
	check(t, err)
	t.Cleanup(func() { _ = c.Close() })
	return c
}

func TestNobodyBelievesAnotherClustersPuller(t *testing.T) {
	t.Parallel()
	_, sh := bareStore(t)
	const own = `$serve --listen $FAIRFEED_SERVER --data-dir own`
	puller, address := startServer(sh, own)
	sh.ok(`put a/1 v; fairfeed subscription create ours --prefix a/`)
	_, gateway := startGateway(sh, address, "")
	clients := []*client.Client{clientOf(t, address), clientOf(t, gateway)}
	consumer := sh.start(`exec fairfeed consume ours`)
	consumer.await("a/1")
	for _, c := range clients {
		_, err := names(t, c)
		check(t, err)
	}

	puller.Kill()
	stranger, _ := startServer(sh, `$serve --listen $FAIRFEED_SERVER --data-dir other --etcd `+newEtcdMember().start(t).address)
	sh.ok(`fairfeed subscription create theirs --prefix b/`)
	for _, c := range clients {
		stranger.until("refused a client", func() bool {
			listed, err := names(t, c)
			if status.Code(err) != codes.Unavailable {
				t.Fatalf("a client listed %q, with error %v", listed, err)
			}
			return strings.Contains(err.Error(), "another fairfeed cluster")
		})
	}
	consumer.await("another fairfeed cluster")
	stranger.Kill()

	startServer(sh, own)
	sh.ok(`put a/2 v`)
	consumer.await("a/2")
}

func TestPullersDoNotTakeAStrangerForTheirPeer(t *testing.T) {
	t.Parallel()
	_, sh := bareStore(t)
	startServer(sh, `$serve --listen $FAIRFEED_SERVER --data-dir first`)
	_, stranger := startServer(sh, `$serve --listen 127.0.0.1:0 --data-dir other --etcd `+newEtcdMember().start(t).address)
	// A member that is still listed at an address which another cluster's puller has taken.
	startServer(sh, `$serve --listen 127.0.0.1:0 --data-dir second --advertise-addr `+stranger)
	sh.prints(`fairfeed cluster status --json`, "another fairfeed cluster")
}

func TestClientsFollowTheirClusterToANewEtcd(t *testing.T) {
	t.Parallel()
	_, sh := bareStore(t)
	const serve = `$serve --listen $FAIRFEED_SERVER --data-dir data --etcd `
	puller, address := startServer(sh, serve+newEtcdMember().start(t).address)
	sh.ok(`fairfeed subscription create before --prefix a/`)
	_, gateway := startGateway(sh, address, "")
	clients := []*client.Client{clientOf(t, address), clientOf(t, gateway)}
	allList := func(want string) {
		for _, c := range clients {
			puller.until("listed "+want, func() bool {
				listed, _ := names(t, c)
				return listed == want && c.Cluster() != ""
			})
		}
	}
	allList("before")
	puller.Kill()
	puller, _ = startServer(sh, serve+newEtcdMember().start(t).address)
	sh.ok(`fairfeed subscription create after --prefix a/`)
	allList("after")
}

func TestAStatusTellsAnotherEtcdFromASilentOne(t *testing.T) {
	t.Parallel()
	_, sh := bareStore(t)
	lost := newEtcdMember().start(t)
	puller, address := startServer(sh, `$serve --listen $FAIRFEED_SERVER --data-dir data --etcd `+lost.address)
	sh.ok(`fairfeed subscription create orders --prefix a/`)
	lost.stop()
	(&etcdMember{address: lost.address, peer: proc.NewAddress()}).start(t)
	c := clientOf(t, address)
	puller.until("named the other etcd", func() bool {
		list, err := c.ListSubscriptions(t.Context(), new(fairfeedv1.ListSubscriptionsRequest))
		return err == nil && strings.Contains(list.Subscriptions[0].EtcdError, "another etcd answers at "+lost.address)
	})
}

func TestPullerFollowsTheMembersOfItsEtcd(t *testing.T) {
	t.Parallel()
	_, sh := bareStore(t)
	first := newEtcdMember().start(t)
	serve := fmt.Sprintf(`$serve --listen $FAIRFEED_SERVER --data-dir data --etcd %s`, first.address)
	puller, _ := startServer(sh, serve)
	first.replace(t, func(next *etcdMember) { awaitNoted(sh, puller, next.address) })
	// Another etcd takes the one address that the puller was given.
	(&etcdMember{address: first.address, peer: proc.NewAddress()}).start(t)
	puller.await("another cluster's etcd")
	sh.ok(`until fairfeed subscription create kept --prefix a/; do sleep 0.2; done`)

	puller.Kill()
	startServer(sh, serve)
	sh.prints(`put a/1 v; fairfeed consume kept --until now`, "a/1")
}

func awaitNoted(sh shell, puller *job, address string) {
	puller.until("noted the new member", func() bool {
		noted, _ := os.ReadFile(filepath.Join(sh.dir, "data", "cluster.json"))
		return strings.Contains(string(noted), address)
	})
}

func TestPullerRestartsAfterEveryMemberOfPDWasReplaced(t *testing.T) {
	t.Parallel()
	store, sh := bareStore(t)
	const serve = `$serve --listen $FAIRFEED_SERVER --data-dir data`
	puller, _ := startServer(sh, serve)
	sh.ok(`put a/1 v; fairfeed subscription create kept --prefix a/`)
	added, err := store.Control.AddMember(t.Context())
	check(t, err)
	awaitNoted(sh, puller, added[0])
	check(t, store.Control.RemoveOldMembers(t.Context()))
	puller.Kill()
	startServer(sh, serve)
	sh.prints(`fairfeed subscription list`, "kept")
}
