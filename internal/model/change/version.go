package change

import "encoding/binary"

// Version is Next for a caller that needs only the key and the commit timestamp. It reads nothing beyond those.
func Version(encoded []byte) (key []byte, commitTS uint64, length int) {
	body, after := cutField(encoded, tagChange)
	key, body = cutField(body, tagKey)
	if key == nil || len(body) < stampBytes || body[0] != tagCommitTS {
		return nil, 0, 0
	}
	return key, binary.LittleEndian.Uint64(body[1:]), len(encoded) - len(after)
}
