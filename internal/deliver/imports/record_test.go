package imports

import (
	"encoding/json"
	"fmt"
	"testing"

	"github.com/tikv/client-go/v2/util/codec"
)

func definition(id int64, name string) (key, value string) {
	hash := codec.EncodeUint(codec.EncodeBytes([]byte("m"), []byte("DB:2")), 'h')
	return string(codec.EncodeBytes(hash, fmt.Append(nil, "Table:", id))), fmt.Sprintf(`{"id":%d,"name":{"O":%q},"state":5}`, id, name)
}

func TestARecordOfVeryManyTablesFitsInEtcd(t *testing.T) {
	r, proved := &Record{Source: restorePrefix + "a"}, make(map[int64]uint32)
	for id := range int64(3 * maxMarks) {
		proved[id] = 1
	}
	r.addOccupied(proved)
	if text, err := json.Marshal(r); err != nil || len(text) > 3<<19 {
		t.Errorf("it has %d bytes (error: %v)", len(text), err)
	}
}
