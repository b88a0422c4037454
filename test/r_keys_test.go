package test

import "testing"

// TiKV's feed leaves these writes out, or fails their whole shard on them.
func TestKeysThatBeginWithRArrive(t *testing.T) {
	sh := newShell(t)
	sh.ok(`fairfeed subscription create mixed --prefix quote/ --prefix refund/ --snapshot=no
		fairfeed subscription create only-refunds --prefix refund/ --snapshot=no`)
	mixed, refunds := sh.start(`fairfeed consume mixed`), sh.start(`fairfeed consume only-refunds --watermarks`)
	sh.ok(`put quote/1 asked`)
	mixed.await("quote/1")
	sh.ok(`for i in 1 2 3 4; do put refund/$i owed; done; put quote/2 asked`)
	mixed.await("quote/2")
	mixed.await("refund/4")
	refunds.await("refund/4")
	sh.equals(`fairfeed consume only-refunds --until now | cut -f4 | sort`, "refund/1", "refund/2", "refund/3", "refund/4")
	sh.ok(`fairfeed consume only-refunds --watermarks --until now > refunds; grep -q watermark refunds; ! grep 18446744073709551615 refunds`)
}
