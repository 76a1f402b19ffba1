package lookups

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/internal/plumbing/database"
	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/internal/plumbing/webhook"
	"trestle.example/trestle/internal/services/api"
	"trestle.example/trestle/lab/network"
	"trestle.example/trestle/protocol"
)

// Replica describes the replica that a load starts for itself.
type Replica struct {
	Program  string // the path of trestle
	Index    string // the folder of a seeded SQLite index, or the URL of a seeded PostgreSQL database
	Cores    string // those that it runs on, as taskset takes them; empty for all
	Webhooks int    // that are new, and so start at the first past transfer
}

// startReplica starts a replica with default settings, and waits until it has caught up.
func (l *load) startReplica(ctx context.Context) (stop func(), err error) {
	config := api.DefaultConfig()
	config.Deployment, config.Signers = l.Plan.DeploymentFile(), network.URLs(l.Plan.WithRole(network.Signer))
	config.Ashgrove.URLs, config.Brindle.URLs = l.Plan.Sockets(protocol.Ashgrove), l.Plan.Sockets(protocol.Brindle)
	if config.DataDir, config.Database = "", l.Replica.Index; !database.IsPostgres(l.Replica.Index) {
		config.Database = ""
		config.DataDir, err = filepath.Abs(l.Replica.Index)
	}
	if err := errors.Join(err, pickAddresses(ctx, &config.Listen, &config.Ops.Listen)); err != nil {
		return nil, err
	}
	l.url, l.opsURL = "http://"+config.Listen, "http://"+config.Ops.Listen
	running, end := context.WithCancel(ctx)
	defer func() {
		if err != nil {
			end()
		}
	}()
	if config.Webhooks, err = l.receiveWebhooks(running); err != nil {
		return nil, err
	}
	file := filepath.Join(l.Plan.Dir, "lookups.toml")
	text, err := toml.Marshal(config)
	if err := errors.Join(err, os.WriteFile(file, text, 0o600)); err != nil {
		return nil, err
	}
	words := []string{l.Replica.Program, "api", "--config", file}
	if l.Replica.Cores != "" {
		words = append([]string{"taskset", "--cpu-list", l.Replica.Cores}, words...)
	}
	command, ended := exec.CommandContext(running, words[0], words[1:]...), make(chan struct{})
	command.Stderr = os.Stderr
	var exit error
	go func() { exit = command.Run(); end(); close(ended) }()
	for service.Sleep(running, 100*time.Millisecond) {
		if l.getJSON(running, "/v1/transfers?limit=1", new(api.TransferPage)) {
			return func() { end(); <-ended }, nil
		}
	}
	<-ended
	return nil, errors.Join(errors.New("the replica ended before it had caught up"), exit)
}

// receiveWebhooks counts the events of the replica's webhooks until ctx ends.
func (l *load) receiveWebhooks(ctx context.Context) (hooks []api.Webhook, _ error) {
	receiver := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		l.webhookEvents.Add(int64(bytes.Count(body, []byte(`"type":`))))
	}))
	context.AfterFunc(ctx, receiver.Close)
	secret := filepath.Join(l.Plan.Dir, "lookups.secret")
	for i := range l.Replica.Webhooks {
		hooks = append(hooks, api.Webhook{Config: webhook.Config{Name: fmt.Sprint("load-", time.Now().Unix(), "-", i), URL: receiver.URL, SecretFile: secret, Connections: 256}})
	}
	return hooks, os.WriteFile(secret, base64.StdEncoding.AppendEncode(nil, []byte(rand.Text()+rand.Text())), 0o600)
}

func pickAddresses(ctx context.Context, addresses ...*string) error {
	for _, address := range addresses {
		listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		defer listener.Close()
		*address = listener.Addr().String()
	}
	return nil
}

// metric returns one of the replica's metrics that has no labels, or zero.
func (l *load) metric(ctx context.Context, name string) (value float64) {
	text, _ := l.get(ctx, http.DefaultClient, l.opsURL+"/metrics")
	_, line, _ := bytes.Cut(text, []byte("\n"+name+" "))
	_, _ = fmt.Fscan(bytes.NewReader(line), &value)
	return value
}
