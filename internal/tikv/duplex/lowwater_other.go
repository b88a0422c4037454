//go:build !linux

package duplex

import "net"

// setLowWater does nothing, since other kernels would also refuse a read of fewer bytes. Each arrival is then read at once.
func setLowWater(net.Conn, int) {}

// growReceiveBuffer leaves the buffer to the kernel, so a reader that pauses for seconds may lose its stream.
func growReceiveBuffer(net.Conn, int) {}
