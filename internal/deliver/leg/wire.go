package leg

import (
	"sync/atomic"

	"google.golang.org/grpc"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	"github.com/fairfeed/fairfeed/internal/control/catalog"
	"github.com/fairfeed/fairfeed/internal/model/packing"
)

// wantsReplacedRows reports whether a reader needs more of a put's previous value than that there is one.
func wantsReplacedRows(sub *catalog.Subscription) bool {
	sink, _ := sub.Sink() // A replica must know which unique values an update gives up.
	return len(sub.Tables) == 0 || sub.AsksPreviousValues() || sink != "" || len(sub.Rules().Where) > 0
}

// wire knows how much of a link a leg's changes take. Its zero value is for a leg that packs nothing.
type wire struct {
	// savedPerMille is by how much the last changes shrank.
	savedPerMille atomic.Int64
}

// sender packs the messages for stream.
func (w *wire) sender(stream grpc.ServerStream, sub *catalog.Subscription) sender {
	omitReplaced := !wantsReplacedRows(sub)
	return func(response *pullerv1.ReadResponse) error {
		message, bytes := &packing.Message{ReadResponse: response, OmitReplaced: omitReplaced}, len(response.Changes)
		err := stream.SendMsg(message)
		if message.PackedBytes > 0 {
			w.savedPerMille.Store(int64(bytes-message.PackedBytes) * 1000 / int64(bytes))
		}
		return err
	}
}

// bytes estimates what so many bytes of encoded changes will come to.
func (w *wire) bytes(encoded int) int {
	return encoded - int(int64(encoded)*w.savedPerMille.Load()/1000)
}
