package cli

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
)

func draftSpec(flags, file string) (*fairfeedv1.SubscriptionSpec, error) {
	cmd := &cobra.Command{}
	cmd.SetIn(strings.NewReader(file))
	d := newDraft(cmd.Flags())
	readNumbersAsDecimal(cmd)
	args, err := pairWords(cmd, strings.Fields(flags))
	if err == nil {
		err = cmd.ParseFlags(args)
	}
	if err != nil {
		return nil, err
	}
	if file != "" {
		if err := d.load(cmd, "-"); err != nil {
			return nil, err
		}
	}
	return d.finish(cmd.Flags().Args())
}

func TestSettingsBecomeASpec(t *testing.T) {
	const ts = "464613801984000000"
	for _, test := range []struct{ flags, file, want string }{
		{flags: `s --prefix a\x2cb --prefix hex:00ff --range \x01..`, want: `prefixes: ["a,b", "\x00\xff"] ranges {start: "\x01"}`},
		{flags: "s --prefix a --start now", want: `prefixes: "a" start: NOW`},
		{flags: "s --prefix a --snapshot=no", want: `prefixes: "a" start: NOW`},
		{flags: "s --prefix a --snapshot=rolling", want: `prefixes: "a" start: ROLLING`},
		{flags: "--snapshot rolling --diff s --prefix a", want: `prefixes: "a" start: ROLLING previous_values: true`},
		{flags: "--snapshot off --previous-values 0", file: "name: s\nprefixes: a\nprevious_values: yes", want: `prefixes: "a" start: NOW`},
		{flags: "s --prefix=--diff --prefix --a", want: `prefixes: ["--diff", "--a"]`},
		{flags: "--snapshot no", file: "name: s\nprefixes: a", want: `prefixes: "a" start: NOW`},
		{file: "name: s\nprefixes: a\nstart: now\nsnapshot: Exact", want: `prefixes: "a" start: SNAPSHOT`},
		{flags: "s --prefix a --start " + ts, want: `prefixes: "a" start: TIMESTAMP start_ts: ` + ts},
		{flags: "s --span .. --start-ts " + ts + " --initial-scan=yes --diff", want: `ranges {} previous_values: true start_ts: ` + ts},
		{file: "\ufeff---\r\nname: s\r\n\r\nprefixes: [007, no]\r\nprevious_values: Yes\r\n---\r\n", want: `prefixes: ["007", "no"] previous_values: true`},
		{file: `{name: s, prefixes: ['t\xff', "é"]}`, want: `prefixes: ["t\xff", "é"]`},
		{file: "name: s\nranges: a..b\nstart: 2026-03-01T10:30:00Z\nscan_rate: 5", want: `ranges {start: "a" end: "b"} start: TIMESTAMP scan_rows_per_second: 5 start_ts: ` + ts},
		{file: "name: s\nprefixes: ['a b/', '-c', \\x20d]\nscan_rate: 0100", want: `prefixes: ["a b/", "-c", " d"] scan_rows_per_second: 100`},
		{file: "name: s\nprefixes: a\npriority: High", want: `prefixes: "a" priority: HIGH`},
		{flags: "--priority normal", file: "name: s\nprefixes: a\npriority: low", want: `prefixes: "a"`},
		{flags: "s --prefix flag", file: "name: other\nprefixes: [file]\nsnapshot: no", want: `prefixes: "flag" start: NOW`},
	} {
		want := &fairfeedv1.SubscriptionSpec{}
		if err := prototext.Unmarshal([]byte(`name: "s" parts: 1 `+test.want), want); err != nil {
			t.Fatal(err)
		}
		if got, err := draftSpec(test.flags, test.file); err != nil || !proto.Equal(got, want) {
			t.Errorf("%s %q:\ngot  %v, %v\nwant %v", test.flags, test.file, got, err, want)
		}
	}
}

func TestMistakesInAFileNameTheirLine(t *testing.T) {
	for file, want := range map[string]string{
		"name: s\nprefix: a":                   `line 2: unknown field "prefix"`,
		"name: s\nname: t":                     `line 2: mapping key "name" already defined`,
		"name: s\nprefixes:\n  - a\n  -\n":     "line 4: prefixes: expected one value",
		"name: s\nprefixes: ['']":              "line 2: prefixes: \"\": the prefix is empty",
		"name: s\nranges:\n  - {start: a}":     "line 3: ranges: expected one value",
		"name: s\n\nranges: [a-b]":             `line 3: ranges: "a-b": write a range as START..END`,
		"name: s\nprefixes: a/, b/":            "line 2: prefixes: \"a/, b/\": a comma does not separate prefixes",
		"name: s\nprefixes: [\"t\\xFF\"]":      "line 2: in double quotes",
		"name: s\nprefixes:\n  a/\n  b/\n":     `line 3: prefixes: "a/ b/": YAML reads this as one value`,
		"name: s\nprefixes:\n  - a/\n    b/\n": "line 3: prefixes: \"a/ b/\": YAML reads this as one value",
		"name: s\nprefixes: |\n  a/\n  b/\n":   `line 2: prefixes: "a/\nb/\n": "\n" is more likely a slip`,
		"name: s\nprefixes:\n  -a/\n":          "YAML reads this as one value",
		"name: s\nranges: ['a .. m']":          `" " is more likely a slip`,
		"name: s\nprefixes: [“a/”]":            `write \xe2\x80\x9c`,
		"name: s\nprefixes: [a/\u00a0]":        `"\u00a0" is more likely a slip`,
		"name: s\nprefixes: [a\u200b/]":        `"\u200b" is more likely a slip`,
		"name: s\npriority: 1":                 "choose high, normal or low",
		"name: s\nparts: -1":                   "line 2: parts",
		"name: s\nstart: 1772361000":           "line 2: start",
		"name: s\nprefixes: a\n---\nname: t":   "line 4: a second document",
		"- name: s":                            "line 1: expected fields",
		"name: s\n\tparts: 1":                  "line 2",
		"# nothing\n":                          "holds no settings",
		"name: s":                              "no keys to follow",
	} {
		if _, err := draftSpec("", file); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q: got %v, want %s", file, err, want)
		}
	}
}
