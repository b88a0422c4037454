package sinkkind

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
)

// Rules are what every sink of tables may do to its stream. They are the parameters route and skip of its URI, so
// that they go wherever that does, and a release that would not follow them refuses the sink.
type Rules struct {
	Routes []string
	// Skip has words, or lists of them with commas.
	Skip []string
}

// CutRules returns a URI without its rules, and otherwise as it was written.
func CutRules(uri string) (rest string, rules Rules) {
	rest, query, _ := strings.Cut(uri, "?")
	values, _ := url.ParseQuery(query)
	if rules = (Rules{values["route"], values["skip"]}); len(rules.Routes)+len(rules.Skip) == 0 {
		return uri, rules
	}
	others := slices.DeleteFunc(strings.Split(query, "&"), func(param string) bool {
		name, _, _ := strings.Cut(param, "=")
		name, _ = url.QueryUnescape(name)
		return name == "route" || name == "skip"
	})
	return strings.TrimSuffix(rest+"?"+strings.Join(others, "&"), "?"), rules
}

var paramEscaper = strings.NewReplacer("%", "%25", "&", "%26", "#", "%23", "+", "%2B", ";", "%3B", " ", "%20")

// AddTo returns a URI with r after any rules that it has.
func (r Rules) AddTo(uri string) string {
	for _, route := range r.Routes {
		uri = withParam(uri, "route", route)
	}
	if len(r.Skip) > 0 {
		uri = withParam(uri, "skip", strings.Join(r.Skip, ","))
	}
	return uri
}

// Skips says what a copy goes without. With any it is an archive, from which no reload, list or sweep deletes either.
type Skips struct {
	// Delete is for rows. Truncate and Drop are for tables and partitions.
	Delete, Truncate, Drop bool
}

// Skips returns those that it knows even if it fails.
func (r Rules) Skips() (s Skips, err error) {
	for _, words := range r.Skip {
		for word := range strings.SplitSeq(words, ",") {
			if skip := s.byWord()[strings.ToLower(strings.TrimSpace(word))]; skip != nil {
				*skip = true
			} else {
				err = fmt.Errorf("skip takes delete, truncate and drop, and not %.20q", word)
			}
		}
	}
	return s, err
}

// SkipsOf takes a URI that its sink has checked.
func SkipsOf(uri string) Skips {
	_, rules := CutRules(uri)
	skips, _ := rules.Skips()
	return skips
}

func (s *Skips) byWord() map[string]*bool {
	return map[string]*bool{"delete": &s.Delete, "truncate": &s.Truncate, "drop": &s.Drop}
}

// Words lists them, always in the same order.
func (s Skips) Words() []string {
	return slices.DeleteFunc([]string{"delete", "truncate", "drop"}, func(word string) bool { return !*s.byWord()[word] })
}

// Any reports whether the copy is an archive.
func (s Skips) Any() bool { return s != Skips{} }
