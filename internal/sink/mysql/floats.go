package mysql

import (
	"fmt"
	"math"
	"strconv"
	"strings"

	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/tidb/row"
)

// maxFloatScale is the most decimals that the server's rounding leaves as they are.
const maxFloatScale = 15

// keepsScale reports whether a FLOAT or a DOUBLE has its (M,D) at the server.
func keepsScale(c *fairfeedv1.Column) bool {
	return c.Length != nil && c.Scale != nil && *c.Scale <= maxFloatScale
}

func isFloat(c *fairfeedv1.Column) bool {
	return c.GetType() == fairfeedv1.Column_FLOAT || c.GetType() == fairfeedv1.Column_DOUBLE
}

// exceedsScale reports whether the server's rounding would change more than the last bits of a value.
func exceedsScale(c *fairfeedv1.Column, v row.Value) bool {
	if !isFloat(c) || !keepsScale(c) || v.IsNull() {
		return false
	}
	f, unit := v.Float64(), math.Pow10(int(*c.Scale))
	noise := max(math.Abs(f), 1) * 0x1p-51
	if c.Type == fairfeedv1.Column_FLOAT {
		noise += math.Abs(f) * 0x1p-23
	}
	_, fraction := math.Modf(f)
	return math.Abs(fraction-math.Round(fraction*unit)/unit) > noise
}

// Rounding goes by the error of the server's rounding, which is under half a double's last bit from 2 up.
func (d dialect) Rounding(c *fairfeedv1.Column) (size, doubtful string) {
	if isFloat(c) && c.Length != nil && !keepsScale(c) {
		size = fmt.Sprintf("(%d,%d)", c.GetLength(), c.GetScale())
	}
	return size, fmt.Sprintf("%[1]s <> 0 AND abs(%[1]s) < 2", d.Quote(c.GetName()))
}

// appendFloat writes the very bits that the server will store, so that the same literal finds them again.
// It has an exponent, unless it is the bound of a FLOAT(M,D) and stands for the float just past that.
func appendFloat(dst []byte, c *fairfeedv1.Column, f float64) []byte {
	if keepsScale(c) {
		// The server rounds the fraction alone, which may move the last bit.
		unit, whole := math.Pow10(int(*c.Scale)), math.Floor(f)
		f = whole + math.RoundToEven((f-whole)*unit)/unit
		if c.Type == fairfeedv1.Column_FLOAT {
			bound := math.Copysign(math.Pow10(int(*c.Length)-int(*c.Scale))-1/unit, f)
			if math.Abs(f) > math.Abs(bound) && float32(f) == float32(bound) {
				return strconv.AppendFloat(dst, bound, 'f', -1, 64)
			}
			f = float64(float32(f))
		}
	}
	// The server reads a double first, and the shortest digits of the largest float are out of range.
	return strconv.AppendFloat(dst, f, 'e', -1, 64)
}

// pastBound returns the comparison that finds what a bound stands for, and nothing for
// another literal. MySQL takes any comparison with that float itself for false.
func pastBound(literal string) string {
	bound, err := strconv.ParseFloat(literal, 32)
	if err != nil || strings.Contains(literal, "e") {
		return ""
	}
	operator := " > "
	if bound < 0 {
		operator = " < "
	}
	return operator + strconv.FormatFloat(float64(math.Nextafter32(float32(bound), 0)), 'e', -1, 64)
}
