package destination

// Sifter is how every sink finds the rows that its destination refuses, when the answer does not name them.
// It halves a refused piece until one row is left. Pieces then double again, since such rows tend to come together.
// The rows must be tried in order, each piece from the first that is still owed. The zero value limits nothing.
type Sifter struct {
	// suspects is how many of the next rows have a refused one among them. While that is 0, most limits a piece unless it is 0 too.
	suspects, most int
}

// Limit returns how many rows the next piece may have, of those that it could.
func (s *Sifter) Limit(rows int) int {
	switch {
	case s.suspects > 0:
		return min(rows, (s.suspects+1)/2)
	case s.most > 0:
		return min(rows, s.most)
	}
	return rows
}

// Taken notes that the destination took a piece of so many rows.
func (s *Sifter) Taken(rows int) {
	if s.suspects = max(s.suspects-rows, 0); s.most > 0 {
		s.most = max(s.most, 2*rows)
	}
}

// Refused notes that it refused one. It reports whether that was a single row, which the caller must then deal with and pass.
func (s *Sifter) Refused(rows int) (found bool) {
	if s.suspects, s.most = rows, 1; rows == 1 {
		s.suspects = 0
	}
	return rows == 1
}
