package tidbenc

import "strings"

// Type is MySQL's number for a column's type. BINARY, VARBINARY and BLOB share those of CHAR, VARCHAR and TEXT.
type Type uint8

// The types of columns.
const (
	TypeTinyInt    Type = 1
	TypeSmallInt   Type = 2
	TypeInt        Type = 3
	TypeFloat      Type = 4
	TypeDouble     Type = 5
	TypeTimestamp  Type = 7
	TypeBigInt     Type = 8
	TypeMediumInt  Type = 9
	TypeDate       Type = 10
	TypeTime       Type = 11
	TypeDatetime   Type = 12
	TypeYear       Type = 13
	TypeVarchar    Type = 15
	TypeBit        Type = 16
	TypeVector     Type = 225
	TypeJSON       Type = 245
	TypeDecimal    Type = 246
	TypeEnum       Type = 247
	TypeSet        Type = 248
	TypeTinyText   Type = 249
	TypeMediumText Type = 250
	TypeLongText   Type = 251
	TypeText       Type = 252
	TypeChar       Type = 254
)

// IsInteger reports whether t is one of TINYINT to BIGINT.
func (t Type) IsInteger() bool {
	return TypeTinyInt <= t && t <= TypeInt || t == TypeBigInt || t == TypeMediumInt
}

// IsString reports whether t holds text or bytes.
func (t Type) IsString() bool { return t == TypeVarchar || t >= TypeTinyText }

// The flags of a FieldType.
const (
	FlagNotNull       = 1
	FlagPrimaryKey    = 2
	FlagUnsigned      = 32
	FlagZerofill      = 64
	FlagBinary        = 128
	FlagAutoIncrement = 512
	FlagNoDefault     = 4096
	FlagOnUpdateNow   = 8192
)

// State is how far a DDL has brought a database, table, column or index.
type State int

// Users see only what is public.
const (
	StateNone State = iota
	StateDeleteOnly
	StateWriteOnly
	StateWriteReorganization
	StateDeleteReorganization
	StatePublic
)

// Writable reports whether new rows get a column, or an entry in an index, that is in this state.
func (s State) Writable() bool {
	return s == StateWriteOnly || s == StateWriteReorganization || s == StatePublic
}

// Name is a name as written, and in lower case.
type Name struct{ O, L string }

// NewName returns both spellings.
func NewName(name string) Name { return Name{name, strings.ToLower(name)} }

// Database is the value, as JSON, of DatabaseKey.
type Database struct {
	ID      int64  `json:"id"`
	Name    Name   `json:"db_name"`
	Charset string `json:"charset"`
	Collate string `json:"collate"`
	State   State  `json:"state"`
}

// Table is the value, as JSON, of TableKey.
type Table struct {
	ID      int64    `json:"id"`
	Name    Name     `json:"name"`
	Charset string   `json:"charset"`
	Collate string   `json:"collate"`
	Columns []Column `json:"cols"`
	Indexes []Index  `json:"index_info"`
	State   State    `json:"state"`
	// With PKIsHandle a row's key holds the one column with FlagPrimaryKey, which has no Index.
	// With IsCommonHandle it holds the columns of the primary Index. With neither, a hidden row id.
	PKIsHandle          bool          `json:"pk_is_handle"`
	IsCommonHandle      bool          `json:"is_common_handle"`
	CommonHandleVersion int           `json:"common_handle_version"`
	Comment             string        `json:"comment"`
	MaxColumnID         int64         `json:"max_col_id"`
	MaxIndexID          int64         `json:"max_idx_id"`
	UpdateTS            uint64        `json:"update_timestamp"`
	Partition           *Partitioning `json:"partition"`
	View                *View         `json:"view"`
	Version             int           `json:"version"`
	// Mode is 1 during an import, and 2 during a restore.
	Mode int `json:"mode,omitempty"`
}

// View marks a Table that has no rows of its own.
type View struct {
	Select string `json:"view_select"`
}

// Column is one of a table's columns. Defaults are nil or text, whatever the type.
type Column struct {
	ID     int64 `json:"id"`
	Name   Name  `json:"name"`
	Offset int   `json:"offset"`
	// OriginDefault is the value in rows that are older than the column.
	OriginDefault    any          `json:"origin_default"`
	OriginDefaultBit []byte       `json:"origin_default_bit"`
	Default          any          `json:"default"`
	DefaultBit       []byte       `json:"default_bit"`
	DefaultIsExpr    bool         `json:"default_is_expr"`
	Generated        string       `json:"generated_expr_string"`
	GeneratedStored  bool         `json:"generated_stored"`
	Type             FieldType    `json:"type"`
	State            State        `json:"state"`
	Comment          string       `json:"comment"`
	Hidden           bool         `json:"hidden"`
	Changing         *ChangeState `json:"change_state_info"`
	// From Version 1, a TIMESTAMP's defaults are in UTC.
	Version int `json:"version"`
}

// Virtual reports whether c is computed at each read.
func (c *Column) Virtual() bool { return c.Generated != "" && !c.GeneratedStored }

// ChangeState marks a column that is being filled by converting another.
type ChangeState struct {
	SourceOffset int `json:"relative_col_offset"`
}

// FieldType is a column's type. Charset and Collate are "binary" for all but text.
type FieldType struct {
	Tp               Type
	Flag             int
	Flen, Decimal    int
	Charset, Collate string
	Elems            []string
}

// Index is one of a table's indexes.
type Index struct {
	ID        int64         `json:"id"`
	Name      Name          `json:"idx_name"`
	Columns   []IndexColumn `json:"idx_cols"`
	State     State         `json:"state"`
	Unique    bool          `json:"is_unique"`
	Primary   bool          `json:"is_primary"`
	Invisible bool          `json:"is_invisible"`
}

// IndexColumn is a part of an index. Length is that of a prefix, or -1.
type IndexColumn struct {
	Name   Name `json:"name"`
	Offset int  `json:"offset"`
	Length int  `json:"length"`
}

// The types of Partitioning.
const (
	PartitionByRange = iota + 1
	PartitionByHash
	PartitionByList
	PartitionByKey
)

// Partitioning says which ids hold a partitioned table's rows.
type Partitioning struct {
	Type        int         `json:"type"`
	Expr        string      `json:"expr"`
	Columns     []Name      `json:"columns"`
	Enable      bool        `json:"enable"`
	Definitions []Partition `json:"definitions"`
	Adding      []Partition `json:"adding_definitions"`
	Dropping    []Partition `json:"dropping_definitions"`
	Num         int         `json:"num"`
	DDLState    State       `json:"ddl_state"`
}

// Partition is a part of a table with an id of its own.
type Partition struct {
	ID       int64      `json:"id"`
	Name     Name       `json:"name"`
	LessThan []string   `json:"less_than"`
	InValues [][]string `json:"in_values"`
}
