package mysql

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// sqlType is the text of one, in pieces. detail is what else its parentheses hold: a scale, or members.
type sqlType struct {
	name, detail, charset string
	length                int
	unsigned              bool
}

var typeSyntax = regexp.MustCompile(`(?s)^(\w*)(?:\((\d*)(.*)\))?( unsigned)?(?: CHARACTER SET '(\w+)')?`)

func parseType(text string) sqlType {
	match := typeSyntax.FindStringSubmatch(text)
	length, _ := strconv.Atoi(match[2]) // Some have none.
	return sqlType{name: match[1], length: length, detail: match[3], unsigned: match[4] != "", charset: match[5]}
}

// families has the types whose names say how much they hold, from the least.
var families = [][]string{
	{"tinyint", "smallint", "mediumint", "int", "bigint"}, {"tinytext", "text", "mediumtext", "longtext"}, {"tinyblob", "blob", "mediumblob", "longblob"},
	{"varchar", "mediumtext", "longtext"}, {"varbinary", "blob", "mediumblob", "longblob"},
}

// textCharacters always fit a TEXT.
const textCharacters = 1<<14 - 1

// holds reports whether a type is sure to have room for every value of another.
func (t sqlType) holds(old sqlType) bool {
	if t.unsigned != old.unsigned || t.charset != old.charset && t.charset != "utf8mb4" {
		return false
	}
	for _, family := range families {
		if from, to := slices.Index(family, old.name), slices.Index(family, t.name); from >= 0 && from < to {
			return true
		}
	}
	switch {
	case t.name == "text" && old.name == "varchar":
		return old.length <= textCharacters
	case t.name != old.name && t.name != "var"+old.name:
		return false
	case strings.HasSuffix(t.name, "text"): // Its limit is in bytes.
		return t.charset == old.charset || old.charset == "utf8" || old.charset == "ascii"
	case t.name == "enum" || t.name == "set":
		return strings.HasPrefix(t.detail+",", old.detail+",")
	}
	return strings.HasSuffix(t.name, "int") || t.length == 0 && old.detail != "" || t.length >= old.length && t.detail == old.detail
}
