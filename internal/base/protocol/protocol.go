// Package protocol keeps programs of different releases, or of different clusters (see Pin), from misunderstanding each other.
//
// fairfeed's own clients name their version.Protocol in every call, and a server answers with its own. Then:
//
//   - Streams are opened, and legs are read, only between equal protocols.
//   - A client changes subscriptions only through a server that is at least as new as itself.
//   - A server refuses a public request that has a field it does not know, whoever sent it.
//   - A server gives an export only to a client that knows its format.
//
// The other calls between pullers, such as for the layout, leases and scan slots, must keep working across releases.
package protocol

import (
	"strconv"
	"strings"

	"google.golang.org/grpc/metadata"

	pullerv1 "github.com/fairfeed/fairfeed/api/fairfeed/puller/v1"
	fairfeedv1 "github.com/fairfeed/fairfeed/api/fairfeed/v1"
	"github.com/fairfeed/fairfeed/internal/base/version"
)

const (
	header       = "fairfeed-protocol"
	exportHeader = "fairfeed-export-format"
)

// numberIn returns 0, which nobody speaks, for a header that is absent or no number.
func numberIn(values []string) int {
	number, _ := strconv.Atoi(strings.Join(values[:min(len(values), 1)], ""))
	return number
}

// Header names a protocol.
func Header(number int) metadata.MD { return metadata.Pairs(header, strconv.Itoa(number)) }

// OwnHeader is for a call that this program passes on.
func OwnHeader() metadata.MD {
	return metadata.Join(Header(version.Protocol), metadata.Pairs(exportHeader, strconv.Itoa(version.ExportFormat)))
}

var (
	legMethods    = "/" + pullerv1.Puller_ServiceDesc.ServiceName + "/"
	publicMethods = "/" + fairfeedv1.Fairfeed_ServiceDesc.ServiceName + "/"
)

// carriesLegs leaves out GetLayout. A reader that could not learn where the pullers are would never hear their refusal.
func carriesLegs(method string) bool {
	return strings.HasPrefix(method, legMethods) && method != pullerv1.Puller_GetLayout_FullMethodName
}

func isPublic(method string) bool { return strings.HasPrefix(method, publicMethods) }
