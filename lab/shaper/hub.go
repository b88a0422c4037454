// Package shaper puts processes behind links that the kernel limits, with
// real queues. The lab runs in a network namespace of its own, the hub, and
// each limited process in another. All of it vanishes with the lab's process,
// and the machine's own network is never touched.
package shaper

import (
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"

	"github.com/vishvananda/netlink"
)

// HubHost is the address at which a process behind a link reaches the hub.
const HubHost = "10.213.0.1"

// Isolate makes cmd start in an empty network namespace, in which it may call NewHub.
func Isolate(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
	if os.Geteuid() != 0 {
		cmd.SysProcAttr.Cloneflags |= syscall.CLONE_NEWUSER
		cmd.SysProcAttr.UidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}
		cmd.SysProcAttr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
}

// Hub routes between its links. It is safe for concurrent use.
type Hub struct{ links atomic.Uint32 }

// NewHub takes over the process's network namespace, unless that is in use.
func NewHub() (*Hub, error) {
	addresses, err := netlink.AddrList(nil, netlink.FAMILY_ALL)
	if err != nil {
		return nil, err
	}
	if len(addresses) > 0 {
		return nil, fmt.Errorf("this network namespace is in use: it has the address %v", addresses[0].IP)
	}
	loopback, err := netlink.LinkByName("lo")
	if err != nil {
		return nil, err
	}
	return &Hub{}, errors.Join(
		netlink.LinkSetUp(loopback),
		netlink.AddrAdd(loopback, &netlink.Addr{IPNet: netlink.NewIPNet(net.ParseIP(HubHost))}),
		os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0),
		answerARP(),
	)
}

// answerARP undoes, in the calling thread's namespace, a setting that it inherits from the machine and that silences point-to-point links.
func answerARP() error {
	return os.WriteFile("/proc/sys/net/ipv4/conf/all/arp_ignore", []byte("0"), 0)
}
