package security

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"iter"
	"regexp"
	"slices"
	"strings"
)

// Role is a kind of caller. Roles combine with |.
type Role uint8

// The roles of the access file.
const (
	Admin Role = 1 << iota
	Monitor
	Consumer
	Peer

	AnyRole = Admin | Monitor | Consumer | Peer
)

var roleByName = map[string]Role{"admin": Admin, "monitor": Monitor, "consumer": Consumer, "peer": Peer}

var (
	// A # within a word starts none, lest it shorten a token in silence.
	comment = regexp.MustCompile(`(^|\s)#.*`)
	// RFC 6750's alphabet, and too long to guess.
	tokenLike   = regexp.MustCompile(`[A-Za-z0-9._~+/-]{16,512}=*`)
	tokenSyntax = regexp.MustCompile(`^` + tokenLike.String() + `$`)
	// A subscription's name, or the start of one and a star.
	patternSyntax = regexp.MustCompile(`^([A-Za-z0-9._-]+\*?|\*)$`)
)

// accessList is a parsed access file.
type accessList struct {
	// Keyed by digest, so that the time of a look-up says nothing about any token.
	grants map[[sha256.Size]byte]grant
	// peerToken is what this puller presents to the others.
	peerToken string
}

// grant is what one token may do.
type grant struct {
	role     Role
	roleName string
	patterns []string
	line     int
}

func (g grant) covers(subscription string) bool {
	return slices.ContainsFunc(g.patterns, func(pattern string) bool {
		prefix, wild := strings.CutSuffix(pattern, "*")
		return subscription == pattern || wild && strings.HasPrefix(subscription, prefix)
	})
}

// parseAccessList reads a puller's access file.
func parseAccessList(contents [][]byte) (*accessList, error) {
	list, err := parseGrants(contents)
	if err == nil && list.peerToken == "" {
		return nil, errors.New(`no line "peer TOKEN": a puller needs one to call itself and the others`)
	}
	return list, err
}

// parseGrants reads lines of ROLE TOKEN [SUBSCRIPTION...]. Its errors quote
// nothing from the file: on a bad line, any word may be the token.
func parseGrants(contents [][]byte) (*accessList, error) {
	list := &accessList{grants: map[[sha256.Size]byte]grant{}}
	for line, words := range accessLines(contents[0]) {
		if err := list.add(words, line); err != nil {
			return nil, fmt.Errorf("line %d: %w", line, err)
		}
	}
	return list, nil
}

// salvageGrants applies the good lines of a wrong file, so that a typo does not keep revoked tokens alive. A token on
// a bad line keeps what it had, so that a typo ends no streams either. A file with no good line is taken for no edit.
func salvageGrants(contents [][]byte, previous *accessList) *accessList {
	list := &accessList{grants: map[[sha256.Size]byte]grant{}}
	var doubtful []string
	for line, words := range accessLines(contents[0]) {
		if list.add(words, line) != nil {
			doubtful = append(doubtful, tokenLike.FindAllString(strings.Join(words, " "), -1)...)
		}
	}
	if len(list.grants) == 0 {
		return previous
	}
	for _, word := range doubtful {
		digest := sha256.Sum256([]byte(word))
		if had, known := previous.grants[digest]; known && list.grants[digest].role == 0 {
			list.grants[digest] = had
		}
	}
	if list.peerToken == "" { // That cannot be meant: the pullers would refuse each other.
		list.peerToken = previous.peerToken
		for digest, had := range previous.grants {
			if had.role == Peer {
				list.grants[digest] = had
			}
		}
	}
	return list
}

// accessLines yields the number and the words of each line that has any outside its comment.
func accessLines(content []byte) iter.Seq2[int, []string] {
	return func(yield func(int, []string) bool) {
		lines := strings.NewReplacer("\r\n", "\n", "\r", "\n").Replace(string(content))
		for i, line := range strings.Split(lines, "\n") {
			if words := strings.Fields(comment.ReplaceAllString(line, "")); len(words) > 0 && !yield(i+1, words) {
				return
			}
		}
	}
}

func (l *accessList) add(words []string, line int) error {
	roleName := strings.ToLower(words[0])
	role, ok := roleByName[roleName]
	if !ok || len(words) < 2 {
		return errors.New("want a role (admin, monitor, consumer or peer), a space and a token")
	}
	token, patterns := words[1], words[2:]
	switch {
	case !tokenSyntax.MatchString(token):
		return errors.New("a token is 16 to 512 letters, digits or ._~+/- characters, unquoted; try `openssl rand -hex 24`")
	case role == Consumer && len(patterns) == 0:
		return errors.New("list the consumer's subscriptions after its token")
	case role != Consumer && len(patterns) > 0:
		return errors.New("only a consumer's token can be limited to some subscriptions; start a comment with #")
	}
	for i, pattern := range patterns {
		if !patternSyntax.MatchString(pattern) {
			return fmt.Errorf("word %d is not a subscription's name or a prefix ending in *; separate names with spaces", i+3)
		}
	}
	digest := sha256.Sum256([]byte(token))
	if earlier, ok := l.grants[digest]; ok {
		return fmt.Errorf("the same token is on line %d", earlier.line)
	}
	l.grants[digest] = grant{role: role, roleName: roleName, patterns: patterns, line: line}
	if role == Peer && l.peerToken == "" {
		l.peerToken = token
	}
	return nil
}
