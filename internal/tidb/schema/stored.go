package schema

import "encoding/json"

// These are the parts of TiDB's JSON that fairfeed reads.

// public is the state of whatever SQL can see. The others are steps of a DDL.
const public = 5

// normalMode is that of a table which no import or restore is filling.
const normalMode = 0

// The bits of a column's Flag.
const (
	notNullFlag       = 1
	primaryKeyFlag    = 2
	unsignedFlag      = 32
	zerofillFlag      = 64
	autoIncrementFlag = 512
	onUpdateNowFlag   = 8192
)

type storedName struct{ O string }

type storedDatabase struct {
	ID    int64      `json:"id"`
	Name  storedName `json:"db_name"`
	State int        `json:"state"`
}

type storedTable struct {
	ID             int64            `json:"id"`
	Name           storedName       `json:"name"`
	State          int              `json:"state"`
	Charset        string           `json:"charset"`
	Collate        string           `json:"collate"`
	Comment        string           `json:"comment"`
	Columns        []storedColumn   `json:"cols"`
	Indexes        []storedIndex    `json:"index_info"`
	PKIsHandle     bool             `json:"pk_is_handle"`
	IsCommonHandle bool             `json:"is_common_handle"`
	Partition      *storedPartition `json:"partition"`
	View           *struct{}        `json:"view"`
	Sequence       *struct{}        `json:"sequence"`
	TempTableType  int              `json:"temp_table_type"`
	Mode           int              `json:"mode"`
	UpdateTS       uint64           `json:"update_timestamp"`
}

type storedColumn struct {
	ID     int64      `json:"id"`
	Name   storedName `json:"name"`
	Offset int        `json:"offset"`
	State  int        `json:"state"`
	Hidden bool       `json:"hidden"`
	Type   struct {
		Tp               byte
		Flag             uint64
		Flen, Decimal    int64
		Charset, Collate string
		Elems            []string
	} `json:"type"`
	Default          *constant `json:"default"`
	DefaultBit       []byte    `json:"default_bit"`
	DefaultIsExpr    bool      `json:"default_is_expr"`
	OriginDefault    *constant `json:"origin_default"`
	OriginDefaultBit []byte    `json:"origin_default_bit"`
	GeneratedExpr    string    `json:"generated_expr_string"`
	GeneratedStored  bool      `json:"generated_stored"`
	Comment          string    `json:"comment"`
	Version          int       `json:"version"`
	// Changing is set while a DDL fills the column by converting another.
	Changing *struct {
		SourceOffset int `json:"relative_col_offset"`
	} `json:"change_state_info"`
}

type storedIndex struct {
	ID      int64      `json:"id"`
	Name    storedName `json:"idx_name"`
	State   int        `json:"state"`
	Columns []struct {
		Offset int   `json:"offset"`
		Length int64 `json:"length"`
	} `json:"idx_cols"`
	Primary   bool `json:"is_primary"`
	Unique    bool `json:"is_unique"`
	Invisible bool `json:"is_invisible"`
	Global    bool `json:"is_global"`
	// A partial index has its WHERE in one of these. No published definition shows which.
	Condition        string `json:"condition_expr_string"`
	PartialCondition string `json:"partial_condition_expr_string"`
}

// isUnique reports whether no two of the table's rows can have the same values.
func (i storedIndex) isUnique() bool { return i.Unique && i.Condition+i.PartialCondition == "" }

type storedPartition struct {
	Type        int32        `json:"type"`
	Enable      bool         `json:"enable"`
	Expr        string       `json:"expr"`
	Columns     []storedName `json:"columns"`
	Definitions []struct {
		ID       int64      `json:"id"`
		Name     storedName `json:"name"`
		LessThan []string   `json:"less_than"`
		InValues [][]string `json:"in_values"`
	} `json:"definitions"`
	Adding []struct {
		ID int64 `json:"id"`
	} `json:"adding_definitions"`
}

// constant is a default. TiDB writes it as a string, and its early releases wrote numbers too.
type constant string

func (c *constant) UnmarshalJSON(data []byte) error {
	if data[0] == '"' {
		return json.Unmarshal(data, (*string)(c))
	}
	return json.Unmarshal(data, (*json.Number)(c))
}
