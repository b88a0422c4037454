package editions

import (
	"cmp"
	"math/rand/v2"

	"github.com/fairfeed/fairfeed/internal/model/keys"
)

// rows is a copy that applies events as they come. An absent key has the value 0.
type rows [keyCount]int

func (r *rows) deleteIf(doomed func(key []byte) bool) {
	for k := range key(keyCount) {
		if doomed([]byte(k.String())) {
			r[k] = 0
		}
	}
}

type version struct{ epoch, ts uint64 }

func (v version) compare(other version) int {
	return cmp.Or(cmp.Compare(v.epoch, other.epoch), cmp.Compare(v.ts, other.ts))
}

// delivery is a row, or a clear if cleared is set.
type delivery struct {
	version version
	key     key
	value   int
	cleared *keys.Share
	from    source
	// onlyOwn limits a clear to the rows that came with its label.
	onlyOwn bool
	// isNotice says that such a clear does not outrank others' later rows, as a topic's deletes do.
	isNotice bool
}

// source is a subscription, and the label by which a destination knows its rows.
type source struct {
	id    uint64
	label string
}

func (d delivery) clears(k key, writer source) bool {
	return d.cleared.Contains([]byte(k.String())) && (!d.onlyOwn || d.from.label == writer.label)
}

// destination is a copy that gets its deliveries in any order, and some of them twice. It goes by versions alone.
type destination struct{ sent []delivery }

func (d *destination) send(one delivery) { d.sent = append(d.sent, one) }

func (d *destination) read(random *rand.Rand) rows {
	arrivals := append(d.sent[len(d.sent)/2:len(d.sent):len(d.sent)], d.sent...)
	random.Shuffle(len(arrivals), func(i, j int) { arrivals[i], arrivals[j] = arrivals[j], arrivals[i] })
	var result versioned
	for _, one := range arrivals {
		result.apply(one)
	}
	return result.rows
}

// versioned is a copy that follows the readers' rule.
type versioned struct {
	rows     rows
	versions [keyCount]version
	sources  [keyCount]source
}

func (v *versioned) apply(one delivery) {
	if one.cleared == nil {
		if one.version.compare(v.versions[one.key]) >= 0 {
			v.rows[one.key], v.versions[one.key], v.sources[one.key] = one.value, one.version, one.from
		}
		return
	}
	for k := range key(keyCount) {
		if one.version.compare(v.versions[k]) > 0 && one.clears(k, v.sources[k]) {
			if v.rows[k] = 0; !one.isNotice {
				v.versions[k] = one.version
			}
		}
	}
}
