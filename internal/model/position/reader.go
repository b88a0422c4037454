package position

import (
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
)

// WaitingForTurn is what a heartbeat says after a takeover.
const WaitingForTurn = "the previous consumer to stop"

// Displaced is the error for a reader whose session is over.
func Displaced(reader *pullerv1.Reader) error {
	return status.Errorf(codes.Aborted,
		"another consumer has taken over part %d of subscription %q, or a seek, an import or a change of its parts has ended this session",
		reader.Part, reader.Name)
}
