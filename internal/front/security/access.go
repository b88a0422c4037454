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

// salvageGrants applies the good lines of a wrong file, so that a typo does not keep revoked tokens alive. A token on a
// wrong line keeps only what that line still asks for.
func salvageGrants(contents [][]byte, previous *accessList) *accessList {
	list := &accessList{grants: map[[sha256.Size]byte]grant{}}
	wrongLines := map[[sha256.Size]byte][][]string{}
	for line, words := range accessLines(contents[0]) {
		if list.add(words, line) == nil {
			continue
		}
		for _, word := range tokenLike.FindAllString(strings.Join(words, " "), -1) {
			if digest := sha256.Sum256([]byte(word)); previous.grants[digest].role|list.grants[digest].role != 0 {
				wrongLines[digest] = append(wrongLines[digest], words)
			}
		}
	}
	if list.peerToken == "" { // That cannot be meant: the pullers would refuse each other.
		list.peerToken = previous.peerToken
		if digest := sha256.Sum256([]byte(list.peerToken)); list.grants[digest].role == 0 && previous.grants[digest].role == Peer {
			list.grants[digest] = previous.grants[digest]
		}
	}
	for digest, lines := range wrongLines {
		kept := previous.grants[digest]
		if good, listed := list.grants[digest]; listed {
			kept = good
		}
		for _, words := range lines {
			kept = kept.stillAskedBy(words)
		}
		if list.grants[digest] = kept; kept.role == 0 {
			delete(list.grants, digest)
		}
	}
	return list
}

// stillAskedBy returns as much of g as a wrong line repeats. Words after another role's token are an attempt to limit it.
func (g grant) stillAskedBy(words []string) grant {
	if len(words) < 2 || !strings.EqualFold(words[0], g.roleName) || g.role != Consumer && len(words) > 2 {
		return grant{}
	}
	listed := strings.FieldsFunc(strings.Join(words[2:], " "), func(r rune) bool { return strings.ContainsRune(` ,;"'`, r) })
	// A word that is no name, such as !eu-secret, may have been meant to take something out of a prefix.
	allNames := !slices.ContainsFunc(listed, func(word string) bool { return !patternSyntax.MatchString(word) })
	g.patterns = slices.DeleteFunc(slices.Clone(g.patterns), func(pattern string) bool { return !allNames || !slices.Contains(listed, pattern) })
	return g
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
