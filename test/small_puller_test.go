package test

import "testing"

func TestNoPullerIsGivenMoreRangesThanItsMemoryLimitHolds(t *testing.T) {
	const create = `{ echo 'prefixes:'; seq -f '- p%06.0f/' 150000; } | fairfeed subscription create many --snapshot=no --file -`
	store := newLab(t)
	sh := store.shell(t)
	serve := `exec fairfeed serve --pd ` + store.pd + ` --listen 127.0.0.1:0 --data-dir data --memory-limit `
	sh.fails(serve+"64MiB", "at least 128 MiB")

	small := sh.start(serve + "128MiB")
	small.await("msg=serving")
	sh.ok(`until fairfeed cluster status | grep '2 serving'; do sleep 0.1; done`)
	sh.fails(create, "the --memory-limit of "+servingLine.FindStringSubmatch(small.stderr.String())[1])

	small.Terminate()
	small.wait()
	sh.ok(`until fairfeed cluster status | grep -x 'Pullers: *1 serving'; do sleep 0.1; done`)
	sh.ok(create)
	sh.fails(serve+"128MiB", "do not fit in this --memory-limit")
}
