// Package version says which build of fairfeed is running.
package version

import "runtime/debug"

// release is set by the Makefile, through the linker.
var release string

// String returns the release, or else the module version that Go recorded in the build.
func String() string {
	if release != "" {
		return release
	}
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}

// Protocol is the version of what pullers say to each other and to the Go client.
// Raise it with any change to legs that the other side could misread. Package protocol enforces it.
const Protocol = 9

// LastRelease is the earliest whose processes may run beside this one's, in a rolling upgrade. LastProtocol is its Protocol.
const (
	LastRelease  = "5f0f7990"
	LastProtocol = 8
)

// ExportFormat is the version of exports. Raise it with any field that they gain, since a program drops what it does not know as it saves one.
const ExportFormat = 7
