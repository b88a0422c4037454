package mysql

import (
	"cmp"
	"errors"
	"iter"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding/charmap"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/sink/destination"
	"github.com/fairfeed/fairfeed/internal/sink/mysql/expression"
	"github.com/fairfeed/fairfeed/internal/sink/replica"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// InnoDB moves a value off its row's page only if the column could hold offPageBytes, and the value has over inlineBytes.
const offPageBytes, inlineBytes = 256, 40

var (
	tooLarge   = regexp.MustCompile(`^` + fullMessage + `Error 1118\b`)
	badForText = regexp.MustCompile(`^` + fullMessage + `Error 1366\b`)
)

// fromLatin1 reads MySQL's, which is Windows-1252 with its gaps filled from Latin-1.
func fromLatin1(b byte) rune {
	if r := charmap.Windows1252.DecodeByte(b); r != utf8.RuneError {
		return r
	}
	return rune(b)
}

func appendFromLatin1(dst, text []byte) []byte {
	for _, b := range text {
		dst = utf8.AppendRune(dst, fromLatin1(b))
	}
	return dst
}

// lacks has the character sets to which TiDB does not always hold a column.
var lacks = map[string]func(rune) bool{
	"ascii": func(r rune) bool { return r >= utf8.RuneSelf },
	"utf8":  func(r rune) bool { return utf8.RuneLen(r) == utf8.UTFMax },
	"latin1": func(r rune) bool {
		_, has := charmap.Windows1252.EncodeRune(r)
		return !has && fromLatin1(byte(r)) != r
	},
}

func (dialect) ReadsBareBytes(c *fairfeedv1.Column) bool {
	return c.Charset == "latin1" && len(c.Members) == 0
}

func (dialect) Widenings(source *fairfeedv1.Table, refusal error, rows iter.Seq[[]row.Value]) replica.Widenings {
	needs, all := replica.Widenings{}, slices.Concat(source.Columns, source.VirtualColumns)
	check := func(c *fairfeedv1.Column, text []byte) {
		if lacks := lacks[c.Charset]; lacks != nil && utf8.Valid(text) && strings.ContainsFunc(string(text), lacks) {
			needs[c.Id] = replica.AnyCharacter
		}
	}
	for _, c := range all {
		check(c, []byte(c.GetDefaultValue()+c.GetOriginalDefault()+strings.Join(c.Members, "")))
	}
	if rows != nil {
		for values := range rows {
			for i, c := range source.Columns {
				if check(c, values[i].Bytes()); exceedsScale(c, values[i]) {
					needs[c.Id] = replica.Unrounded
				}
			}
		}
	}
	said, _ := errors.AsType[destination.Quoting](refusal)
	for i, c := range all {
		virtual := i >= len(source.Columns)
		// A DDL meets such text in an adopted column that was wider already.
		if lacks[c.Charset] != nil && rows == nil && badForText.MatchString(said.Full) && blames(said.Full, replica.Column{Name: c.Name}) {
			needs[c.Id] = replica.AnyCharacter
		}
		if tooLarge.MatchString(said.Full) && !virtual && isPinned(c) && !inPrimary(source, c) {
			needs[c.Id] |= replica.OffPage
		}
	}
	return needs
}

// Inherited cannot wait for a refusal, since the server puts a ? into a virtual column in silence.
func (d dialect) Inherited(source *fairfeedv1.Table, has replica.Widenings) replica.Widenings {
	needs, all := replica.Widenings{}, slices.Concat(source.Columns, source.VirtualColumns)
	for _, v := range source.VirtualColumns { // Each reads only earlier ones.
		if lacks[v.Charset] == nil {
			continue
		}
		unchecked := v.Charset == "latin1" // By default TiDB holds a column to the others.
		wider := func(c *fairfeedv1.Column) bool {
			kind, _ := row.Describe(c)
			anyScript := kind == row.JSON || (kind == row.Text || len(c.Members) > 0) && c.Charset != "latin1" && c.Charset != "ascii"
			return ((has[c.Id]|needs[c.Id])&replica.AnyCharacter != 0 || unchecked && anyScript) && d.reads(v.GeneratedExpression, c)
		}
		if slices.ContainsFunc(all, wider) || unchecked && strings.ContainsFunc(expression.Name.ReplaceAllString(v.GeneratedExpression, ""), lacks[v.Charset]) {
			needs[v.Id] = replica.AnyCharacter
		}
	}
	return needs
}

var varying = map[fairfeedv1.Column_Type]fairfeedv1.Column_Type{
	fairfeedv1.Column_CHAR: fairfeedv1.Column_VARCHAR, fairfeedv1.Column_VARCHAR: fairfeedv1.Column_VARCHAR,
	fairfeedv1.Column_BINARY: fairfeedv1.Column_VARBINARY, fairfeedv1.Column_VARBINARY: fairfeedv1.Column_VARBINARY,
}

// isPinned reports whether a string would take less of the page if its column were longer. It allows for AnyCharacter.
func isPinned(c *fairfeedv1.Column) bool {
	longer, isString := varying[c.Type]
	return isString && c.GetLength()*utf8.UTFMax > inlineBytes && (longer != c.Type || c.GetLength() < offPageLength(c))
}

func offPageLength(c *fairfeedv1.Column) uint32 {
	return uint32((offPageBytes-1)/cmp.Or(characterBytes[c.Charset], utf8.UTFMax) + 1)
}

// largerText allows for characters that take more bytes than they did.
var largerText = map[fairfeedv1.Column_Type]fairfeedv1.Column_Type{
	fairfeedv1.Column_TINYTEXT: fairfeedv1.Column_TEXT, fairfeedv1.Column_TEXT: fairfeedv1.Column_MEDIUMTEXT, fairfeedv1.Column_MEDIUMTEXT: fairfeedv1.Column_LONGTEXT,
}

// widerCollations lacks those that TiDB takes for binary.
var widerCollations = map[string]string{"utf8_general_ci": "utf8mb4_general_ci", "utf8_unicode_ci": "utf8mb4_unicode_ci"}

func widerCollation(narrow string) string { return cmp.Or(widerCollations[narrow], "utf8mb4_bin") }

func (d dialect) Recollate(source *fairfeedv1.Table, widenings replica.Widenings, computed string) string {
	if len(widenings) == 0 {
		return computed
	}
	return expression.WithSourceCollations(source, computed, func(c, to *fairfeedv1.Column) string {
		switch {
		case widenings[c.Id]&replica.AnyCharacter == 0:
			return ""
		case lacks[to.Charset] != nil:
			return d.collation("", widerCollation(to.Collation))
		}
		return d.collation("", to.Collation)
	})
}

// dropDoubtful takes away the virtual columns and indexes whose values the widenings may change, and those that read them.
func (d dialect) dropDoubtful(source *fairfeedv1.Table, widenings replica.Widenings) {
	isWidened := func(c *fairfeedv1.Column) bool {
		return widenings[c.Id]&replica.AnyCharacter != 0 && lacks[c.Charset] != nil
	}
	var dropped []*fairfeedv1.Column
	isDoubtful := func(computed string) bool {
		return expression.MayCompareOtherwise(source, computed, isWidened) || slices.ContainsFunc(dropped, func(c *fairfeedv1.Column) bool { return d.reads(computed, c) })
	}
	for _, v := range source.VirtualColumns { // Each reads only earlier ones.
		if isDoubtful(v.GeneratedExpression) {
			dropped = append(dropped, v)
		}
	}
	source.Indexes = slices.DeleteFunc(source.Indexes, func(index *fairfeedv1.Index) bool {
		return slices.ContainsFunc(index.Parts, func(part *fairfeedv1.Index_Part) bool { return isDoubtful(part.Expression) })
	})
	source.VirtualColumns = slices.DeleteFunc(source.VirtualColumns, func(v *fairfeedv1.Column) bool { return slices.Contains(dropped, v) })
}

func (d dialect) reads(computed string, c *fairfeedv1.Column) bool {
	return strings.Contains(strings.ToLower(computed), strings.ToLower(d.Quote(c.Name)))
}

func (d dialect) Widen(source *fairfeedv1.Table, widenings replica.Widenings) *fairfeedv1.Table {
	if len(widenings) == 0 {
		return source
	}
	source = proto.CloneOf(source)
	d.dropDoubtful(source, widenings)
	for _, c := range slices.Concat(source.Columns, source.VirtualColumns) {
		if widenings[c.Id]&replica.AnyCharacter != 0 && lacks[c.Charset] != nil {
			c.Type, c.Charset, c.Collation = cmp.Or(largerText[c.Type], c.Type), "utf8mb4", widerCollation(c.Collation)
		}
		if widenings[c.Id]&replica.Unrounded != 0 && isFloat(c) {
			c.Length, c.Scale = nil, nil
		}
		if widenings[c.Id]&replica.OffPage != 0 && isPinned(c) {
			c.Type, c.Length = varying[c.Type], new(max(c.GetLength(), offPageLength(c)))
		}
	}
	return source
}
