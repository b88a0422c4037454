package cli

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// fileFields gives the flag behind each field of a subscription file, so that both are parsed alike.
var fileFields = map[string]struct {
	flag string
	list bool
	// spaced says that an item may have spaces without quotes.
	spaced bool
	// ofTables says that an item may be @FILE.
	ofTables bool
}{
	"name":            {},
	"tables":          {flag: "table", list: true, ofTables: true},
	"columns":         {flag: "columns", list: true, spaced: true},
	"where":           {flag: "where", list: true, spaced: true},
	"new_tables":      {flag: "new-tables", list: true, ofTables: true},
	"swaps":           {flag: "swaps"},
	"renames":         {flag: "renames"},
	"prefixes":        {flag: "prefix", list: true},
	"ranges":          {flag: "range", list: true},
	"start":           {flag: "start"},
	"snapshot":        {flag: "snapshot"},
	"previous_values": {flag: "previous-values"},
	"keys_only":       {flag: "keys-only"},
	"copy":            {flag: "copy"},
	"copy_by_name":    {flag: "copy-by-name"},
	"sql_keys_only":   {flag: "sql-keys-only"},
	"parts":           {flag: "parts"},
	"priority":        {flag: "priority"},
	"sink":            {flag: "sink"},
	"routes":          {flag: "route", list: true, spaced: true},
	"skip":            {flag: "skip", list: true, spaced: true},
	"scan_rate":       {flag: "scan-rate"},
}

// fileItem is one value of a field.
type fileItem struct {
	field, text string
	line        int
}

// load takes from a YAML file the settings that the flags left out.
func (d *draft) load(cmd *cobra.Command, path string) error {
	text, err := readText(cmd, path)
	if err != nil {
		return err
	}
	fields, err := parseFields(text)
	lines := linesWithTags(text)
	for i := 0; err == nil && i < len(fields); i += 2 {
		err = cmp.Or(checkTags(fields[i+1], lines), checkEscapes(fields[i+1], text), d.setField(cmd.Flags(), filepath.Dir(path), fields[i], fields[i+1]))
	}
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// parseFields returns the names and values, alternating, of the one mapping in text.
func parseFields(text []byte) (fields []*yaml.Node, _ error) {
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; {
		var document yaml.Node
		switch err := decoder.Decode(&document); {
		case errors.Is(err, io.EOF) && fields == nil:
			return nil, errors.New("the file holds no settings")
		case errors.Is(err, io.EOF):
			return fields, nil
		case err != nil:
			return nil, err
		}
		switch top := document.Content[0]; {
		case top.ShortTag() == "!!null":
		case top.Kind != yaml.MappingNode:
			return nil, fmt.Errorf("line %d: expected fields, such as \"name: orders\"", top.Line)
		case fields != nil:
			return nil, fmt.Errorf("line %d: a second document; a file holds one subscription", top.Line)
		default:
			// Decoding to a map is what finds a repeated field.
			if err := top.Decode(new(map[string]yaml.Node)); err != nil {
				return nil, err
			}
			fields = top.Content
		}
	}
}

// lineBreak matches all that YAML counts as one.
var lineBreak = regexp.MustCompile(`\r\n|[\r\n\x{85}\x{2028}\x{2029}]`)

// linesWithTags returns the lines that have a !, by their numbers.
func linesWithTags(source []byte) map[int][]rune {
	lines := make(map[int][]rune)
	for i, line := range lineBreak.Split(string(source), -1) {
		if strings.Contains(line, "!") {
			lines[i+1] = []rune(line)
		}
	}
	return lines
}

// leadingTag allows for an anchor before it.
var leadingTag = regexp.MustCompile(`^(?:&\S+\s+)?(!\S*)`)

// checkTags refuses a value that begins with a !, which YAML takes away. A bare one leaves no trace in the node, so this looks at the source.
func checkTags(value *yaml.Node, lines map[int][]rune) error {
	const longestTag = 100
	for _, item := range append([]*yaml.Node{value}, value.Content...) {
		line := lines[item.Line]
		start := min(item.Column-1, len(line))
		if tag := leadingTag.FindStringSubmatch(string(line[start:min(start+longestTag, len(line))])); tag != nil && tag[1] != "!!str" && tag[1] != "!!binary" {
			return fmt.Errorf("line %d: YAML reads a leading ! as a tag; put the rule in single quotes", item.Line)
		}
	}
	return nil
}

// checkEscapes refuses "\x80" and above in double quotes, where YAML makes it a character of two bytes.
func checkEscapes(value *yaml.Node, source []byte) error {
	for _, item := range append([]*yaml.Node{value}, value.Content...) {
		for _, r := range item.Value {
			if item.Style != yaml.DoubleQuotedStyle || r < 0x80 || r > 0xff {
				continue
			}
			if escape := fmt.Appendf(nil, `\x%x`, r); bytes.Contains(bytes.ToLower(source), escape) {
				return fmt.Errorf("line %d: in double quotes, YAML reads %s as a character and not as a byte; use single quotes", item.Line, escape)
			}
		}
	}
	return nil
}

// setField looks in folder for the files that a value names.
func (d *draft) setField(flags *pflag.FlagSet, folder string, name, value *yaml.Node) error {
	field, known := fileFields[name.Value]
	if !known {
		return fmt.Errorf("line %d: unknown field %q; the fields are %s",
			name.Line, name.Value, strings.Join(slices.Sorted(maps.Keys(fileFields)), ", "))
	}
	if flags.Changed(field.flag) {
		return nil
	}
	items := []*yaml.Node{value}
	if field.list && value.Kind == yaml.SequenceNode {
		items = value.Content
	}
	for _, item := range items {
		var text string
		if field.spaced && item.Kind == yaml.MappingNode {
			return fmt.Errorf("line %d: YAML reads a colon as the end of a field's name; put the whole rule in quotes", item.Line)
		}
		if item.Decode(&text) != nil || item.ShortTag() == "!!null" {
			return fmt.Errorf("line %d: %s: expected one value, such as order/, a..m or 10m", item.Line, name.Value)
		}
		if d.items = append(d.items, fileItem{name.Value, text, item.Line}); field.flag == "" {
			d.spec.Name = text
			continue
		}
		if path, isFile := strings.CutPrefix(text, "@"); isFile && field.ofTables && !filepath.IsAbs(path) {
			text = "@" + folder + string(filepath.Separator) + path // Join would take .. back over a link.
		}
		err := flags.Lookup(field.flag).Value.Set(text)
		if field.list && !field.spaced && err == nil {
			err = checkOneKey(item, text)
		}
		if err != nil {
			return fmt.Errorf("line %d: %s: %q: %w", item.Line, name.Value, text, err)
		}
	}
	return nil
}

// checkOneKey refuses a list that is missing a dash, a space or a comma. YAML reads that as one value, which would match no key.
func checkOneKey(item *yaml.Node, text string) error {
	quoted := item.Style&(yaml.SingleQuotedStyle|yaml.DoubleQuotedStyle) != 0
	if !quoted && (strings.Contains(text, " ") || strings.HasPrefix(text, "-")) {
		return errors.New(`YAML reads this as one value. In a list, begin each line with "- ". If the key has a space or begins with a dash, put it in single quotes`)
	}
	return nil
}
