package main

import (
	"archive/tar"
	"bytes"
	"encoding/pem"
	"errors"
	"io"
	"os"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/layout"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/google/go-containerregistry/pkg/v1/types"
	"golang.org/x/crypto/x509roots/fallback/bundle"
)

const user = 10001

// writeImage writes an OCI archive. The image has the static program and Mozilla's certificate authorities, and no shell.
func writeImage(path string, program []byte, arch, version string) error {
	image, err := newImage(program, arch, version)
	if err != nil {
		return err
	}
	folder, err := os.MkdirTemp("", "trestle-image-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(folder)
	index, err := layout.Write(folder, empty.Index)
	if err != nil {
		return err
	}
	names := map[string]string{"org.opencontainers.image.ref.name": version, "io.containerd.image.name": "docker.io/library/trestle:" + version}
	if err := index.AppendImage(image, layout.WithAnnotations(names), layout.WithPlatform(v1.Platform{OS: "linux", Architecture: arch})); err != nil {
		return err
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(writeTar(file, "", os.DirFS(folder)), file.Close())
}

func newImage(program []byte, arch, version string) (v1.Image, error) {
	root, err := rootFiles(program)
	if err != nil {
		return nil, err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(root)), nil }, tarball.WithMediaType(types.OCILayer))
	if err != nil {
		return nil, err
	}
	image, err := mutate.ConfigFile(mutate.ConfigMediaType(mutate.MediaType(empty.Image, types.OCIManifestSchema1), types.OCIConfigJSON), &v1.ConfigFile{
		OS: "linux", Architecture: arch, Created: v1.Time{Time: stamp}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			User: "10001:10001", Entrypoint: []string{"/usr/local/bin/trestle"}, WorkingDir: "/etc/trestle", Env: []string{"PATH=/usr/local/bin"},
			Labels: map[string]string{"org.opencontainers.image.title": "trestle", "org.opencontainers.image.version": version, "org.opencontainers.image.licenses": "MIT"},
		},
	})
	if err != nil {
		return nil, err
	}
	return mutate.AppendLayers(image, layer)
}

func rootFiles(program []byte) ([]byte, error) {
	var authorities []byte
	for root := range bundle.Roots() {
		if root.Constraint == nil { // A PEM file cannot say that an authority is trusted only in part.
			authorities = append(authorities, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Certificate})...)
		}
	}
	var packed bytes.Buffer
	writer := tar.NewWriter(&packed)
	var err error
	add := func(name string, mode int64, owner int, data []byte) { // A name that ends in a slash is a folder's.
		err = errors.Join(err, writer.WriteHeader(&tar.Header{Name: name, Mode: mode, Uid: owner, Gid: owner, Size: int64(len(data)), ModTime: stamp}))
		_, writeErr := writer.Write(data)
		err = errors.Join(err, writeErr)
	}
	for _, folder := range []string{"dev/", "proc/", "etc/", "etc/ssl/", "etc/ssl/certs/", "etc/trestle/", "usr/", "usr/local/", "usr/local/bin/", "var/", "var/lib/"} {
		add(folder, 0o755, 0, nil)
	}
	add("tmp/", 0o1777, 0, nil)
	add("var/lib/trestle/", 0o700, user, nil)
	add("etc/passwd", 0o644, 0, []byte("trestle:x:10001:10001::/var/lib/trestle:/sbin/nologin\n"))
	add("etc/group", 0o644, 0, []byte("trestle:x:10001:\n"))
	add("etc/ssl/certs/ca-certificates.crt", 0o644, 0, authorities)
	add("usr/local/bin/trestle", 0o755, 0, program)
	err = errors.Join(err, writer.Close())
	return packed.Bytes(), err
}
