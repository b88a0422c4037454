// Package size reads sizes as people write them.
package size

import (
	"fmt"
	"regexp"
	"strings"

	"github.com/dustin/go-humanize"
)

var thousands = regexp.MustCompile(`^[1-9]\d{0,2}(,\d{3})+(\.\d+)?[^\d,]*$`)

// Parse returns the bytes in text such as 1.5GiB. A comma may only set off thousands: the library would read 1,5 as 15.
func Parse(text string) (uint64, error) {
	if strings.Contains(text, ",") && !thousands.MatchString(text) {
		return 0, fmt.Errorf("%q has a comma in place of a decimal point", text)
	}
	return humanize.ParseBytes(text)
}
