// Package manual finds the commands in a page of the manual, so that tests can run them.
package manual

import (
	"regexp"
	"strings"
)

// A comment just above a block says why it is not run. An output block just below has lines that it must print, in order.
var shellBlock = regexp.MustCompile("(?s)(<!-- not run: [^\n]*-->\n)?```sh\n(.*?)```(?:\n\n```output\n(.*?)```)?")

// Block is some commands, and the lines that the page says they print.
type Block struct{ Script, Output string }

// Blocks returns those of a page's blocks that are meant to run.
func Blocks(page string) (blocks []Block) {
	for _, match := range shellBlock.FindAllStringSubmatch(page, -1) {
		if match[1] == "" {
			blocks = append(blocks, Block{Script: match[2], Output: match[3]})
		}
	}
	return blocks
}

// Agrees reports whether printed has the block's output, as whole lines and in order.
func (b Block) Agrees(printed string) bool {
	rest := "\n" + printed
	for line := range strings.Lines(b.Output) {
		_, after, found := strings.Cut(rest, "\n"+line)
		if !found {
			return false
		}
		rest = "\n" + after
	}
	return true
}
