package postgres

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
)

const etcdDir = "etcd"

// runEtcd keeps the machine's member of etcd running until ctx ends. etcd will not take back a member that has lost its
// data, or has old data, so this then does what etcd's manual tells an operator to: it joins as a new member.
func (c cluster) runEtcd(ctx context.Context, p *Patroni, dir string) error {
	var peers []string
	for _, m := range p.Machines {
		peers = append(peers, m.Name+"=http://"+m.EtcdPeer)
	}
	data := filepath.Join(c.folder.Name(), etcdDir)
	for ok := true; ok; ok = service.Sleep(ctx, time.Second) {
		state := "new" // It means nothing to a member that has data.
		if _, err := os.Stat(data); errors.Is(err, fs.ErrNotExist) {
			if state, err = p.rejoin(ctx); err != nil {
				slog.Warn("cannot join etcd again yet", "error", err)
				continue
			}
		}
		err := c.program(ctx, "etcd", "--name", p.Name, "--data-dir", filepath.Join(dir, etcdDir), "--enable-v2", "--logger", "zap", "--log-level", "warn",
			"--listen-client-urls", "http://"+p.EtcdClient, "--advertise-client-urls", "http://"+p.self().EtcdClient,
			"--listen-peer-urls", "http://"+p.EtcdPeer, "--initial-advertise-peer-urls", "http://"+p.self().EtcdPeer,
			"--initial-cluster", strings.Join(peers, ","), "--initial-cluster-state", state).Run()
		if ctx.Err() != nil {
			break
		}
		slog.Warn("etcd stopped; it will join again as a new member", "error", err)
		if err := os.RemoveAll(data); err != nil {
			return err
		}
	}
	return nil
}

type etcdMember struct {
	ID         string   `json:"ID,omitempty"`
	Name       string   `json:"name,omitempty"` // empty until it has started, if it was added later
	PeerURLs   []string `json:"peerURLs,omitempty"`
	ClientURLs []string `json:"clientURLs,omitempty"` // empty until it has started
}

// rejoin prepares the others for this machine's empty member, and returns the state of the cluster that it is to start with.
func (p *Patroni) rejoin(ctx context.Context) (state string, _ error) {
	fresh := etcdMember{PeerURLs: []string{"http://" + p.self().EtcdPeer}}
	for _, other := range p.Machines {
		call := func(verb string, body, reply any) error {
			return ask(ctx, http.MethodPost, "http://"+other.EtcdClient+"/v3/cluster/member/"+verb, body, reply)
		}
		var list struct{ Members []etcdMember }
		if other.Name == p.Name || call("list", struct{}{}, &list) != nil {
			continue
		}
		at := slices.IndexFunc(list.Members, func(m etcdMember) bool { return slices.Equal(m.PeerURLs, fresh.PeerURLs) })
		switch {
		case at < 0:
		case list.Members[at].Name == "":
			return "existing", nil
		case len(list.Members[at].ClientURLs) == 0: // The others have only been quicker to start.
			return "new", nil
		default:
			if err := call("remove", etcdMember{ID: list.Members[at].ID}, nil); err != nil {
				return "", err
			}
		}
		return "existing", call("add", fresh, nil)
	}
	return "new", nil
}
