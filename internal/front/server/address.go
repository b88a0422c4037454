package server

import (
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"unicode/utf8"
)

// checkExposure refuses to serve other machines unprotected, unless told to.
func checkExposure(addr *net.TCPAddr, config Config) error {
	var missing []string
	if !config.Guard.Encrypts() {
		missing = append(missing, "TLS (--tls-cert, --tls-key)")
	}
	if !config.Guard.Authenticates() {
		missing = append(missing, "tokens (--access-file)")
	}
	if addr.IP.IsLoopback() || len(missing) == 0 {
		return nil
	}
	lacks := strings.Join(missing, " and ")
	if !config.Insecure {
		return fmt.Errorf("--listen %s is open to other machines, so it needs %s; on a network that you trust, pass --insecure", config.Listen, lacks)
	}
	config.Logger.Warn("open to other machines without full protection", "missing", lacks)
	return nil
}

// advertised checks --advertise-addr, or derives it from the address that was bound.
func advertised(config Config, bound *net.TCPAddr) (string, error) {
	if config.Advertise != "" {
		host, port, _ := net.SplitHostPort(config.Advertise)
		if number, err := strconv.ParseUint(port, 10, 16); err != nil || number == 0 || host == "" || !utf8.ValidString(host) || net.ParseIP(host).IsUnspecified() {
			return "", fmt.Errorf("--advertise-addr %q is not a HOST:PORT that others can connect to", config.Advertise)
		}
		return config.Advertise, nil
	}
	host, _, err := net.SplitHostPort(config.Listen)
	if bound.IP.IsUnspecified() {
		host, err = os.Hostname()
	}
	return net.JoinHostPort(host, strconv.Itoa(bound.Port)), err
}
