package test

import "testing"

func TestASnapshotHasMetadataAndTablesOfOneShardUnderAPIv2(t *testing.T) {
	sh := newLab(t, "store.api_version=2").shell(t)
	sh.ok(`put m/1 one; put t/1 two; fairfeed subscription create both --prefix m --prefix t`)
	sh.equals(`fairfeed consume both --until now --encoding hex | grep -cP '\tsnapshot\t'`, "2")
}
