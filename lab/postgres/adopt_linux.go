package postgres

import (
	"os"
	"os/signal"
	"syscall"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// adoptServers makes this process the parent of the servers that Patroni starts and lets go of, so that a fault on
// its family reaches them. It collects each when it ends, since Patroni takes a zombie for a running server.
func adoptServers() error {
	ended := make(chan os.Signal, 1)
	signal.Notify(ended, syscall.SIGCHLD)
	go func() {
		for range ended {
			all, _ := procfs.AllProcs()
			for _, proc := range all {
				if stat, err := proc.Stat(); err == nil && stat.PPID == os.Getpid() && stat.Comm == "postgres" {
					_, _ = syscall.Wait4(proc.PID, nil, syscall.WNOHANG, nil)
				}
			}
		}
	}()
	return unix.Prctl(unix.PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0)
}
