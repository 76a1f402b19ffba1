package network

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"time"
)

// PortsPerNetwork is the size of the range that a network's members and links listen in. A large network takes several in a row.
const PortsPerNetwork = 256

// Ranges are picked from below the ports that the kernel hands to outgoing connections. Otherwise one of those
// could take the port of a process before it starts, or while it is killed.
const lowestPickedPort = 40 * PortsPerNetwork

// firstEphemeralPort is where the kernel's own ports begin, which is 32768 or later unless Linux was told otherwise.
func firstEphemeralPort() int {
	const usual = 32768
	setting, _ := os.ReadFile("/proc/sys/net/ipv4/ip_local_port_range")
	var first int
	if _, err := fmt.Sscan(string(setting), &first); err != nil || first < lowestPickedPort+PortsPerNetwork {
		return usual // If the kernel takes nearly every port, no range is better than another.
	}
	return min(first, usual)
}

// ClaimPorts finds a range of free ports, and keeps other networks on this machine out of it until the guard is
// closed. The guard is a listener on the range's first port: the kernel settles any race for that, and frees it
// however its holder ends.
func ClaimPorts() (first int, guard io.Closer, err error) { return claimRanges(1) }

// claimRanges is ClaimPorts for some ranges in a row.
func claimRanges(count int) (first int, guard io.Closer, err error) {
	ephemeralPorts := firstEphemeralPort()
	for _, n := range rand.Perm(max(0, (ephemeralPorts-lowestPickedPort)/PortsPerNetwork-count+1)) {
		first = lowestPickedPort + n*PortsPerNetwork
		if guard, err = guardRanges(first, count); err != nil {
			continue
		}
		if rangesAreFree(first, count) {
			return first, guard, nil
		}
		_ = guard.Close()
	}
	return 0, nil, fmt.Errorf("no %d ports in a row are free from %d to %d", count*PortsPerNetwork, lowestPickedPort, ephemeralPorts)
}

// guards are the listeners on the first ports of some ranges.
type guards []net.Listener

func (all guards) Close() (err error) {
	for _, guard := range all {
		err = errors.Join(err, guard.Close())
	}
	return err
}

func guardRanges(first, count int) (io.Closer, error) {
	var held guards
	for n := range count {
		guard, err := listenOn(loopback, first+n*PortsPerNetwork)
		if err != nil {
			return nil, errors.Join(err, held.Close())
		}
		held = append(held, guard)
	}
	return held, nil
}

func rangesAreFree(first, count int) bool {
	for offset := range count * PortsPerNetwork {
		if offset%PortsPerNetwork != 0 && probe(loopback, first+offset) != nil {
			return false
		}
	}
	return true
}

// portDealer hands out a network's ports in order, and leaves each range's first to its guard.
type portDealer struct{ first, dealt int }

// take returns the first of some ports in a row.
func (d *portDealer) take(count int) int {
	if at := d.dealt % PortsPerNetwork; at == 0 || at+count > PortsPerNetwork {
		d.dealt += (PortsPerNetwork-at)%PortsPerNetwork + 1
	}
	d.dealt += count
	return d.first + d.dealt - count
}

// portRanges is how many ranges of PortsPerNetwork the network listens in.
func (p *Plan) portRanges() int {
	return (p.wire().ports.dealt + PortsPerNetwork - 1) / PortsPerNetwork
}

// claimPorts gives a plan without a BasePort its range: the one it had last time, unless another network has
// that now. Only a move rewrites the configs.
func (p *Plan) claimPorts(progress func(string)) (guard io.Closer, err error) {
	if p.FirstPort != 0 {
		if guard, err := guardRanges(p.FirstPort, p.portRanges()); err == nil {
			return guard, nil
		}
		progress(fmt.Sprintf("another network has the ports from %d: moving, and writing the configs anew", p.FirstPort))
	}
	if p.FirstPort, guard, err = claimRanges(p.portRanges()); err != nil {
		return nil, err
	}
	if err = p.writeConfigs(); err == nil {
		err = p.save()
	}
	if err != nil {
		return nil, errors.Join(err, guard.Close())
	}
	return guard, nil
}

// checkPorts fails if a port of one of the members is taken. It waits a moment, for the processes of a
// supervisor that has just been killed.
func (p *Plan) checkPorts(members []Member) error {
	deadline := time.Now().Add(2 * time.Second)
	for _, m := range members {
		for offset := range m.portCount() {
			port := m.firstPort + int(offset)
			for err := probe(p.listenHost(), port); err != nil; err = probe(p.listenHost(), port) {
				if time.Now().After(deadline) {
					return fmt.Errorf("%s needs port %d; stop what is using it, and start again: %w", m.Name, port, err)
				}
				time.Sleep(50 * time.Millisecond)
			}
		}
	}
	return nil
}

func (p *Plan) listenHost() string {
	if len(p.Hosts) > 0 {
		return "0.0.0.0"
	}
	return loopback
}

func probe(host string, port int) error {
	listener, err := listenOn(host, port)
	if err != nil {
		return err
	}
	return listener.Close()
}

func listenOn(host string, port int) (net.Listener, error) {
	return net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(port)))
}
