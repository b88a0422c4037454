package scratch

import (
	"os"
	"testing"
	"testing/synctest"
	"time"
)

func TestACheckpointOutlivesItsProcessAndCountsUntilItExpires(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		first := Open(dir, 1<<20)
		file, _ := first.Part(1 << 20).Create()
		extent, _ := file.Append([]byte("work"))
		if err := first.SaveCheckpoint("job", []byte("note"), file); err != nil {
			t.Fatal(err)
		}
		if file.Remove(); first.Used() != blockBytes {
			t.Errorf("once its file is closed, it counts for %d bytes", first.Used())
		}

		next := Open(dir, 1<<20)
		idle := next.Used()
		note, file := next.Part(1 << 20).LoadCheckpoint("job")
		if data, err := file.Read(nil, extent); string(note) != "note" || string(data) != "work" || idle != blockBytes || next.Used() != blockBytes {
			t.Errorf("the next process finds %q and %q, in %d and then %d bytes: %v", note, data, idle, next.Used(), err)
		}
		file.Remove()
		time.Sleep(dataLife + time.Second)
		if left, _ := os.ReadDir(dir); len(left) > 0 || next.Used() != 0 {
			t.Errorf("%v and %d bytes are left", left, next.Used())
		}
	})
}
