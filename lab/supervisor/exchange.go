package supervisor

import (
	"fmt"
	"io"
	"net"
	"slices"

	"github.com/prometheus/procfs"
)

// Exchange opens one address at which every process reaches target, for programs that tell one another their addresses.
// It finds out who has called, and passes the connection to that process's edge. A caller without one goes straight through.
func (s *Supervisor) Exchange(listen, target string) error {
	listener, err := net.Listen("tcp", listen)
	if err != nil {
		return fmt.Errorf("open the exchange for %s: %w", target, err)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.exchanges = append(s.exchanges, listener)
	go func() {
		for {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go s.putThrough(caller.(*net.TCPConn), target)
		}
	}()
	return nil
}

func (s *Supervisor) putThrough(caller *net.TCPConn, target string) {
	defer caller.Close()
	socket, found := socketOf(caller)
	if !found {
		return // It has hung up.
	}
	way := target
	for _, edge := range s.Edges("") {
		if process := s.Process(edge.Client); edge.Target == target && process != nil && process.holds(socket) {
			way = edge.Addr()
		}
	}
	callee, err := net.Dial("tcp", way)
	if err != nil {
		return
	}
	defer callee.Close()
	go func() {
		_, _ = io.Copy(callee, caller) // However it ends, the callee is told.
		_ = callee.(*net.TCPConn).CloseWrite()
	}()
	_, _ = io.Copy(caller, callee)
}

// socketOf names the other end of a connection over loopback, as /proc does.
func socketOf(conn net.Conn) (name string, found bool) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return "", false
	}
	sockets, _ := proc.NetTCP() //nolint:staticcheck // Its successor is faster, and a few calls a minute need no netlink library.
	for _, socket := range sockets {
		if int(socket.LocalPort) == conn.RemoteAddr().(*net.TCPAddr).Port && int(socket.RemPort) == conn.LocalAddr().(*net.TCPAddr).Port && socket.Inode != 0 {
			return fmt.Sprintf("socket:[%d]", socket.Inode), true
		}
	}
	return "", false
}

// holds tells whether the process, or one of its descendants, has a file open.
func (p *Process) holds(file string) bool {
	p.mu.Lock()
	l := p.life
	p.mu.Unlock()
	if l == nil {
		return false
	}
	family := l.descendants()
	if own, err := procfs.NewProc(l.cmd.Process.Pid); err == nil {
		family = append(family, own)
	}
	return slices.ContainsFunc(family, func(proc procfs.Proc) bool {
		open, _ := proc.FileDescriptorTargets()
		return slices.Contains(open, file)
	})
}
