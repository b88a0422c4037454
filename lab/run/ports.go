package run

import (
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"syscall"
)

// With a given placement address, ports are fixed and all below 16384.
// Placement takes its own and one more for each puller.
const (
	firstPullerPort = 7480
	firstNodePort   = 8192
	nodePorts       = 8192
	loopback        = "127.0.0.1"
)

// ports decides the address at which each process is reached.
type ports struct {
	// pdHost is empty if every port is a free one.
	pdHost string
	pdPort int
	host   string
	// endpoints is how many each process of the store has.
	endpoints int
	freePD    []string
	held      []int
}

func newPorts(pd, host string, pullers int) (*ports, error) {
	p := &ports{host: host, endpoints: 1 + pullers}
	if pd == "" {
		return p, nil
	}
	pdHost, port, err := net.SplitHostPort(pd)
	p.pdHost = pdHost
	if err == nil {
		p.pdPort, err = strconv.Atoi(port)
	}
	if err != nil || pdHost == "" || p.pdPort <= 0 {
		return nil, fmt.Errorf("placement's address is %q, not HOST:PORT", pd)
	}
	return p, nil
}

// placement returns the address of one of placement's endpoints, the same each time.
func (p *ports) placement(endpoint int) (string, error) {
	if p.pdHost != "" {
		return net.JoinHostPort(p.pdHost, strconv.Itoa(p.pdPort+endpoint)), nil
	}
	for len(p.freePD) <= endpoint {
		address, err := p.free(p.host)
		if err != nil {
			return "", err
		}
		p.freePD = append(p.freePD, address)
	}
	return p.freePD[endpoint], nil
}

func (p *ports) node(node, endpoint int) (string, error) {
	return p.own(firstNodePort + (node*p.endpoints+endpoint)%nodePorts)
}

func (p *ports) puller(puller int) (string, error) { return p.own(firstPullerPort + puller) }

// own returns an address of this machine. Nodes need no fixed port unless other machines call them.
func (p *ports) own(fixed int) (string, error) {
	if p.pdHost == "" {
		return p.free(p.host)
	}
	if fixed >= firstNodePort && isLoopback(p.host) {
		return p.free(loopback)
	}
	return net.JoinHostPort(p.host, strconv.Itoa(fixed)), nil
}

// free reserves a port for the whole run, so that no other program
// takes it while its process is down. The socket that holds it never listens,
// and so does not stop a listener that sets SO_REUSEADDR, as Go's all do.
func (p *ports) free(ip string) (string, error) {
	fd, err := syscall.Socket(syscall.AF_INET, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return "", fmt.Errorf("reserving a port: %w", err)
	}
	p.held = append(p.held, fd)
	listened := netip.MustParseAddrPort(listenAddress(net.JoinHostPort(ip, "0")))
	if err := syscall.Bind(fd, &syscall.SockaddrInet4{Addr: listened.Addr().As4()}); err != nil {
		return "", fmt.Errorf("reserving a port: %w", err)
	}
	if err := syscall.SetsockoptInt(fd, syscall.SOL_SOCKET, syscall.SO_REUSEADDR, 1); err != nil {
		return "", err
	}
	bound, err := syscall.Getsockname(fd)
	if err != nil {
		return "", err
	}
	return net.JoinHostPort(ip, strconv.Itoa(bound.(*syscall.SockaddrInet4).Port)), nil
}

func (p *ports) release() {
	for _, fd := range p.held {
		_ = syscall.Close(fd)
	}
}

// vacant returns an error if something already listens at an address of this machine.
func vacant(address string) error {
	listener, err := net.Listen("tcp", listenAddress(address))
	if err != nil {
		return err
	}
	return listener.Close()
}

func isLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

// OnLoopback reports whether a HOST:PORT can be reached from this machine alone.
func OnLoopback(address string) bool {
	host, _, _ := net.SplitHostPort(address)
	return isLoopback(host)
}

// listenAddress returns what to listen on to be reached at an address. A
// machine's own name often resolves, on that machine, to loopback alone.
func listenAddress(address string) string {
	if OnLoopback(address) {
		return address
	}
	_, port, _ := net.SplitHostPort(address)
	return net.JoinHostPort("0.0.0.0", port)
}
