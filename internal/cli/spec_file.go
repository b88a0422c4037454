package cli

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"
	"google.golang.org/grpc/status"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/cli/notation"
	"github.com/fairfeed/fairfeed/internal/control/catalog/subscription"
	"github.com/fairfeed/fairfeed/internal/model/keys"
	"github.com/fairfeed/fairfeed/internal/model/sinkkind"
	"github.com/fairfeed/fairfeed/internal/sink"
	"github.com/fairfeed/fairfeed/internal/tidb/filter"
)

// specFile is a subscription as a file wants it.
type specFile struct {
	path string
	*draft
	// ranges has the keys that it would take at its destination.
	ranges keys.Set
}

// readSpecFiles reads files, and the YAML files in and below folders, but for hidden ones.
func readSpecFiles(cmd *cobra.Command, paths []string) (map[string]specFile, error) {
	files := map[string]specFile{}
	add := func(path string) error {
		file, err := readSpecFile(cmd, path)
		if err != nil {
			return err
		}
		if other, exists := files[file.spec.Name]; exists {
			return file.errorAt("name", fmt.Errorf("%s has the name %q too", other.path, file.spec.Name))
		}
		files[file.spec.Name] = file
		return nil
	}
	var errs []error
	for _, root := range paths {
		if info, err := os.Stat(root); err != nil || !info.IsDir() {
			errs = append(errs, add(root))
			continue
		}
		had := len(errs)
		err := walkYAML(root, map[string]bool{}, func(path string) { errs = append(errs, add(path)) })
		if err == nil && len(errs) == had {
			err = fmt.Errorf("%s has no .yaml or .yml file", root)
		}
		errs = append(errs, err)
	}
	return files, errors.Join(errs...)
}

// walkYAML follows links, and fails at any that it cannot, since --prune deletes what no file names. seen has the folders already read.
func walkYAML(folder string, seen map[string]bool, visit func(path string)) error {
	resolved, err := filepath.EvalSymlinks(folder)
	if err != nil || seen[resolved] {
		return err
	}
	seen[resolved] = true
	entries, err := os.ReadDir(folder)
	errs := []error{err}
	for _, entry := range entries {
		if strings.HasPrefix(entry.Name(), ".") {
			continue
		}
		path := filepath.Join(folder, entry.Name())
		switch info, err := os.Stat(path); {
		case err != nil:
			errs = append(errs, err)
		case info.IsDir():
			errs = append(errs, walkYAML(path, seen, visit))
		case namesYAML(strings.ToLower(path)):
			visit(path)
		}
	}
	return errors.Join(errs...)
}

func readSpecFile(cmd *cobra.Command, path string) (specFile, error) {
	fields := new(cobra.Command)
	fields.SetIn(cmd.InOrStdin())
	file := specFile{path: path, draft: newDraft(fields.Flags())}
	readNumbersAsDecimal(fields)
	if err := file.load(fields, path); err != nil {
		return file, err
	}
	for _, item := range file.items {
		if err := file.checkItem(item); err != nil {
			return file, fmt.Errorf("%s: line %d: %s: %s", path, item.line, item.field, status.Convert(err).Message())
		}
	}
	spec, err := file.finish(nil)
	if err == nil {
		var parsed subscription.Spec
		parsed, err = subscription.ParseSpec(spec)
		file.ranges = parsed.Ranges
	}
	// A replica has its parts in its URI.
	if sinks := new(sink.Host); err == nil && spec.Parts > 1 && sinks.OwnParts(spec.Sink) > 0 {
		spec.Sink, spec.Parts = sinks.WithOwnParts(spec.Sink, int(spec.Parts)), 1
	}
	return file, file.errorAt("", err)
}

// checkItem finds what is wrong with one value, whatever the others are.
func (f specFile) checkItem(item fileItem) (err error) {
	alone := &fairfeedv1.SubscriptionSpec{Name: "any", Tables: []string{"*.*"}}
	if fileFields[item.field].ofTables && strings.HasPrefix(item.text, "@") { // Its rules are checked with all the others.
		return nil
	}
	switch item.field {
	case "name":
		alone.Name = item.text
	case "parts":
		alone.Parts = f.spec.Parts
	case "tables":
		alone.Tables = append(alone.Tables, item.text)
	case "new_tables":
		alone.NewTables = []string{item.text}
	case "columns":
		alone.Columns = []string{item.text}
	case "where":
		alone.Where = []string{item.text}
	case "ranges":
		r, _ := notation.ParseRange(item.text) // It has been parsed once.
		alone.Tables, alone.Ranges = nil, []*fairfeedv1.KeyRange{r}
	case "sink":
		_, err = sink.Parse(item.text)
		return err
	case "routes":
		_, err = filter.ParseRoutes([]string{item.text})
		return err
	case "skip":
		_, err = sinkkind.Rules{Skip: []string{item.text}}.Skips()
		return err
	default:
		return nil
	}
	_, err = subscription.ParseSpec(alone)
	return err
}

// errorAt gives an error the file's path, and the line of a field, or else of a value that the error quotes.
func (f specFile) errorAt(field string, err error) error {
	if err == nil {
		return nil
	}
	where, refusal := f.path, status.Convert(err)
	for _, item := range f.items {
		if item.field == field || field == "" && item.field != "name" && strings.Contains(refusal.Message(), strconv.Quote(item.text)) {
			where = fmt.Sprintf("%s: line %d", f.path, item.line)
			break
		}
	}
	return plainError{status.Newf(refusal.Code(), "%s: %s", where, refusal.Message())}
}

// plainError has a code for the advice, and prints only its message, so that several can be joined.
type plainError struct{ *status.Status }

func (e plainError) Error() string              { return e.Message() }
func (e plainError) GRPCStatus() *status.Status { return e.Status }

// specField is a field of a file, with no values if it has its default.
type specField struct {
	name   string
	values []string
}

// fieldsOf returns a spec's, always in the same order. Its keys are merged, and written as prefixes where they can be.
func fieldsOf(spec *fairfeedv1.SubscriptionSpec) []specField {
	unless := func(isDefault bool, value any) []string {
		if isDefault {
			return nil
		}
		text := fmt.Sprint(value)
		if _, isEnum := value.(fmt.Stringer); isEnum {
			text = strings.ToLower(text[strings.LastIndex(text, "_")+1:])
		}
		return []string{text}
	}
	var prefixes, ranges []string
	for _, r := range keysOf(spec) {
		if r.Start != "" && r == keys.Prefix([]byte(r.Start)) {
			prefixes = append(prefixes, notation.Prefix([]byte(r.Start)))
		} else {
			ranges = append(ranges, notation.Range(r.Proto()))
		}
	}
	uri, rules := sinkkind.CutRules(spec.Sink)
	return []specField{
		{"name", []string{spec.Name}},
		{"prefixes", prefixes},
		{"ranges", ranges},
		{"tables", spec.Tables},
		{"columns", spec.Columns},
		{"where", spec.Where},
		{"new_tables", spec.NewTables},
		{"swaps", unless(spec.Swaps != fairfeedv1.SubscriptionSpec_SWAPS_STOP, spec.Swaps)},
		{"renames", unless(spec.Renames != fairfeedv1.SubscriptionSpec_RENAMES_DROP, spec.Renames)},
		{"start", unless(spec.StartTs == 0, spec.StartTs)},
		{"snapshot", []string{snapshotWords[spec.Start]}},
		{"previous_values", unless(!spec.PreviousValues, true)},
		{"keys_only", unless(!spec.KeysOnly, true)},
		{"copy", unless(spec.Copy == 0, spec.Copy)},
		{"copy_by_name", unless(!spec.CopyByName, true)},
		{"parts", unless(spec.Parts <= 1, spec.Parts)},
		{"priority", unless(spec.Priority == 0, spec.Priority)},
		{"scan_rate", unless(spec.ScanRowsPerSecond == 0, spec.ScanRowsPerSecond)},
		{"sink", unless(uri == "", uri)},
		{"routes", rules.Routes},
		{"skip", sinkkind.SkipsOf(spec.Sink).Words()},
	}
}

var snapshotWords = map[fairfeedv1.SubscriptionSpec_Start]string{
	fairfeedv1.SubscriptionSpec_SNAPSHOT: "exact", fairfeedv1.SubscriptionSpec_ROLLING: "rolling",
	fairfeedv1.SubscriptionSpec_NOW: "no", fairfeedv1.SubscriptionSpec_TIMESTAMP: "no",
}

// keysOf takes a spec that is valid.
func keysOf(spec *fairfeedv1.SubscriptionSpec) keys.Set {
	set, _ := subscription.ParseKeys(spec.Ranges, spec.Prefixes)
	return set
}

// writeYAML writes a spec, and some fields that no spec has.
func writeYAML(out io.Writer, spec *fairfeedv1.SubscriptionSpec, more ...specField) error {
	file := &yaml.Node{Kind: yaml.MappingNode}
	for _, field := range append(fieldsOf(spec), more...) {
		if len(field.values) == 0 {
			continue
		}
		value := &yaml.Node{Kind: yaml.SequenceNode}
		for _, text := range field.values {
			value.Content = append(value.Content, &yaml.Node{Kind: yaml.ScalarNode, Style: yaml.SingleQuotedStyle, Value: text})
		}
		if !fileFields[field.name].list {
			if value = value.Content[0]; field.name != "name" && field.name != "sink" {
				value.Style = 0
			}
		}
		file.Content = append(file.Content, &yaml.Node{Kind: yaml.ScalarNode, Value: field.name}, value)
	}
	encoder := yaml.NewEncoder(out)
	encoder.SetIndent(2)
	return encoder.Encode(file)
}
