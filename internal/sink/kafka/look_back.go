package kafka

import (
	"slices"

	"github.com/twmb/franz-go/pkg/kgo"

	"github.com/fairfeed/fairfeed/internal/sink/addressed"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/encoding"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// searchOffsets is how much of a partition's end says whose its records are.
const searchOffsets = 4096

// lookBack completes the entry of a topic that is new to the register, and takes its ends. If an earlier register was lost, any id may have
// rows anywhere in it. So it reads a whole partition and sets its end to 0, unless its last records are another program's, or there are none.
func (w *tableWriter) lookBack(topic *description, ends []int64, entry *topicEntry) error {
	if !slices.ContainsFunc(ends, func(end int64) bool { return end > 0 }) {
		return nil
	}
	r, err := w.openReader(topic)
	if err != nil {
		return err
	}
	defer r.close()
	found := pastKeys{java: w.rows.java, partitions: len(r.ends), byForm: map[string]*pastForm{}}
	for partition := range int32(min(len(ends), len(r.ends))) {
		from := max(r.starts[partition], r.ends[partition]-searchOffsets)
		own, foreign := false, from == r.starts[partition]
		err := r.read(partition, &from, func(record *kgo.Record) {
			own, foreign = own || readHeaders(record).writtenAs != nil, true
		})
		if err == nil && (own || !foreign) {
			ends[partition], err = 0, r.read(partition, new(r.starts[partition]), func(record *kgo.Record) { found.note(record, int(partition)) })
		}
		if err != nil {
			return err
		}
	}
	if len(found.byForm) == 0 {
		return nil
	}
	if w.hashesAsTiCDC() {
		if w.eventsOnly || len(r.ends) == 1 {
			return nil
		}
		return destination.Permanentf("topic %s has rows that its register has lost track of, so the sink cannot tell how they were partitioned; give it new topics", topic.name)
	}
	entry.Partitions, entry.PlainKeys = found.bestCount(), found.arePlain(w, topic.name)
	for name, s := range found.spreads(*entry) {
		if err := w.checkSpread(name, s, *entry); err != nil {
			return err
		}
		w.putSpread(name, s)
	}
	return w.commit()
}

// pastKeys sums up how the sink has written and hashed a topic's keys.
type pastKeys struct {
	java kgo.TopicPartitioner
	// partitions is how many the topic has, and used how many of the first have all the rows.
	partitions, used int
	byForm           map[string]*pastForm
	// firstFormat says that some were written under the register's format 1, and decimals that some have a Decimal in their schemas.
	firstFormat, decimals bool
}

type pastForm struct {
	addressed.Name
	// counts has the numbers of partitions by which all its keys may have been hashed.
	counts []int
}

func (p *pastKeys) note(record *kgo.Record, partition int) {
	h := readHeaders(record)
	if !h.isChange() || h.writtenAs == nil {
		return
	}
	name := encoding.KeyForm(record.Key)
	form := p.byForm[name]
	if form == nil {
		form = &pastForm{counts: countsUpTo(p.partitions)}
		p.byForm[name], p.decimals = form, p.decimals || encoding.HasDecimal(record.Key)
	}
	if form.Table == "" {
		form.Database, form.Table = encoding.TableIn(record.Value)
	}
	form.counts = slices.DeleteFunc(form.counts, func(count int) bool { return p.java.Partition(record, count) != partition })
	p.used, p.firstFormat = max(p.used, partition+1), p.firstFormat || h.store == nil
}

// bestCount returns the highest number of partitions that fits the most forms, and leaves out no row.
func (p *pastKeys) bestCount() int {
	fits := map[int]int{}
	for _, form := range p.byForm {
		for _, count := range form.counts {
			fits[count]++
		}
	}
	best := p.partitions
	for count := best; count >= p.used; count-- {
		if fits[count] > fits[best] {
			best = count
		}
	}
	return best
}

// arePlain goes by the tables too, since compaction may have taken every record of format 1.
func (p *pastKeys) arePlain(w *tableWriter, topic string) bool {
	if p.decimals || len(p.byForm) == 0 {
		return false
	}
	for _, t := range w.tables.ByID {
		if t.topic != topic {
			continue
		}
		if plain := t.keyForm(w.protocol.WithPlainKeys()); p.byForm[plain] != nil && plain != t.keyForm(w.protocol) {
			return true
		}
	}
	return p.firstFormat
}

// spreads sends a name's rows to every partition, unless their own keys' hashes lead to all their records.
func (p *pastKeys) spreads(topic topicEntry) map[addressed.Name]spread {
	all := map[addressed.Name]spread{}
	for name, form := range p.byForm {
		_, second := all[form.Name]
		all[form.Name] = spread{TopicID: topic.ID, KeyForm: name, Used: true, Everywhere: second || !slices.Contains(form.counts, topic.Partitions)}
	}
	delete(all, addressed.Name{}) // Only tombstones are left of those.
	return all
}

func (t *table) keyForm(protocol encoding.Protocol) string {
	anyRow := append([]byte(row.Range(t.Id).Start), make([]byte, 8)...)
	return encoding.KeyForm(protocol.Table(t.Table.Table).AppendKey(nil, anyRow, make([]row.Value, len(t.Columns))))
}
