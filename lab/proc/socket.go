package proc

import (
	"fmt"
	"net"
	"slices"

	"github.com/prometheus/procfs"
)

// Caller returns the index of the process that opened conn, an accepted
// loopback connection, or -1 if none of them did. Nil processes are skipped.
func Caller(conn net.Conn, processes []*Process) int {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return -1
	}
	sockets, err := fs.NetTCP()
	if err != nil {
		return -1
	}
	from, to := conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr)
	for _, s := range sockets {
		if s.LocalPort == uint64(from.Port) && s.RemPort == uint64(to.Port) && s.Inode != 0 {
			return slices.IndexFunc(processes, func(p *Process) bool { return p != nil && p.holds(s.Inode) })
		}
	}
	return -1
}

func (p *Process) holds(socketInode uint64) bool {
	if !p.Running() {
		return false
	}
	process, err := procfs.NewProc(p.cmd.Process.Pid)
	if err != nil {
		return false
	}
	files, err := process.FileDescriptorTargets()
	return err == nil && slices.Contains(files, fmt.Sprintf("socket:[%d]", socketInode))
}
