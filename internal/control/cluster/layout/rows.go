package layout

import "github.com/fairfeed/fairfeed/internal/model/keys"

const (
	// rowsShare is how much of a census's weight goes by rows. Until load has been
	// measured they are the best guess at the changes, and they are what a snapshot costs.
	rowsShare = 0.75
	// The store is asked for the rows of sizedParts ranges, and then within those that have over twice their due.
	sizedParts, partsOfHeavy = 256, 8
)

// CountRows returns the rows in each of spans.
type CountRows func(spans []keys.Range) ([]uint64, error)

// sized is the runs from first up to end.
type sized struct {
	first, end int
	rows       float64
}

// ByRows returns a census's profile with as much weight, but more of it where the rows are.
// After an error, or if the store knows of no rows, it returns p.
func (p *Profile) ByRows(count CountRows) (*Profile, error) {
	parts, total, err := p.size(sized{end: p.Runs()}, sizedParts, count)
	if err != nil || total == 0 {
		return p, err
	}
	rows := make([]float64, p.Runs())
	var sum float64
	for len(parts) > 0 {
		part := parts[0]
		parts = parts[1:]
		if part.rows > 2*total/sizedParts && part.end-part.first > 1 {
			finer, _, err := p.size(part, partsOfHeavy, count)
			if err != nil {
				return p, err
			}
			parts = append(parts, finer...)
			continue
		}
		for run := part.first; run < part.end; run++ {
			rows[run] = part.rows / float64(part.end-part.first)
		}
		sum += part.rows
	}
	weighed := new(Profile)
	for run, start := range p.starts {
		weighed.add(start, (1-rowsShare)*(p.sums[run]-p.before(run))+rowsShare*p.Total()*rows[run]/max(sum, 1))
	}
	return weighed, nil
}

// size divides whole into at most n parts, and counts their rows.
func (p *Profile) size(whole sized, n int, count CountRows) (parts []sized, total float64, _ error) {
	runs := whole.end - whole.first
	parts = make([]sized, min(n, runs))
	spans := make([]keys.Range, len(parts))
	for i := range parts {
		parts[i] = sized{first: whole.first + runs*i/len(parts), end: whole.first + runs*(i+1)/len(parts)}
		spans[i] = keys.Range{Start: p.starts[parts[i].first], End: keys.Infinity}
		if parts[i].end < p.Runs() {
			spans[i].End = p.starts[parts[i].end]
		}
	}
	counts, err := count(spans)
	for i, rows := range counts {
		parts[i].rows, total = float64(rows), total+float64(rows)
	}
	return parts, total, err
}
