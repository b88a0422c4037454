package expression

import (
	"regexp"
	"strings"
)

// The store has no values for a virtual column, and MariaDB computes many expressions in its own way.
// So it gets only those whose every operation is among the signatures. Each kind of value has a letter.
const (
	kindInteger  = "I"
	kindUnsigned = "P" // Only as the target of a cast.
	kindFraction = "N" // A decimal or a float, as it was written.
	kindComputed = "R" // Any other number. Its zeros may be printed in other ways.
	kindText     = "S"
	kindLiteral  = "L" // Text whose collation comes from no column.
	kindMember   = "E" // Of an ENUM.
	kindDate     = "D"
	kindDateTime = "T"
	kindInstant  = "U" // With a fraction of a second, which MariaDB would cut and not round.
	kindJSON     = "J"
	kindUnit     = "V" // Of time, or an interval.
	kindNull     = "Z"
	kindUnknown  = "X"
)

// A few functions agree only on some literals. To the others, those are like any.
const (
	kindConstant    = "K"
	kindSpeltDate   = "M"
	kindDigitFormat = "F"
)

var generalize = strings.NewReplacer(kindConstant, kindInteger, kindSpeltDate, kindLiteral, kindDigitFormat, kindLiteral)

type signature struct {
	call   *regexp.Regexp
	result string
}

func takes(functions, arguments, result string) signature {
	return signature{regexp.MustCompile("^(" + strings.ReplaceAll(functions, " ", "|") + ") (" + arguments + ")$"), result}
}

const choices = "coalesce ifnull"

// The first that fits counts. A test compares each with MySQL, which TiDB follows.
var signatures = []signature{
	takes("sum product abs mod floor ceil ceiling greatest least", "I+", kindInteger),
	takes("round truncate", "IK?", kindInteger),
	takes("sum", "IV", kindInteger+kindUnit), // A negative interval.
	takes("sum product quotient abs", "[INR]+", kindComputed),
	takes("floor ceil ceiling round truncate", "[NR]K?", kindComputed),
	takes("bits bit_count logic not", "I+", kindInteger),
	takes("comparison", "[INR]+|[SL]*S[SL]*|EL+|[DTU][DTUM]+|[^X]Z", kindInteger),
	takes("isnull", "[^X]", kindInteger),
	takes("sign", "[INR]", kindInteger),
	takes("nullif", "II", kindInteger),
	takes("nullif", "S[SL]", kindText),

	takes("concat concat_ws", "[INLDTU]+", kindLiteral),
	takes("concat concat_ws", "[INSELDTU]+", kindText),
	takes("lower upper lcase ucase trim ltrim rtrim reverse left right substr substring mid", "SI*", kindText),
	takes("replace", "SLL", kindText),
	takes("substring_index", "S[SL]I", kindText),
	takes("md5 sha sha1 hex", "[SI]", kindLiteral),
	takes("sha2", "SK", kindLiteral),
	takes("length octet_length bit_length char_length character_length ascii crc32", "S", kindInteger),
	takes("locate find_in_set", "LS", kindInteger),
	takes("instr like", "SL", kindInteger),

	takes("year quarter month weekofyear day dayofmonth dayofweek dayofyear weekday to_days to_seconds datediff", "[DTU]+", kindInteger),
	takes("week yearweek", "[DTU]K?", kindInteger),
	takes("hour minute second microsecond", "[TU]", kindInteger),
	takes("timestampdiff", "V[DTU]+", kindInteger),
	takes("interval", "IV", kindUnit),
	takes("date last_day", "[DTU]", kindDate),
	takes("sum date_add date_sub adddate subdate", "[DT]V", kindDateTime),
	takes("sum date_add date_sub adddate subdate", "UV", kindInstant),
	takes("date_format", "[DTU]F", kindLiteral),

	takes("json_extract", "JL", kindJSON),
	takes("json_unquote", "J", kindText),
	takes("json_length json_depth", "JL?", kindInteger),

	takes(choices, "[IZ]+", kindInteger),
	takes(choices, "[INRZ]+", kindComputed),
	takes(choices, "[LZ]+", kindLiteral),
	takes(choices, "[SLZ]+", kindText),
	takes(choices, "[DZ]+", kindDate),
	takes(choices, "[TZ]+", kindDateTime),
	takes(choices, "[TUZ]+", kindInstant),

	// The second letter is the target's, which may be the column itself.
	takes("cast", "[INRS]I|SP", kindInteger),
	takes("cast", "[INRS]N", kindComputed),
	takes("cast", "[INSELDTUJ]S", kindLiteral),
	takes("cast", "[DT]D", kindDate),
	takes("cast", "[DT]T", kindDateTime),
	takes("cast", "[DT]U", kindInstant),
	takes("cast", "JJ", kindJSON),
}

func resultOf(function, arguments string) string {
	switch {
	case function == "" && len(arguments) == 1:
		return arguments
	case function == "":
		function = "coalesce"
	case function == "if" || function == "case":
		return resultOfBranches("logic", "", arguments)
	case function == "switch" && arguments != "":
		return resultOfBranches("comparison", arguments[:1], arguments[1:])
	}
	call := function + " " + arguments
	for _, s := range signatures {
		if s.call.MatchString(call) || s.call.MatchString(generalize.Replace(call)) {
			return s.result
		}
	}
	return kindUnknown
}

// resultOfBranches takes pairs of a condition and a value, and perhaps a last value.
func resultOfBranches(test, conditions, branches string) string {
	var values string
	for ; len(branches) > 1; branches = branches[2:] {
		conditions, values = conditions+branches[:1], values+branches[1:2]
	}
	if resultOf(test, conditions) == kindUnknown {
		return kindUnknown
	}
	return resultOf("coalesce", values+branches)
}
