//go:build !linux

package puller

type hugePages struct{}

func preferHugePages(int64) *hugePages { return nil }

func (*hugePages) follow(uint64) {}
