package doctor

import (
	"errors"
	"io/fs"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/internal/plumbing/keys"
	"trestle.example/trestle/internal/plumbing/service"
)

const renewWithin = 14 * 24 * time.Hour

// checkKey returns the key's address, or nil if the service has no key or the key does not unlock.
func (r *Report) checkKey(table, command string, config *keys.Config) *common.Address {
	if config == nil {
		return nil
	}
	key, err := keys.Open(*config)
	if r.fault(table, err, "correct ["+table+"], or make the key with `"+command+"`") {
		return nil
	}
	r.fine(table, "it unlocks, and is %s", key.Address())
	r.checkPrivate(table, config.SecretFile())
	return new(key.Address())
}

func (r *Report) checkPrivate(subject, path string) {
	if info, err := os.Stat(path); err == nil && info.Mode()&0o007 != 0 {
		r.add(Warning, subject, "chmod o-rwx "+path, "every user of this machine has access to %s", path)
	}
}

// checkDataDir leaves nothing behind, so that a run as root creates no folder that the service cannot use.
func (r *Report) checkDataDir(dir string) {
	if dir == "" {
		return
	}
	probe, err := os.MkdirTemp(dir, ".doctor-")
	for parent := dir; errors.Is(err, fs.ErrNotExist) && parent != filepath.Dir(parent); {
		parent = filepath.Dir(parent)
		probe, err = os.MkdirTemp(parent, ".doctor-")
	}
	if r.fault("data_dir", err, "create "+dir+", give it to the service's user, and run this as that user") {
		return
	}
	defer os.RemoveAll(probe)
	const probeBytes = 1 << 20 // An empty folder may fit on a full disk.
	if !r.fault("data_dir", fsutil.WriteNew(filepath.Join(probe, "probe"), make([]byte, probeBytes), 0o600), "make room on its disk") {
		r.fine("data_dir", "%s can be written", dir)
	}
}

func (r *Report) checkListeners(public *listener, ops service.Ops) {
	if public != nil {
		if ip := hostOf(public.address); !public.tls.Enabled() && !ip.IsLoopback() {
			r.add(Warning, "listen", "add [tls], unless a proxy in front does that", "%s is served without TLS", public.address)
		}
		r.checkCertificate("tls", public.tls)
	}
	if ip := hostOf(ops.Listen); ip.IsLoopback() || ip.IsPrivate() {
		r.fine("ops.listen", "metrics and profiling are on %s, which is not public", ops.Listen)
	} else {
		r.add(Warning, "ops.listen", "listen on 127.0.0.1 or a private address, or keep the port behind a firewall",
			"metrics and profiling on %s may be open to anyone", ops.Listen)
	}
	r.checkCertificate("ops.tls", ops.TLS)
}

// hostOf returns the zero address, which is neither loopback nor private, for a host that is not an IP address.
func hostOf(address string) netip.Addr {
	host, _, _ := net.SplitHostPort(address)
	if host == "localhost" {
		return netip.IPv6Loopback()
	}
	ip, _ := netip.ParseAddr(host)
	return ip
}

func (r *Report) checkCertificate(subject string, files service.TLS) {
	if !files.Enabled() {
		return
	}
	certificate, err := files.Load()
	if r.fault(subject, err, "name a PEM certificate and the key that belongs to it") {
		return
	}
	expiry := certificate.Leaf.NotAfter
	grade, fix := Fine, ""
	if left := time.Until(expiry); left < renewWithin {
		grade, fix = Warning, "replace both files; a running service takes them up within a minute"
		if left < 0 {
			grade = Fault
		}
	}
	r.add(grade, subject, fix, "the certificate's last day is %s", expiry.Format(time.DateOnly))
	r.checkPrivate(subject, files.KeyFile)
}
