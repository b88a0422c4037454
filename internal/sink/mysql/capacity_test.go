package mysql

import "testing"

func TestATypeHoldsAnotherOnlyIfNoValueCanBeAltered(t *testing.T) {
	const latin1, utf8mb4 = " CHARACTER SET 'latin1'", " CHARACTER SET 'utf8mb4'"
	for types, want := range map[[2]string]bool{
		{"int(11)", "bigint(20)"}:                       true,
		{"bigint(20)", "int(30)"}:                       false,
		{"int", "bigint unsigned"}:                      false,
		{"decimal(10,2)", "decimal(12,2)"}:              true,
		{"decimal(10,2)", "decimal(10,4)"}:              false,
		{"double(10,2)", "double"}:                      true,
		{"double", "double(30,2)"}:                      false,
		{"datetime(6)", "datetime(0)"}:                  false,
		{"char(9)" + latin1, "varchar(9)" + utf8mb4}:    true,
		{"varchar(9)" + utf8mb4, "varchar(9)" + latin1}: false,
		{"text" + latin1, "mediumtext" + utf8mb4}:       true,
		{"text" + latin1, "text" + utf8mb4}:             false,
		{"enum('a', ')')", "enum('a', ')', 'b')"}:       true,
		{"enum('a', 'b')", "enum('a', 'c')"}:            false,
	} {
		if got := parseType(types[1]).holds(parseType(types[0])); got != want {
			t.Errorf("%s holds %s: %t", types[1], types[0], got)
		}
	}
}
