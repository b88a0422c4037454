package node

import (
	"bytes"
	"fmt"

	"github.com/pingcap/kvproto/pkg/kvrpcpb"
)

// checkAPIVersion refuses a read that does not suit the store's API version. A
// version 2 store serves version 1 clients only TiDB's keys, and its own only a keyspace's.
func (n *node) checkAPIVersion(c *kvrpcpb.Context, cmd string, keys keyRange) *kvrpcpb.KeyError {
	served := "mt"
	if c.GetApiVersion() == kvrpcpb.APIVersion_V2 {
		served = "x"
	}
	switch {
	case n.config.APIVersion == 1 && c.GetApiVersion() == kvrpcpb.APIVersion_V1:
		return nil
	case n.config.APIVersion == 1:
		const format = "Error(ApiVersionNotMatched { cmd: %s, storage_api_version: V1, req_api_version: %v })"
		return &kvrpcpb.KeyError{Abort: fmt.Sprintf(format, cmd, c.ApiVersion)}
	}
	for _, letter := range []byte(served) {
		if bytes.HasPrefix(keys.start, []byte{letter}) && (bytes.HasPrefix(keys.end, []byte{letter}) || bytes.Equal(keys.end, []byte{letter + 1})) {
			return nil
		}
	}
	if cmd == "get" {
		return &kvrpcpb.KeyError{Abort: fmt.Sprintf(`Error(InvalidKeyMode { cmd: get, storage_api_version: V2, key: "%X" })`, keys.start)}
	}
	const format = `Error(InvalidKeyRangeMode { cmd: %s, storage_api_version: V2, range: (Some("%X"), Some("%X")) })`
	return &kvrpcpb.KeyError{Abort: fmt.Sprintf(format, cmd, keys.start, keys.end)}
}
