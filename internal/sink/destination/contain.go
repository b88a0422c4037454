package destination

import "fmt"

// Contain turns a panic in work into an error. A damaged copy must not take down the sinks and streams beside its reader.
func Contain(work func() error) (err error) {
	defer func() {
		if failure := recover(); failure != nil {
			err = fmt.Errorf("a bug in fairfeed: %v", failure)
		}
	}()
	return work()
}
