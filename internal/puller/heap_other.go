//go:build !linux

package puller

func preferHugePages(int64) {}
