package row

import "github.com/fairfeed/fairfeed/internal/model/keys"

// A bound that lies inside a table is mostly the key of some row or index entry, and so has that row's values.

// Widen moves the bounds of r out to the edges of their tables.
func Widen(r keys.Range) keys.Range {
	if r.Start = r.Start[:min(len(r.Start), prefixBytes)]; r.End != keys.Infinity && len(r.End) > prefixBytes {
		r.End = keys.Prefix([]byte(r.End[:prefixBytes])).End
	}
	return r
}

// WidenAll is Widen for a set.
func WidenAll(set keys.Set) keys.Set {
	ranges := make([]keys.Range, len(set))
	for i, r := range set {
		ranges[i] = Widen(r)
	}
	return keys.NewSet(ranges...)
}

// WholeTables returns set without the tables of which it lacks some keys of part.
func WholeTables(set, part keys.Set) keys.Set {
	if len(set) == 0 {
		return nil
	}
	return WidenAll(set).Subtract(WidenAll(part.Subtract(set)))
}
