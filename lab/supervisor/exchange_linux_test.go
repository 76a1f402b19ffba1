package supervisor

import (
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/must"
)

func TestAnExchangePutsACallerThroughItsOwnEdge(t *testing.T) {
	s := must.Get(New(func(Crash) {}))
	defer s.Close()
	server := must.Get(net.Listen("tcp", "127.0.0.1:0"))
	defer server.Close()
	target := server.Addr().String()
	must.NoError(t, s.Exchange("127.0.0.1:0", target))
	shared := s.exchanges[0].Addr().String()

	for _, name := range []string{"first", "second"} {
		must.NoError(t, s.Connect(name, "server", "127.0.0.1:0", target))
	}
	s.Cut("first")
	for _, name := range []string{"first", "second"} {
		// The caller is a child, and calls only once the supervisor knows its parent.
		dir := t.TempDir()
		script := "until [ -e go ]; do sleep 0.01; done; (exec 3<>/dev/tcp/" + strings.Replace(shared, ":", "/", 1) + "; printf " + name[:1] + " >&3; read -r <&3); sleep 1000"
		must.Get(s.Start(Spec{Name: name, Command: []string{"bash", "-c", script}, Dir: dir, LogFile: filepath.Join(dir, "log"), Forks: true}))
		must.NoError(t, os.WriteFile(filepath.Join(dir, "go"), nil, 0o600))
	}
	conn := must.Get(server.Accept())
	defer conn.Close()
	said := make([]byte, 1)
	if must.Get(conn.Read(said)); string(said) != "s" {
		t.Errorf("a caller that is cut off said %q", said)
	}
	for s.Traffic("first").Held == 0 || s.Traffic("second").ForwardedBytes == 0 {
		time.Sleep(10 * time.Millisecond)
	}
}
