package security

// Caller returns a value that is the same for all Authorization headers with one token, however they spell it. Without tokens, all callers are one.
func (g *Guard) Caller(authorization string) string {
	if !g.Authenticates() {
		return ""
	}
	return tokenOf(authorization)
}
