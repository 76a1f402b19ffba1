package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"github.com/spf13/cobra"

	"trestle.example/trestle/internal/plumbing/configfile"
	"trestle.example/trestle/internal/plumbing/fsutil"
)

// container is what a Compose file says of a service. The container gets the host's paths, user and network, so that the
// service's file means the same inside it as it does to `trestle doctor` outside.
type container struct {
	Role, Image, User       string
	Config, Folder, DataDir string
	Module                  string // a hardware module's library
}

func composeCommand() *cobra.Command {
	var path, image string
	roles := []string{"signer", "coordinator", "monitor", "api", "gateway", "filler"}
	command := &cobra.Command{
		Use:       "compose " + strings.Join(roles, "|"),
		Short:     "Write a Compose file that runs a service from its configuration file",
		Long:      "It writes ROLE.compose.yaml beside that file, and makes the data folder. Run it as the user who owns the service's key.",
		Example:   "  trestle init compose signer && docker compose -f signer.compose.yaml up -d",
		ValidArgs: roles,
		Args:      cobra.MatchAll(cobra.ExactArgs(1), cobra.OnlyValidArgs),
		RunE: func(command *cobra.Command, args []string) error {
			c, err := containerOf(cmp.Or(path, args[0]+".toml"))
			if err != nil {
				return err
			}
			c.Role, c.Image = args[0], image
			if c.DataDir != "" {
				if err := os.MkdirAll(c.DataDir, 0o700); err != nil {
					return err
				}
			}
			file := filepath.Join(c.Folder, c.Role+".compose.yaml")
			if err := writeTemplate(file, "compose", c); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s.\n", file)
			return nil
		},
	}
	command.Flags().StringVar(&path, "config", "", "the service's TOML `file` (default ROLE.toml)")
	command.Flags().StringVar(&image, "image", "trestle", "the `name` of the local image, from a release or the Dockerfile")
	return command
}

// containerOf reads only the settings that it needs, so the file may still have blanks.
func containerOf(path string) (container, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return container{}, err
	}
	text, err := fsutil.ReadText(path)
	if err != nil {
		return container{}, fmt.Errorf("%w; `trestle init ROLE` writes the service's file", err)
	}
	var file struct {
		keysOfFile
		DataDir string `toml:"data_dir"`
	}
	if err := toml.Unmarshal(text, &file); err != nil {
		return container{}, fmt.Errorf("%s: %w", path, err)
	}
	module := cmp.Or(file.Key.PKCS11.Module, file.SponsorKey.PKCS11.Module, file.Onward.Key.PKCS11.Module)
	for _, name := range slices.Sorted(maps.Keys(file.Routes)) {
		module = cmp.Or(module, file.Routes[name].Key.PKCS11.Module, file.Routes[name].SponsorKey.PKCS11.Module)
	}
	configfile.Resolve(path, &file.DataDir, &module)
	return container{User: fmt.Sprintf("%d:%d", os.Getuid(), os.Getgid()), Config: path, Folder: filepath.Dir(path), DataDir: file.DataDir, Module: module}, nil
}
