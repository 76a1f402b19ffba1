package deploy

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/pelletier/go-toml/v2"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/fsutil"
	"trestle.example/trestle/protocol"
)

// listing adds a new route to a network file. The zero listing does nothing.
type listing struct {
	path string
	// start is the text of a network file that does not exist yet.
	start []byte
}

func (o Options) deploymentFile() string {
	if o.Network == "" {
		return cmp.Or(o.File, "deployment.toml")
	}
	return cmp.Or(o.File, filepath.Join(filepath.Dir(o.Network), o.Route+".toml"))
}

// planListing refuses a route that would not fit its network, before anything is sent.
func planListing(o Options, plan Plan, deployment protocol.Deployment) (l listing, _ error) {
	if o.Network == "" {
		return l, nil
	}
	if plan.Predecessor != "" {
		return l, errors.New("a successor is no new route: leave out --network and --route, and later put its file in the place of its predecessor's")
	}
	network, err := configfile.LoadNetwork(o.Network)
	if err != nil {
		return l, err
	}
	if l.path = o.Network; !configfile.ListsRoutes(o.Network) {
		l.path = filepath.Join(filepath.Dir(o.Network), "network.toml")
		if l.start, err = entryFor(l.path, network[0].Name, o.Network); err != nil {
			return l, err
		}
		switch made, err := configfile.LoadNetwork(l.path); {
		case errors.Is(err, os.ErrNotExist) && !configfile.ListsRoutes(l.path):
		case err != nil || !configfile.ListsRoutes(l.path) || made[0].Identity() != network[0].Identity():
			return l, errors.Join(fmt.Errorf("%s exists, and does not begin with the bridge of %s", l.path, o.Network), err)
		default:
			network = made
		}
	}
	if listed, err := network.Route(o.Route); err == nil && listed.Name == o.Route && listed.Identity() == deployment.Identity() {
		return l, nil
	}
	if err := append(network, protocol.Route{Name: o.Route, Deployment: deployment}).Validate(); err != nil {
		return l, fmt.Errorf("the route cannot join %s: %w", l.path, err)
	}
	_, _, err = l.extended(o)
	return l, err
}

// extended returns the file's text with the route at its end, which keeps the comments.
func (l listing) extended(o Options) (text []byte, isNew bool, err error) {
	if text, err = fsutil.ReadText(l.path); errors.Is(err, os.ErrNotExist) && l.start != nil {
		text, err = l.start, nil
	}
	var file configfile.NetworkFile
	if err = cmp.Or(err, toml.Unmarshal(text, &file)); err != nil {
		return nil, false, err
	}
	if slices.ContainsFunc(file.Routes, func(route configfile.RouteFile) bool { return route.Name == o.Route }) {
		return text, false, nil
	}
	entry, err := entryFor(l.path, o.Route, o.File)
	if text = slices.Concat(text, []byte("\n"), entry); err == nil && toml.Unmarshal(text, new(map[string]any)) != nil {
		err = fmt.Errorf("%s must list each route as a table [[route]], so that one can be added", l.path)
	}
	return text, true, err
}

func entryFor(network, route, deployment string) ([]byte, error) {
	folder, err := filepath.Abs(filepath.Dir(network))
	if err == nil {
		deployment, err = filepath.Abs(deployment)
	}
	if err == nil {
		deployment, err = filepath.Rel(folder, deployment)
	}
	if err != nil {
		return nil, err
	}
	return toml.Marshal(configfile.NetworkFile{Routes: []configfile.RouteFile{{Name: route, Deployment: filepath.ToSlash(deployment)}}})
}

// write reads the file again, since a deployment takes minutes.
func (l listing) write(o Options) error {
	if l.path == "" {
		return nil
	}
	text, isNew, err := l.extended(o)
	if err == nil && isNew {
		err = fsutil.Replace(l.path, text, 0o644)
	}
	if err == nil {
		fmt.Fprintf(o.Out, "%s lists the route %s. Once its operators serve it, run `trestle admin connect --route %[2]s`.\n", l.path, o.Route)
	}
	return err
}
