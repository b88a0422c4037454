package proc

import (
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"slices"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Caller returns the index of the process that opened conn, an accepted
// loopback connection, or -1 if none of them did. Nil processes are skipped.
func Caller(conn net.Conn, processes []*Process) int {
	inode, err := socketInode(conn.RemoteAddr().(*net.TCPAddr), conn.LocalAddr().(*net.TCPAddr))
	if err != nil {
		return -1
	}
	return slices.IndexFunc(processes, func(p *Process) bool { return p != nil && p.holds(inode) })
}

// socketID is the kernel's inet_diag_sockid.
type socketID struct {
	FromPort, ToPort [2]byte
	From, To         [16]byte
	Interface        uint32
	Cookie           uint64
}

// socketInode asks sock_diag(7) for one socket. Reading /proc/net/tcp instead
// would list every socket of the machine, which takes tens of milliseconds.
func socketInode(from, to *net.TCPAddr) (uint32, error) {
	request := struct {
		Header                     unix.NlMsghdr
		Family, Protocol, Extra, _ uint8
		States                     uint32
		ID                         socketID
	}{Family: unix.AF_INET, Protocol: unix.IPPROTO_TCP, States: ^uint32(0), ID: socketID{Cookie: ^uint64(0)}}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	binary.BigEndian.PutUint16(request.ID.FromPort[:], uint16(from.Port))
	binary.BigEndian.PutUint16(request.ID.ToPort[:], uint16(to.Port))
	copy(request.ID.From[:], from.IP.To4())
	copy(request.ID.To[:], to.IP.To4())
	var reply struct {
		Header unix.NlMsghdr
		_      [4]uint8
		_      socketID
		_      [4]uint32
		Inode  uint32
	}

	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return 0, err
	}
	kernel := os.NewFile(uintptr(fd), "sock_diag")
	defer func() { _ = kernel.Close() }()
	if err := binary.Write(kernel, binary.NativeEndian, &request); err != nil {
		return 0, err
	}
	// The answer is one datagram, which may be shorter: an error.
	datagram := make([]byte, binary.Size(reply))
	if _, err := kernel.Read(datagram); err != nil {
		return 0, err
	}
	if _, err := binary.Decode(datagram, binary.NativeEndian, &reply); err != nil {
		return 0, err
	}
	if reply.Header.Type != unix.SOCK_DIAG_BY_FAMILY {
		return 0, fmt.Errorf("no socket from %v to %v", from, to)
	}
	return reply.Inode, nil
}

func (p *Process) holds(socketInode uint32) bool {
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
