package editions

import (
	"regexp"
	"slices"
	"strings"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

var (
	overlaps  = regexp.MustCompile(`subscription "(\w+)" delivers the keys`)
	elsewhere = regexp.MustCompile(`in the cluster of puller (\w+)`)
	uncleared = regexp.MustCompile(`sink of subscription "(\w+)" has yet to delete`)
)

// recover is an operator who wants some subscription to run.
func (d *deployment) recover() {
	defer d.withoutInterrupts()()
	d.startAll()
	if m, sub := d.anySubscription(); m != nil {
		d.logf("%s is to run at %s", sub.Name, m.name)
		d.makeRun(m, sub.Name, new(10))
	}
}

// makeRun does what each refusal says, until every part has a watermark.
func (d *deployment) makeRun(m *machine, name string, remedies *int) {
	for obstacle := d.catchUp(m, name); obstacle != nil && status.Code(obstacle) != codes.NotFound; {
		if *remedies--; *remedies < 0 {
			d.fail("no remedy works: %v", obstacle)
		}
		obstacle = d.remedy(m, name, obstacle.Error(), remedies)
		if d.restartExited(); obstacle == nil {
			obstacle = d.catchUp(m, name)
		}
	}
}

func (d *deployment) remedy(m *machine, name, obstacle string, remedies *int) error {
	switch {
	case obstacle == errPaused.Error():
		return d.update(m, &fairfeedv1.UpdateSubscriptionRequest{Name: name, Paused: new(false)})
	case strings.Contains(obstacle, "restart the pullers"):
		d.restartCluster(m.cluster)
	case strings.Contains(obstacle, "--claim"):
		return d.claim(m, name)
	case overlaps.MatchString(obstacle):
		return d.removeRival(m, obstacle)
	case uncleared.MatchString(obstacle):
		d.makeRun(m, uncleared.FindStringSubmatch(obstacle)[1], remedies)
	case strings.Contains(obstacle, "with a snapshot"):
		return d.seekTo(m, name, d.tick(), true)
	default:
		d.pass(2 * time.Minute)
	}
	return nil
}

// removeRival deletes the sink that obstacle names, in the cluster that it names.
func (d *deployment) removeRival(m *machine, obstacle string) error {
	if named := elsewhere.FindStringSubmatch(obstacle); named != nil {
		m = d.machines[slices.IndexFunc(d.machines, func(m *machine) bool { return m.name == named[1] })]
	}
	err := d.deleteAt(m, overlaps.FindStringSubmatch(obstacle)[1])
	if status.Code(err) == codes.NotFound { // A puller may not have heard of its delete yet.
		d.keepUp()
		return nil
	}
	return err
}

func (d *deployment) restartCluster(cluster *etcdServer) {
	for _, m := range d.machines {
		if m.cluster == cluster && m.answers() {
			d.kill(m)
			d.start(m)
		}
	}
}
