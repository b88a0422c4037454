package slots

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	peerv1 "github.com/fairfeed/fairfeed/api/fairfeed/peer/v1"
	"github.com/fairfeed/fairfeed/internal/base/testtool"
	"github.com/fairfeed/fairfeed/internal/base/wait"
	"github.com/fairfeed/fairfeed/internal/schedule/queue"
)

// stage runs one node's home, "a", and its borrowers on a clock of its own.
type stage struct {
	t       *testing.T
	now     time.Duration
	node    uint64
	home    *lender
	a, b, c *actor
	all     []*actor
}

// actor is a borrower with a stream to the home.
type actor struct {
	*borrower
	stage   *stage
	link    *link
	session *session
	running []*Ticket
}

func newStage(t *testing.T, slots int, more ...string) *stage {
	members := append([]string{"a", "b", "c"}, more...)
	s := &stage{t: t, now: time.Hour, home: newLender("a")}
	for homeOf(s.node, members) != "a" {
		s.node++
	}
	s.home.setCap(slots, s.now)
	s.home.setMembers(members, s.now)
	join := func(addr string) *actor {
		a := &actor{borrower: newBorrower(addr, func() time.Duration { return s.now }), stage: s}
		a.session, _ = s.home.open(addr, wait.NewSignal(), s.now)
		a.setMembers(members)
		a.link = a.links["a"]
		return a
	}
	for _, addr := range members {
		s.all = append(s.all, join(addr))
	}
	s.a, s.b, s.c = s.all[0], s.all[1], s.all[2]
	s.pass(1, s.all...)
	return s
}

// pass lets ticks go by, in which only the awake hear from the home and answer.
func (s *stage) pass(ticks int, awake ...*actor) {
	for range ticks {
		s.now += tick
		s.home.tick(s.now)
		s.talk(awake...)
	}
}

// talk carries messages until they change nothing more.
func (s *stage) talk(awake ...*actor) {
	const rounds = 4
	for range rounds {
		for _, a := range awake {
			s.deliver(a, a.report(a.link, s.now))
			a.take(s.home.respond(a.session, s.now))
		}
	}
	for _, err := range s.home.audit() {
		s.t.Error(err)
	}
}

func (s *stage) deliver(from *actor, req *peerv1.BorrowRequest) {
	if err := s.home.receive(from.session, req, s.now); err != nil {
		s.t.Fatal(err)
	}
}

func (s *stage) expect(a, b, c int) {
	s.t.Helper()
	got, want := [...]int{len(s.a.running), len(s.b.running), len(s.c.running)}, [...]int{a, b, c}
	if got != want {
		s.t.Fatalf("the pullers run %v pages, want %v", got, want)
	}
}

func (a *actor) take(resp *peerv1.BorrowResponse) {
	a.receive(a.link, resp, a.stage.now)
	a.running = append(a.running, a.takeStarting()...)
}

func (a *actor) wantPages(count int) { a.wantPagesFor(0, count) }

func (a *actor) wantPagesFor(rank uint64, count int) {
	for range count {
		t := new(Ticket)
		t.task = queue.Task[*Ticket]{Order: queue.Order{Lane: queue.Lane{Class: queue.Page}, Rank: rank, Due: a.stage.now + time.Hour}, Value: t}
		a.submit(a.stage.node, t)
	}
}

func (a *actor) wantRecovery() *Ticket {
	t := new(Ticket)
	t.task = queue.Task[*Ticket]{Order: queue.Order{Lane: queue.Lane{Class: queue.Recovery}}, Value: t}
	a.submit(a.stage.node, t)
	return t
}

// probe lets a tick go by for the actor's probes, which the node answers or not.
func (a *actor) probe(answered bool) {
	a.nextProbes()
	if answered && a.nodes[a.stage.node].probe.pending {
		a.probed(a.stage.node)
	}
}

// finishAll ends the actor's tasks as if they had outlasted their terms.
func (a *actor) finishAll() {
	for _, t := range a.running {
		t.termEnd = 0
		if t.task.Class.Registers() {
			t.Release()
		} else {
			t.Served()
		}
	}
	a.running = nil
}

func TestALapsedBorrowerKeepsItsSlotsAndThenItsShare(t *testing.T) {
	s := newStage(t, 6)
	s.b.wantPages(5)
	s.talk(s.b)
	s.c.wantPages(20)
	s.pass(leaseTicks+holdTicks-1, s.a, s.c)
	s.expect(0, 5, 1)

	s.pass(absenceTicks, s.a, s.c)
	s.expect(0, 5, 4)

	s.home.disconnect(s.b.session)
	s.pass(2*absenceTicks, s.a, s.c)
	s.expect(0, 5, 4)
	s.home.setMembers([]string{"a", "c"}, s.now)
	s.talk(s.a, s.c)
	s.expect(0, 5, 6)
}

// A firewall that resets connections makes each side look dead to the other.
func TestAPullerThatSeemsDeadAndStaysAMemberHasItsShareKept(t *testing.T) {
	s := newStage(t, 6)
	s.c.wantPages(20)
	s.home.disconnect(s.b.session)
	s.pass(partingTicks, s.a, s.c)
	s.c.finishAll()
	s.talk(s.c)
	s.expect(0, 0, 6)

	s.pass(absenceTicks, s.a, s.c)
	s.c.finishAll()
	s.talk(s.c)
	s.expect(0, 0, 4)
}

func TestAHomeThatIsCutOffForGoodLendsOnlyItsShare(t *testing.T) {
	s := newStage(t, 6)
	s.a.wantPages(20)
	s.now += 2 * lease
	s.pass(absenceTicks, s.a)
	s.home.disconnect(s.b.session)
	s.home.disconnect(s.c.session)
	s.pass(2*absenceTicks, s.a)
	s.expect(2, 0, 0)
}

func TestTheShareOfAPullerThatStandsAsideIsLentAndItTakesNoneForItself(t *testing.T) {
	s, members := newStage(t, 6), []string{"a", "b", "c"}
	s.c.wantPages(1)
	s.talk(s.c)
	s.a.wantPages(20)
	s.home.setMembers(members, s.now, "c")
	s.pass(absenceTicks, s.a, s.b)
	s.a.finishAll()
	s.talk(s.a)
	s.expect(4, 0, 1)

	s.c.setMembers(members, "c")
	s.talk(s.c)
	s.pass(absenceTicks, s.a, s.b)
	s.a.finishAll()
	s.talk(s.a)
	s.expect(5, 0, 1)
	for range absenceTicks {
		s.c.tick()
	}
	if !slices.Equal(s.c.homes, members[:2]) {
		t.Errorf("while it hears nobody, its homes are %v", s.c.homes)
	}
	s.a.setMembers(members, "c")
	if slices.Contains(s.a.homes, "c") {
		t.Error("it is still a home to another")
	}
}

func TestAHomeThatStandsAsideLendsOnlyTheSharesOfThoseThatHaveNotHeard(t *testing.T) {
	s := newStage(t, 6)
	s.home.setMembers([]string{"a", "b", "c"}, s.now, "a")
	s.a.setMembers([]string{"a", "b", "c"}, "a")
	s.talk(s.a)
	s.b.wantPages(20)
	s.pass(2*patienceTicks, s.a, s.b, s.c)
	s.expect(0, 4, 0)
}

func TestAPullerThatStandsAsideKeepsItsShareAtAHomeThatDoesNotCountItsTasks(t *testing.T) {
	s, members := newStage(t, 6), []string{"a", "b", "c"}
	s.home.setMembers(members, s.now, "c")
	s.c.setMembers(members, "a", "c")
	s.deliver(s.c, s.c.report(s.c.link, s.now))
	s.a.wantPages(20)
	s.pass(absenceTicks, s.a, s.b)
	s.expect(4, 0, 0)
}

func TestAHomeThatTheOthersHaveLeftLendsNothingToOneThatStandsAside(t *testing.T) {
	s, members := newStage(t, 6), []string{"a", "b", "c"}
	s.home.setMembers(members, s.now, "c")
	s.c.setMembers(members, "c")
	s.a.setMembers(members, "a", "c")
	s.b.setMembers(members, "a", "c")
	s.talk(s.a, s.b)
	s.c.wantPages(20)
	s.talk(s.c)
	s.expect(0, 0, 0)
}

func TestTheCapCountsTheLongReadsOfASilentPuller(t *testing.T) {
	s := newStage(t, 6)
	s.b.wantPages(5)
	s.talk(s.b)
	s.c.wantPages(20)
	s.pass(absenceTicks, s.a, s.c)
	var wrong error
	if running := len(s.b.running) + len(s.c.running); running > 6 {
		wrong = fmt.Errorf("%d reads run on 6 slots", running)
	}
	testtool.KnownIssue(t, "scan-cap-passed-beside-silent-puller", wrong)
}

func TestALapsedBorrowerGetsNoGrantsUntilItIsBack(t *testing.T) {
	s := newStage(t, 3)
	s.c.wantPages(3)
	s.talk(s.c)
	s.b.wantPages(3)
	s.talk(s.b)
	s.pass(leaseTicks, s.a, s.c)
	s.c.finishAll()
	s.talk(s.c)
	if grants := len(s.b.session.unsent); grants > 0 {
		t.Fatalf("%d slots went to a silent borrower", grants)
	}
	s.talk(s.b)
	s.expect(0, 3, 0)
}

func TestASilentHomeIsPassedOverAfterALease(t *testing.T) {
	s := newStage(t, 3)
	s.b.wantPages(1)
	for ticks := 0; ticks <= leaseTicks; ticks++ {
		if s.b.nodes[s.node].home != s.b.link {
			t.Fatalf("the home was passed over after %d ticks", ticks)
		}
		s.b.tick()
	}
	if s.b.nodes[s.node].home == s.b.link {
		t.Fatal("a silent puller is still the home")
	}
}

func TestLateGrantsGoBack(t *testing.T) {
	s := newStage(t, 3)
	s.b.wantPages(3)
	s.deliver(s.b, s.b.report(s.b.link, s.now))
	late := s.home.respond(s.b.session, s.now)
	s.pass(leaseTicks, s.a, s.c)
	s.b.take(late)
	s.expect(0, 0, 0)
	if len(late.Grants) != 3 || s.b.nodes[s.node].home != s.b.link {
		t.Fatalf("there were %d grants, and the borrower's own pause took it to %q", len(late.Grants), s.b.nodes[s.node].home.addr)
	}
	s.talk(s.b)
	s.expect(0, 3, 0)
}

func TestAHomeThatWakesTakesOnlyItsShare(t *testing.T) {
	s := newStage(t, 6)
	s.now += tick
	buffered := []*peerv1.BorrowRequest{s.b.report(s.b.link, s.now), s.c.report(s.c.link, s.now)}
	s.now += 2 * lease
	s.deliver(s.b, buffered[0])
	s.deliver(s.c, buffered[1])
	s.a.wantPages(6)
	s.talk(s.a)
	s.expect(2, 0, 0)

	s.talk(s.a, s.b, s.c)
	s.expect(6, 0, 0)
}

func TestTheOldestSnapshotGoesFirstAcrossPullers(t *testing.T) {
	s := newStage(t, 3)
	s.b.wantPagesFor(1, 100)
	s.talk(s.b)
	s.now += time.Millisecond
	s.c.wantPagesFor(2, 100)
	for range 5 {
		s.b.finishAll()
		s.talk(s.a, s.b, s.c)
		s.expect(0, 3, 0)
	}
}

func TestABorrowerWhosePagesHangGetsOnlyItsShare(t *testing.T) {
	s := newStage(t, 3)
	s.b.wantPages(100)
	s.talk(s.b)
	s.now += time.Millisecond
	s.a.wantPages(100)
	s.c.wantPages(100)
	s.talk(s.a, s.c)
	s.b.finishAll()
	for range 20 {
		s.talk(s.a, s.b, s.c)
		s.expect(1, 1, 1)
		s.a.finishAll()
		s.c.finishAll()
	}
}

// follow ends the actor's one task, and returns how many have started on its slot.
func (a *actor) follow() int {
	a.running[0].Release()
	a.running = a.takeStarting()
	return len(a.running)
}

func TestPagesFollowEachOtherOnASlotUntilItsTermEnds(t *testing.T) {
	s := newStage(t, 1)
	s.b.wantPagesFor(1, 10)
	s.talk(s.b)
	s.c.wantPagesFor(0, 1)
	s.talk(s.c)
	for range 3 {
		s.now += term / 4
		if started, report := s.b.follow(), s.b.report(s.b.link, s.now); started != 1 || len(report.Nodes) > 0 {
			t.Fatalf("%d pages followed, and the home was told of %v", started, report.Nodes)
		}
	}
	s.now += term / 4
	s.b.follow()
	s.talk(s.b, s.c)
	s.expect(0, 0, 1)
}

func TestATermEndsEarlyForOtherWork(t *testing.T) {
	s := newStage(t, 1)
	s.b.wantRecovery() // in the window
	s.b.takeStarting()
	s.b.wantPages(10)
	s.talk(s.b)
	waiting := s.b.wantRecovery()
	s.b.follow()
	s.talk(s.b)
	if !slices.Equal(s.b.running, []*Ticket{waiting}) {
		t.Error("a page passed a recovery")
	}
}

// mostRegistrations has b register shards in a millisecond each, and returns the most that it had outstanding.
func (s *stage) mostRegistrations() (most int) {
	for range 100 {
		s.b.wantRecovery()
	}
	for range 10 {
		s.talk(s.b)
		most = max(most, len(s.b.running))
		s.now += time.Millisecond
		for _, ticket := range s.b.running {
			ticket.Served()
		}
		s.b.running = nil
	}
	return most
}

func TestQuickRegistrationsQueueAtANode(t *testing.T) {
	if most := newStage(t, 2).mostRegistrations(); most < 20 {
		t.Errorf("alone on two slots, at most %d registrations were outstanding", most)
	}
}

// besidePages has c read pages that take so long each, and want more.
func besidePages(t *testing.T, slots int, pageTime time.Duration) *stage {
	s := newStage(t, slots)
	s.c.wantPages(100)
	s.talk(s.c)
	s.now += pageTime
	s.c.finishAll()
	return s
}

func TestOnlySoManyPagesRunBesideAWideWindow(t *testing.T) {
	s := besidePages(t, 6, 70*time.Millisecond)
	for range 8 {
		s.b.wantRecovery()
	}
	s.talk(s.b, s.c)
	if !s.b.nodes[s.node].wide {
		t.Fatal("the window is narrow")
	}
	for len(s.b.running) > 2 || s.b.nodes[s.node].waiting.InTurn() != nil {
		s.b.running[0].Served()
		s.b.running = s.b.running[1:]
		s.talk(s.b, s.c)
	}
	s.expect(0, 2, 2) // a third would make 35 ms of the node's work
	s.b.finishAll()
	s.talk(s.b, s.c)
	s.expect(0, 0, 6)
}

func TestPagesThatComeSeldomAreNotTakenForLong(t *testing.T) {
	for name, c := range map[string]struct {
		class   queue.Class
		count   int
		pageDue time.Duration
	}{
		"starts":     {queue.Start, 1000, time.Hour},
		"recoveries": {queue.Recovery, failoverTasks - 1, time.Hour},
		"a failover, which only an overdue page does not sit out": {queue.Recovery, 1000, 0},
	} {
		for pause, wantStart := range map[time.Duration]bool{tookHoldsFor / 2: true, 2 * tookHoldsFor: false} {
			s := newStage(t, 2)
			s.c.wantPages(1)
			s.talk(s.c)
			s.now += time.Millisecond
			s.c.finishAll()
			s.pass(int(pause/tick), s.a, s.b, s.c)
			s.b.want(queue.Lane{Class: c.class}, c.count)
			s.talk(s.b)
			s.c.wantWithin(queue.Lane{Class: queue.Page}, 1, c.pageDue)
			s.talk(s.c)
			s.now += term
			s.b.finishAll()
			s.talk(s.b, s.c)
			if starts := len(s.c.running) == 1 && s.b.nodes[s.node].wide; starts != wantStart {
				t.Errorf("%v after a short page, the next starts beside a wide window of %s: %v", pause, name, starts)
			}
		}
	}
}

func TestLongWorkStartsOnlyOnceEveryWindowIsNarrow(t *testing.T) {
	t.Run("a page", func(t *testing.T) { startBesideAWideWindow(t, queue.Lane{Class: queue.Page}) })
	t.Run("a catch-up", func(t *testing.T) { startBesideAWideWindow(t, queue.Lane{Class: queue.Recovery, Owner: LongOwner}) })
}

func startBesideAWideWindow(t *testing.T, lane queue.Lane) {
	s := newStage(t, 2)
	for range 1000 {
		s.b.wantRecovery()
	}
	serve := func() { // each takes the node a millisecond
		s.now += time.Duration(len(s.b.running)) * time.Millisecond
		for _, ticket := range s.b.running {
			ticket.Served()
		}
		s.b.running = nil
		s.talk(s.b, s.c)
	}
	for range 10 {
		serve()
	}
	if len(s.b.running) < 10 {
		t.Fatalf("only %d registrations are outstanding", len(s.b.running))
	}
	long := new(Ticket)
	long.task = queue.Task[*Ticket]{Order: queue.Order{Lane: lane}, Value: long}
	s.c.submit(s.node, long)
	for end := s.now + wideFor; len(s.c.running) == 0 && s.now < end; {
		serve()
	}
	s.expect(0, 2, 1)
}

func TestAWindowWidensOnlyBesideShortPages(t *testing.T) {
	for pageTime, wantWide := range map[time.Duration]bool{queue.StandingWork: true, 3 * queue.StandingWork: false} {
		s := besidePages(t, 2, pageTime)
		for range 10 {
			s.b.wantRecovery()
		}
		s.talk(s.b, s.c)
		if wide := s.b.nodes[s.node].wide; wide != wantWide {
			t.Errorf("beside pages of %v, the window is wide: %v", pageTime, wide)
		}
	}
}

func TestOnlyAFewWindowsAreWideAtATimeUntilAllHaveRegistered(t *testing.T) {
	for more, want := range map[string]int{"": 3, "d e f": 2, "d e f g h i j k l": 2} {
		s := newStage(t, 6, strings.Fields(more)...)
		for _, a := range s.all {
			for range 100 {
				a.wantRecovery()
			}
		}
		most := 0
		for range 200 {
			s.pass(1, s.all...)
			wide := 0
			for _, a := range s.all {
				if n := a.nodes[s.node]; n.wide && n.waiting.Len(queue.Recovery) > 2*longQueue {
					wide++
				}
				a.finishAll()
			}
			if most = max(most, wide); s.c.nodes[s.node].waiting.Len(queue.Recovery) < 50 {
				break
			}
		}
		if most != want {
			t.Errorf("of %d pullers, %d had wide windows together", len(s.all), most)
		}
		for range 200 {
			s.pass(1, s.all...)
			for _, a := range s.all {
				a.finishAll()
			}
		}
		if held, waiting := s.home.pools[s.node].load(); held > 0 || waiting > 0 {
			t.Errorf("of %d pullers' registrations, %d run and %d wait", len(s.all), held, waiting)
		}
	}
}

func TestARegistrationThatStartsAtOnceIsNotReported(t *testing.T) {
	s := newStage(t, 1)
	s.b.wantRecovery().Served()
	if report := s.b.report(s.b.link, s.now); len(report.Nodes) > 0 {
		t.Errorf("the home was told of %v", report.Nodes)
	}
}

func TestARefusalClosesASlotAtBulkWorksExpense(t *testing.T) {
	s := newStage(t, 3)
	s.c.wantPages(100)
	s.talk(s.c)
	inWindow := s.b.wantRecovery()
	s.b.takeStarting()
	s.b.refuse(inWindow)
	refused := s.b.wantRecovery()
	s.talk(s.b)
	s.c.finishAll()
	s.talk(s.c, s.b)
	s.expect(0, 1, 2)

	s.b.refuse(refused)
	s.b.running = nil
	s.b.wantRecovery()
	s.talk(s.b)
	s.c.finishAll()
	s.talk(s.c, s.b)
	s.expect(0, 1, 1)
}

func TestARefusedRegistrationGetsTheLastOpenSlot(t *testing.T) {
	s := newStage(t, 2)
	s.b.wantRecovery() // in the window
	s.b.takeStarting()
	refused := s.b.wantRecovery()
	s.talk(s.b)
	s.c.wantPages(100)
	s.talk(s.c)
	s.expect(0, 1, 1)

	s.b.refuse(refused)
	s.b.running = nil
	s.b.wantRecovery()
	s.talk(s.b)
	s.c.finishAll()
	s.talk(s.c, s.b)
	s.expect(0, 1, 0)
}

// A member that has yet to connect may be running tasks on another home's grants.
func TestANewMembersShareIsKeptUntilItIsGivenUp(t *testing.T) {
	s := newStage(t, 8)
	s.home.setMembers([]string{"a", "b", "c", "d"}, s.now)
	s.b.wantPages(8)
	s.pass(absenceTicks/2, s.a, s.b, s.c)
	s.expect(0, 6, 0)
	s.pass(absenceTicks, s.a, s.b, s.c)
	s.expect(0, 6, 0)
	s.home.setMembers([]string{"a", "b", "c"}, s.now)
	s.talk(s.b)
	s.expect(0, 8, 0)
}

// The heirs of a frozen or cut-off puller have all its shards to register, and its snapshots to go on with.
func TestTheStuckPagesOfOneBorrowerCloseNoOthersWindow(t *testing.T) {
	faults := map[string]func(*stage){
		"frozen":  func(s *stage) { s.pass(leaseTicks+1, s.a, s.b) },
		"cut off": func(s *stage) { s.passProbing(quietTicks+1, true, false) },
	}
	for name, fault := range faults {
		for stuck := 1; stuck <= 6; stuck++ {
			t.Run(fmt.Sprint(name, " with ", stuck), func(t *testing.T) {
				s := newStage(t, 6)
				s.b.wantRecovery().Served() // so that it knows the node
				s.b.takeStarting()
				s.c.wantPages(stuck)
				s.talk(s.c)
				fault(s)
				for range 1000 {
					s.b.wantRecovery()
				}
				s.talk(s.b)
				s.a.wantPages(100)
				s.talk(s.a)
				for range 20 {
					if pages := stuck + len(s.a.running); pages > 6 {
						t.Fatalf("%d pages run on 6 slots", pages)
					}
					s.now += time.Millisecond
					s.a.finishAll()
					s.b.finishAll()
					s.talk(s.a, s.b)
				}
				if n := s.b.nodes[s.node]; s.now >= n.wideUntil {
					t.Error("the registrations have no leave for a wide window")
				}
			})
		}
	}
}

func TestOnlyLastingWorkCountsAgainstTheSlotsOfPages(t *testing.T) {
	s := newStage(t, 6)
	broker := &Broker{borrower: s.a.borrower}
	keepTwoSlots := func(length time.Duration) float64 {
		for range length / tick {
			for range 2 {
				read := new(Ticket)
				read.task = queue.Task[*Ticket]{Order: queue.Order{Lane: queue.Lane{Class: queue.History}}, Value: read}
				s.a.submit(s.node, read)
			}
			s.talk(s.a, s.b, s.c)
			s.pass(1, s.a, s.b, s.c)
			s.a.finishAll()
		}
		return broker.OtherSlots(s.node)
	}
	if slots := keepTwoSlots(2 * time.Second); slots > 0.2 {
		t.Errorf("a burst counts for %.2f slots", slots)
	}
	if slots := keepTwoSlots(2 * time.Minute); slots < 1.8 || slots > 2.2 {
		t.Errorf("two slots count for %.2f", slots)
	}
	if s.now += 10 * time.Second; broker.OtherSlots(s.node) > 0.2 {
		t.Errorf("work that is over counts for %.2f slots", broker.OtherSlots(s.node))
	}
}
