package daemon

import (
	"context"
	"errors"
	"strings"
	"sync"
	"testing"
	"time"

	"trestle.example/trestle/internal/plumbing/service"
	"trestle.example/trestle/protocol"
)

func TestARoutesTroubleTakesNoReplicaOutOfService(t *testing.T) {
	ops := freeAddress(t)
	svc := New("test", service.Ops{Listen: ops})
	svc.Route(protocol.Route{Name: "brindle"}).Trouble = func() error { return errors.New("it stands still") }
	ctx, stop := context.WithCancel(t.Context())
	var running sync.WaitGroup
	defer running.Wait()
	defer stop()
	running.Go(func() { _ = svc.Run(ctx, nil) })
	for !strings.HasPrefix(get(t, ops+"/healthz"), "200") {
		time.Sleep(time.Millisecond)
	}
	if own, all := get(t, ops+"/readyz/brindle"), get(t, ops+"/readyz"); own != "503 it stands still" || all != "200 ready" {
		t.Errorf("the route says %q, and the service %q", own, all)
	}
}
